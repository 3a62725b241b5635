package publisher

import (
	"context"
	"errors"
	"os"

	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

// The spool remembers where each channel ended, and every upload repeats that. An origin that has lost entries
// then skips their sequence numbers. See journal/origin-loss.md.

func (q *channelQueue) loadKnownStatus() {
	if err := readHeader(q.spool.GetPath(knownName, q.name), &q.known); err != nil && !errors.Is(err, os.ErrNotExist) {
		q.reportDamage(err)
	}
	// An earlier release could report a status for which the origin would now refuse every upload.
	if q.known.Validate() != nil {
		q.known = upload.ChannelStatus{}
	}
}

func (q *channelQueue) getKnownStatus() upload.ChannelStatus {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.known
}

// recordKnownStatus syncs status if it is the latest, or from a new log. Only uploadRecords calls it, before it removes the acknowledged records.
func (q *channelQueue) recordKnownStatus(status upload.ChannelStatus) {
	known := q.getKnownStatus()
	// A log that has never had the channel takes over the known numbering.
	isNewLog := status.LastSequence > 0 && (status.TimelineID != known.TimelineID || status.LogID != known.LogID)
	if status.LastSequence <= known.LastSequence && !isNewLog || status.Validate() != nil {
		return
	}
	if err := q.spool.writeFrames(q.spool.GetPath(knownName, q.name), status); err != nil {
		q.options.Logger.Warn("the last sequence number was not spooled", "channel", q.name, "error", err)
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.known = status
}

// fetchChannelStatus returns what precedes the channel's next entry.
func (q *channelQueue) fetchChannelStatus(ctx context.Context) (upload.ChannelStatus, error) {
	status, err := q.origin.getChannelStatus(ctx, q.name)
	return status.SelectLater(q.getKnownStatus()), err
}
