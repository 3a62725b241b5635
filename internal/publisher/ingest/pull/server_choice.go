package pull

import (
	"context"
	"errors"
	"time"
)

// The servers of a redundant stream can have separate encoders, whose tracks do not play together. So all tracks pass
// on segments only from the pull's server. A stalled track probes the others, and moves the pull to one that has its next segment.

// errServerChanged ends a poll whose segment must not be passed on, because the pull has changed its server.
var errServerChanged = errors.New("the pull has changed its server")

// pullServer is the server of all tracks. The origin's mutex guards it.
type pullServer struct {
	// serverIndex has been selected at serverTime. selectionCount is 0 until the first selection.
	serverIndex, selectionCount int
	serverTime                  time.Time
	// generation is the highest of any track. requiredGeneration is the last one that began with a change of server, which every track must join.
	generation, requiredGeneration int
	// moveLiveTime is the LiveTime of the track that has selected the server. The other tracks restart no later than there.
	moveLiveTime time.Time
}

// serverChoice is the URL from which a track gets its playlist.
type serverChoice struct {
	// resource is kept while it works. It has been that of the server at addressIndex since addressTime.
	resource
	addressIndex int
	addressTime  time.Time
	// knownSelectionCount is the last origin.selectionCount that the track has acted on.
	knownSelectionCount int
	// isFollowing means that another track has chosen the server, and followsRestart that it has begun a generation there. The next segment clears both.
	isFollowing, followsRestart bool
}

// selectAddress takes the newest URL of the server at index, and reports whether that differs from the current one.
func (t *track) selectAddress(index int) (isChanged bool) {
	previous, previousIndex := t.address, t.addressIndex
	t.updateStatus(func() { t.addressIndex, t.resource = index%len(t.addresses), t.addresses[index%len(t.addresses)] })
	if previous == nil || t.addressIndex != previousIndex {
		t.addressTime, t.isFollowing, t.followsRestart = time.Now(), false, false
	}
	if isChanged = previous == nil || previous.String() != t.address.String(); isChanged {
		t.isTrusted, t.initSection = false, nil
	}
	return isChanged
}

// isStarting reports whether the track has no segment yet, and the pull has selected its server within reportedStallCount
// target durations. The tracks of one server do not list their first segments at once. The caller holds the origin's mutex.
func (t *track) isStarting() bool {
	return len(t.Records) == 0 && time.Since(t.origin.serverTime) < reportedStallCount*t.targetDuration
}

// leaveStalledServer probes the next server, or takes a new URL of the current one. A server that answers gets the time to show that its playlist advances.
func (t *track) leaveStalledServer(hasFailed bool) {
	timeout, nextIndex := t.targetDuration*3/2, t.addressIndex+1
	if hasFailed {
		timeout = retryInterval
	}
	t.updateStatus(func() {
		if t.isText || t.isStarting() {
			nextIndex = t.origin.serverIndex
		}
	})
	if time.Since(t.addressTime) > timeout {
		t.selectAddress(nextIndex)
		t.addressTime = time.Now()
	}
}

// canSelectServer requires the origin's mutex.
func (t *track) canSelectServer() bool { return !t.isText && len(t.addresses) > 1 }

// isOnPullServer requires the origin's mutex.
func (t *track) isOnPullServer() bool { return t.addressIndex == t.origin.serverIndex%len(t.addresses) }

// selectPullServer makes the track's server that of all tracks, and returns the time. The caller holds the origin's mutex.
func (t *track) selectPullServer() time.Time {
	o := t.origin
	if !t.isOnPullServer() {
		o.serverIndex = t.addressIndex
	}
	o.serverTime, o.moveLiveTime = time.Now(), t.LiveTime
	o.selectionCount++
	t.knownSelectionCount = o.selectionCount
	return o.serverTime
}

// claimServer reports whether the track can pass on a segment that it has fetched, and moves the pull to its server if necessary.
func (t *track) claimServer(ctx context.Context) (isClaimed bool) {
	o, isDeferred := t.origin, false
	isAwaited := func(other *track) bool {
		if t.isText && len(t.Records) == 0 && o.selectionCount == 0 {
			return other.canSelectServer()
		}
		// A track that began before the others had changed their encoder would join the session that they leave.
		return t.isStarting() && other.hasRecords && !other.isText && other.passedIndex != o.serverIndex%len(other.addresses)
	}
	t.updateStatus(func() {
		canSelect := t.canSelectServer() && t.knownSelectionCount == o.selectionCount
		if canSelect && (o.selectionCount == 0 || !t.isOnPullServer()) {
			t.selectPullServer()
		}
		if isClaimed = t.isOnPullServer(); !isClaimed {
			t.knownSelectionCount = -1 // The next poll follows the pull, also if only the number of addresses has changed.
		}
		if isDeferred = o.hasTrack(isAwaited); isDeferred {
			t.backlog = 0
		}
	})
	if isDeferred {
		o.waitForTracks(ctx, reportedStallCount*t.targetDuration, isAwaited)
	}
	return isClaimed && !isDeferred
}

// updateGeneration precedes each record. A track joins the pull's generation with its first record or a restart, and begins the next one if it is in that already.
func (t *track) updateGeneration(isRestart bool) {
	t.updateStatus(func() {
		o := t.origin
		if isRestart {
			t.localNames, t.InitName = localNames{Generation: max(t.Generation+1, o.generation)}, ""
			if t.addressIndex != t.passedIndex && !t.isText {
				o.requiredGeneration = t.Generation
			}
		} else if len(t.Records) == 0 {
			t.Generation = o.generation
		}
		o.generation = max(o.generation, t.Generation)
	})
}

// findRestartIndex returns the index at which the track begins a generation. After a change of server, that is where the stalled track begins.
func (t *track) findRestartIndex(l *locator) int {
	liveTime := t.LiveTime
	t.updateStatus(func() {
		if moveLiveTime := t.origin.moveLiveTime; t.addressIndex != t.passedIndex && !moveLiveTime.IsZero() && moveLiveTime.Before(liveTime) {
			liveTime = moveLiveTime
		}
	})
	return l.findStartIndex(liveTime)
}

// followOtherTracks reports whether it has changed the server.
func (t *track) followOtherTracks() bool {
	index, isRestart := t.addressIndex, false
	t.updateStatus(func() {
		if o := t.origin; o.selectionCount > t.knownSelectionCount {
			t.knownSelectionCount, index, isRestart = o.selectionCount, o.serverIndex%len(t.addresses), o.restartTime.Equal(o.serverTime)
		}
	})
	if index == t.addressIndex {
		return false
	}
	t.selectAddress(index)
	t.isFollowing, t.followsRestart = true, isRestart
	return true
}
