package pull

import (
	"context"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/system/wait"
)

const (
	// maxVersionCount bounds observation.versions.
	maxVersionCount = 3
	// recentSegmentCount consecutive gaps in one track justify a change of the encoder, which interrupts all tracks.
	recentSegmentCount = 2
)

// observation is what the polls of one media playlist on one server have shown. The origin's mutex guards it.
type observation struct {
	// playlist is nil before the first answer. source is its URL, which is kept while it works.
	playlist *mediaPlaylist
	source   resource
	// versions has the newest segments of the last different answers, between which caches can alternate.
	versions []segment
	// firstTime is when the current run of the encoder was first seen, or when the polls began. advanceCount counts the run's new segments since.
	firstTime    time.Time
	advanceCount int
	// advanceTime is zero until the run has listed a new segment, or one with a current date. A gap is none. listTime estimates when the newest one was listed.
	advanceTime, listTime time.Time
	// pollTime is that of the last answer that was not a cache's.
	pollTime             time.Time
	isFailing, isWatched bool
}

// getStallTimeout returns how long a playlist with targetDuration may list no new segment.
func getStallTimeout(targetDuration time.Duration) time.Duration { return targetDuration * 3 / 2 }

// addPlaylist takes an answer that has segments, and reports whether it has advanced.
func (s *observation) addPlaylist(source resource, playlist *mediaPlaylist, now time.Time) (hasAdvanced bool) {
	newest := playlist.getNewest()
	isKnown := slices.ContainsFunc(s.versions, newest.isSameEntry)
	if s.isFailing = false; !isKnown {
		s.versions = append(s.versions[max(0, len(s.versions)+1-maxVersionCount):], *newest)
	}
	switch {
	case s.playlist != nil && newest.isSameEntry(*s.playlist.getNewest()):
	case s.playlist != nil && !isKnown && s.isSuccessor(playlist, now):
		hasAdvanced = true
		s.advanceCount += max(1, int(newest.sequence-s.playlist.getNewest().sequence))
		if s.listTime = estimateListTime(s.listTime.Add(playlist.measureAfter(s.playlist.getNewest().sequence)), now, now.Sub(s.pollTime)); !newest.isGap {
			s.advanceTime = now
		}
	case s.isLive(now):
		return false // A cache has answered.
	default:
		s.firstTime, s.advanceCount, s.advanceTime, s.listTime = now, 0, time.Time{}, now.Add(-newest.duration/2)
		if !newest.isGap && !newest.date.IsZero() && now.Sub(newest.date.Add(newest.duration)).Abs() < getStallTimeout(playlist.targetDuration) {
			s.advanceTime = now
		}
	}
	s.playlist, s.source, s.pollTime = playlist, source, now
	return hasAdvanced
}

// isSuccessor reports whether the encoder of s.playlist can have produced playlist by now. Files of an earlier stream can also have higher numbers.
func (s *observation) isSuccessor(playlist *mediaPlaylist, now time.Time) bool {
	previous, newest := s.playlist.getNewest(), playlist.getNewest()
	maxDuration := now.Sub(s.listTime) + startSegmentCount*playlist.targetDuration
	return newest.sequence >= previous.sequence && previous.date.Sub(newest.date) <= maxServerLag && playlist.measureAfter(previous.sequence) <= maxDuration
}

// hasAdvancedTo reports whether playlist is the newest version of a run that has been live.
func (s *observation) hasAdvancedTo(playlist *mediaPlaylist) bool {
	return !s.advanceTime.IsZero() && playlist.getNewest().isSameEntry(*s.playlist.getNewest())
}

// isLive reports whether the playlist has shown a running encoder.
func (s *observation) isLive(now time.Time) bool {
	return s.playlist != nil && !s.playlist.isEnded && now.Sub(s.advanceTime) < getStallTimeout(s.playlist.targetDuration)
}

// countRecentGaps counts those among the newest recentSegmentCount segments, or returns 0 if the playlist has stopped.
func (s *observation) countRecentGaps(now time.Time) (count int) {
	if s.playlist == nil || now.Sub(s.listTime) >= getStallTimeout(s.playlist.targetDuration) {
		return 0
	}
	for _, listed := range s.playlist.segments[max(0, len(s.playlist.segments)-recentSegmentCount):] {
		if listed.isGap {
			count++
		}
	}
	return count
}

// canBeLive is also true while the playlist has not been observed for long enough.
func (s *observation) canBeLive(now time.Time) bool {
	if s.playlist == nil {
		return !s.isFailing && now.Sub(s.firstTime) < getStallTimeout(defaultTargetDuration)
	}
	return s.isLive(now) || !s.playlist.isEnded && now.Sub(s.firstTime) < getStallTimeout(s.playlist.targetDuration)
}

// getObservation requires the origin's mutex.
func (s *server) getObservation(directory string) *observation {
	if s.observations[directory] == nil {
		s.observations[directory] = &observation{firstTime: time.Now()}
	}
	return s.observations[directory]
}

// watchPlaylist polls the playlist of t on watched whenever t itself polls another server. It returns when that playlist is no longer listed.
func (t *track) watchPlaylist(ctx context.Context, watched *server, seen *observation) {
	o := t.origin
	var source resource
	for interval := time.Duration(0); wait.Sleep(ctx, interval) == nil; {
		var isListed, isFollowed bool
		t.updateStatus(func() {
			isListed, isFollowed = slices.Contains(o.servers, watched) && watched.observations[t.directory] == seen, t.server == watched
			if source = seen.source; seen.playlist == nil || seen.isFailing {
				source = watched.addresses[t.directory]
			}
		})
		if interval = retryInterval / 2; !isListed {
			return
		} else if isFollowed {
			continue
		}
		pollTime := time.Now()
		playlist, err := o.fetchMediaPlaylist(ctx, source)
		t.updateStatus(func() {
			switch {
			case err != nil || len(playlist.segments) == 0:
				seen.isFailing = true
			case seen.addPlaylist(source, playlist, pollTime) && seen.advanceCount > 1:
				interval = time.Until(seen.listTime.Add(time.Duration(firstPollFraction * float64(playlist.getNewest().duration))))
				interval = max(interval, playlist.getPollInterval())
			case seen.canBeLive(pollTime):
				interval = playlist.getPollInterval()
			default:
				interval = playlist.targetDuration / 4
			}
		})
	}
}
