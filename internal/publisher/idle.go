package publisher

import (
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

const (
	// A timer that is later than maxTimerDelay shows a pause of the publisher or its disk.
	// The encoders' uploads that have queued up meanwhile then get backlogTimeout.
	maxTimerDelay  = 250 * time.Millisecond
	backlogTimeout = time.Second
)

// getIdleTimeout returns the silence after which the origin may continue the channel with another session.
func getIdleTimeout(targetDuration time.Duration) time.Duration { return targetDuration * 3 / 2 }

// newIdleRecord returns the statement that source has been silent since its record index.
func (q *channelQueue) newIdleRecord(source *encoderSession, index uint64) *record {
	return &record{Session: source.ID, Index: index, SubmitTime: time.Now(), Entry: upload.Entry{Channel: q.name, PublisherID: q.publisherID}, session: source, isIdle: true}
}

// updateIdleTimer follows each queued record of a session. The caller holds the mutex.
func (q *channelQueue) updateIdleTimer(stored *record) {
	switch source := stored.session; {
	case stored.Entry.IsLate:
	case stored.Entry.IsEnd:
		source.idleTimer = nil
	case !stored.isRemainder():
		q.startIdleTimer(source, getIdleTimeout(stored.Entry.TargetDuration))
	// A remainder is no sign that the encoder runs.
	case source.idleTimer == nil:
		q.startIdleTimer(source, 0)
	}
}

// startIdleTimer queues an idle record after delay, unless source has another timer by then. The caller holds the mutex.
func (q *channelQueue) startIdleTimer(source *encoderSession, delay time.Duration) {
	var timer *time.Timer
	dueTime := time.Now().Add(delay)
	// A submission at the very end of delay is in time.
	timer = time.AfterFunc(delay+time.Millisecond, func() {
		q.appendMutex.Lock()
		defer q.appendMutex.Unlock()
		q.mutex.Lock()
		defer q.mutex.Unlock()
		switch {
		case source.idleTimer != timer || q.channels[q.name] != q:
		case time.Since(dueTime) > maxTimerDelay:
			q.startIdleTimer(source, backlogTimeout)
		default:
			source.idleTimer = nil
			q.pushRecord(q.newIdleRecord(source, source.Index))
		}
	})
	source.idleTimer = timer
}
