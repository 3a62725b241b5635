package selection

import (
	"cmp"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

// audioLagInterval is the time without lagging audio after which a lag is a fault. Audio files that are longer than the video's cause a regular one.
const audioLagInterval = 30 * time.Second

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
	if next.AwaitsAudio && !session.IsLive(clock) {
		next = new(*next)
		next.markAudioStopped()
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

// getConfirmedEnd returns the source time up to which last, the newest candidate of a substitute for next, shows that its tracks continue.
// Its deferred audio can have stopped like that of next, which only its successor reports.
func (s *Selector) getConfirmedEnd(last, next *Candidate) time.Duration {
	if s.IsVersion8 && next.HasStoppedTrack && next.lacksAudio() && last.lacksAudio() {
		return last.getStart()
	}
	return last.MinEnd
}

// lacksAudio reports whether the audio for most of the pictures of c is left to a later candidate.
func (c *Candidate) lacksAudio() bool { return c.hasPictures() && c.AudioLag > c.Duration/2 }

// markAudioStopped records that no later candidate has the audio that c lacks.
func (c *Candidate) markAudioStopped() {
	c.HasStoppedTrack = true
	c.Tracks.AudioCount--
}

// recordAudioLag sets AudioLead and AwaitsAudio of next, which is about to become s.Last, and resolves AwaitsAudio of its predecessor.
func (s *EncoderSession) recordAudioLag(next *Candidate) {
	if s.Last.lacksAudio() {
		next.AudioLead = s.Last.AudioLag
	}
	if index := len(s.Held) - 1; index >= 0 && s.Held[index].AwaitsAudio {
		previous := &s.Held[index]
		previous.AwaitsAudio = false
		if next.HasStoppedTrack && next.Tracks.AudioCount < previous.Tracks.AudioCount {
			previous.markAudioStopped()
		}
	}
	if next.lacksAudio() {
		next.AwaitsAudio = next.SaveClock >= s.AudioLagEndClock && !next.beginsSession() && !next.HasEndList
		s.AudioLagEndClock = next.SaveClock + audioLagInterval
	}
}

// awaitsAudio reports whether the next candidate of active waits for its successor, which shows whether a standby must replace both.
// Players need that successor's audio for its pictures, so the wait does not delay them.
func (s *Selector) awaitsAudio(active *EncoderSession, clock time.Duration) bool {
	return active.Held[0].AwaitsAudio && active.IsLive(clock) && slices.ContainsFunc(s.Sessions, func(other *EncoderSession) bool {
		return other != active && other.IsLive(clock) && other.Last.hasPictures() && !other.Last.lacksAudio()
	})
}
