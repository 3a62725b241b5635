package pull

import "time"

// The servers of a redundant stream can have separate encoders, whose tracks do not play
// together. So a track leaves a server only after a stall, and the other tracks then follow it.

// A track that works does not follow another to a server that it has left within returnDelay.
const returnDelay = time.Minute

// serverChoice is the URL from which a track gets its playlist.
type serverChoice struct {
	// resource is kept while it works. It has been that of the server at addressIndex since addressTime.
	resource
	addressIndex int
	addressTime  time.Time
	// passedIndex is the server of the last segment. leftIndex is the one on which the track has last stalled, at leftTime.
	passedIndex, leftIndex int
	leftTime               time.Time
	// knownServerTime is the last origin.serverTime that the track has acted on.
	knownServerTime time.Time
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

// leaveStalledServer takes the next server, or a new URL of the only one. A server that answers gets the time to show that its playlist advances.
func (t *track) leaveStalledServer(hasFailed bool) {
	timeout := t.targetDuration * 3 / 2
	if hasFailed {
		timeout = retryInterval
	}
	if time.Since(t.addressTime) > timeout {
		t.leftIndex, t.leftTime = t.addressIndex, time.Now()
		t.selectAddress(t.addressIndex + 1)
		t.addressTime = time.Now()
	}
}

// announceServer makes the other tracks follow this one, and returns the time. The caller holds the origin's mutex.
func (t *track) announceServer() time.Time {
	t.origin.serverIndex, t.origin.serverTime, t.passedIndex = t.addressIndex, time.Now(), t.addressIndex
	t.knownServerTime = t.origin.serverTime
	return t.origin.serverTime
}

// recordServerProgress follows each segment that is passed on.
func (t *track) recordServerProgress() {
	t.updateStatus(func() {
		if t.addressIndex != t.passedIndex && t.addressIndex != t.origin.serverIndex && !t.isFollowing && !t.isText {
			t.announceServer()
		}
	})
	t.passedIndex, t.isFollowing, t.followsRestart = t.addressIndex, false, false
}

// followOtherTracks reports whether it has changed the server.
func (t *track) followOtherTracks() bool {
	index, isRestart := t.addressIndex, false
	t.updateStatus(func() {
		if o := t.origin; o.serverTime.After(t.knownServerTime) {
			t.knownServerTime, index, isRestart = o.serverTime, o.serverIndex%len(t.addresses), o.restartTime.Equal(o.serverTime)
		}
	})
	if index == t.addressIndex || index == t.leftIndex && time.Since(t.leftTime) < returnDelay && !t.isStalled() {
		return false
	}
	t.selectAddress(index)
	t.isFollowing, t.followsRestart = true, isRestart
	return true
}
