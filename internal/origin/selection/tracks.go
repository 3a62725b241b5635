package selection

import (
	"cmp"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

// Tracks summarizes which renditions and audio tracks of a candidate have the encoder's media.
type Tracks struct {
	// AudioCount includes deferred tracks. It is 1 if the ladder has no separate audio.
	AudioCount, RenditionCount int
}

// DescribeTracks returns Candidate.Tracks for entry.
func DescribeTracks(entry *upload.Entry) (tracks Tracks) {
	for index := range entry.Renditions {
		if entry.Renditions[index].HasMedia() {
			tracks.RenditionCount++
		}
	}
	lacksAudio := false
	for index := range entry.Tracks {
		switch track := &entry.Tracks[index]; {
		case track.Kind != media.TrackAudio:
		case track.IsEmbedded || track.IsDeferred || track.HasMedia():
			tracks.AudioCount++
		default:
			lacksAudio = true
		}
	}
	if !lacksAudio {
		tracks.AudioCount = max(1, tracks.AudioCount)
	}
	return tracks
}

// isBetterThan prefers audio, because viewers can change to another rendition.
func (t Tracks) isBetterThan(other Tracks) bool {
	return cmp.Or(cmp.Compare(t.AudioCount, other.AudioCount), cmp.Compare(t.RenditionCount, other.RenditionCount)) > 0
}

// findSubstitute returns a live session with better tracks than the next candidate of session, if that has a stopped track,
// or one that outpaces session, or else nil.
// A change to it skips no pictures. It may not have reached the candidate's time yet.
func (s *Selector) findSubstitute(session *EncoderSession, clock time.Duration) *EncoderSession {
	next := &session.Held[0]
	if !next.hasPictures() {
		return nil
	}
	for _, other := range s.Sessions {
		skipsPictures := len(other.Held) > 0 && other.getResumeTime() > max(next.getStart(), s.VideoEnd)+tolerance
		if next.Session == s.Newest.Session && session.isOutpacedBy(other) && !other.IsRewound && other.IsLive(clock) && !skipsPictures {
			return other
		}
		isBetter := next.HasStoppedTrack && !slices.ContainsFunc(other.Held, func(held Candidate) bool {
			return (held.Index == other.Held[0].Index || held.getStart() < next.MinEnd-tolerance) && (!held.hasPictures() || !held.Tracks.isBetterThan(next.Tracks))
		})
		if last := &other.Last; isBetter && !other.IsRewound && other.IsLive(clock) && last.hasPictures() && last.LiveTracks.isBetterThan(next.Tracks) &&
			last.MinEnd > next.MinEnd-maxMediaWait && !skipsPictures {
			return other
		}
	}
	return nil
}
