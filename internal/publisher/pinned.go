package publisher

import (
	"context"
	"fmt"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/upload"
	"github.com/bolero-sports/spillway/internal/system/wait"
)

// The bytes of a synthetic segment depend on its sequence number, so it is no candidate.
// The origin's lease lets one publisher at a time extend such a channel.

const (
	// minLeasePollInterval is what retryInterval shrinks to as another publisher's lease ends.
	minLeasePollInterval = 50 * time.Millisecond

	reasonNumberTaken = "the sequence number holds other segments, or has expired"
)

// channelProgress is the end of a channel at replyTime.
type channelProgress struct {
	lastSequence uint64
	replyTime    time.Time
}

// handlePinnedRefusal returns once unsaved[0] is discarded, or may be uploaded again.
func (q *channelQueue) handlePinnedRefusal(ctx context.Context, unsaved []*record, result upload.Result) error {
	if unsaved[0].Index > result.LastSequence && result.Outcome != upload.ChannelBusy {
		q.isAheadOfOrigin.Store(true)
		for _, stored := range unsaved {
			q.discardRecord(stored, fmt.Sprint("the origin's timeline ends at sequence ", result.LastSequence))
		}
		return nil
	}
	if q.isAwaitingLease = true; result.Outcome == upload.ChannelBusy {
		return wait.Sleep(ctx, retryInterval)
	}
	return nil
}

// pollLease discards oldest if its number is taken, and ends the wait if no other publisher holds the lease.
func (q *channelQueue) pollLease(ctx context.Context, oldest *record) error {
	reply, err := q.origin.getChannelReply(ctx, q.name)
	if err != nil {
		return err
	}
	lease, known := reply.Lease, q.getKnownStatus()
	if q.updateKnownStatus(reply.SelectLater(known)) {
		q.syncKnownState()
	}
	switch {
	case oldest.Index <= reply.LastSequence:
		q.pinnedProgress.Store(&channelProgress{reply.LastSequence, time.Now()})
		q.discardRecord(oldest, reasonNumberTaken)
	// Only an upload tells the origin that it has lost entries.
	case lease == nil || lease.Remaining == 0 || lease.PublisherID == oldest.Entry.PublisherID || known.LastSequence > reply.LastSequence:
		q.isAwaitingLease = false
	default:
		return wait.Sleep(ctx, min(max(lease.Remaining/4, minLeasePollInterval), retryInterval))
	}
	return nil
}
