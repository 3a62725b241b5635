package loadgen

import (
	"time"

	"github.com/bolero-sports/spillway/internal/bench/hlsplayer"
)

// rejoinFilter joins the events of an application's successive players into one playback. The application
// drops what an earlier player has shown, and knows what it has missed.
type rejoinFilter struct {
	handleEvent  func(hlsplayer.Event)
	nextSequence uint64
	// isRejoining lasts from a player's failure to the next one's first new segment.
	isRejoining bool
}

func (f *rejoinFilter) filterEvent(event hlsplayer.Event) {
	switch event.Kind {
	case hlsplayer.EventFailed:
		f.isRejoining = true
	case hlsplayer.EventSegment, hlsplayer.EventHead, hlsplayer.EventSkip:
		if f.isRejoining && event.Sequence < f.nextSequence {
			return
		}
		if f.isRejoining && event.Sequence > f.nextSequence {
			f.handleEvent(hlsplayer.Event{Kind: hlsplayer.EventSkip, Sequence: f.nextSequence, LastSequence: event.Sequence - 1})
		}
		if f.isRejoining, f.nextSequence = false, max(event.Sequence, event.LastSequence); event.Kind != hlsplayer.EventHead {
			f.nextSequence++
		}
	default:
	}
	f.handleEvent(event)
}

// hasLostRegion reports whether the player has failed for the loss of its region. Only then does its application join again, so that no other failure is hidden.
func (v *hlsViewer) hasLostRegion(now time.Duration) bool {
	v.shard.mutex.Lock()
	defer v.shard.mutex.Unlock()
	session := &v.observed.session
	return v.shard.observer.run.WaitsForRegion(&session.Profile, session.LastEdge, session.GetLastSegmentTime(), now)
}
