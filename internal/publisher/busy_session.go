package publisher

import (
	"context"
	"slices"

	"github.com/bolero-sports/spillway/internal/system/wait"
)

// deferSession follows the refusal of a session of which the origin holds all that it can. That is a standby which
// is ahead, and only the uploads of the session on air make room for it. It waits if no other session has a record.
func (q *channelQueue) deferSession(ctx context.Context, session uint64) error {
	if !slices.Contains(q.busySessions, session) {
		q.busySessions = append(q.busySessions, session)
	}
	if q.overtakeBusySessions() {
		return nil
	}
	for range retryInterval / probeInterval {
		if err := wait.Sleep(ctx, probeInterval); err != nil {
			return err
		} else if q.overtakeBusySessions() {
			break
		}
	}
	q.busySessions = nil
	return nil
}

// overtakeBusySessions moves the records of other sessions to the front, and reports whether there are any.
// Each session keeps its order. One that the origin has not seen yet passes nothing, because it can continue or end a busy one.
func (q *channelQueue) overtakeBusySessions() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	var overtaking, waiting []*record
	var passedCount int
	for index, stored := range q.records {
		if stored.IsPinned || q.getSequence(stored) != 0 {
			waiting = append(waiting, q.records[index:]...)
			break
		}
		if stored.session.RemovedOrdinal == 0 || slices.Contains(q.busySessions, stored.Session) {
			waiting = append(waiting, stored)
		} else {
			overtaking, passedCount = append(overtaking, stored), len(waiting)
		}
	}
	for _, passed := range waiting[:passedCount] {
		passed.isRestored = false // The origin would take its age, which exceeds that of earlier uploads, for a step of the clock.
	}
	q.records = slices.Concat(overtaking, waiting)
	return len(overtaking) > 0
}
