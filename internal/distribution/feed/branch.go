package feed

import (
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
)

// An origin that has lost entries uses their sequence numbers again if no node that remembers them was reachable.

// RestartReplacedChannels forgets the entries of each channel whose sequence numbers update gives to other
// uploads. Such a channel restarts with its first entry in update, which is returned. Apply must follow.
func (w *Window) RestartReplacedChannels(update Update) (firstEntries []*media.Entry) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if update.TimelineID != w.status.TimelineID {
		return nil
	}
	for rest := update.Records; len(rest) > 0; {
		first, count := rest[0], 1
		for count < len(rest) && rest[count].Entry.Channel == first.Entry.Channel {
			count++
		}
		if channel := w.channels[first.Entry.Channel]; channel != nil && channel.isReplacedBy(rest[:count], update.Position > w.status.Position) {
			*channel = channelWindow{name: channel.name, element: channel.element, changed: channel.changed, epoch: channel.epoch, revisionCount: channel.revisionCount}
			channel.advanceEpoch()
			first.position, first.ArrivalTime = max(w.status.Position, update.Position), time.Now()
			channel.insertRecord(first)
			w.recency.MoveToFront(channel.element)
			firstEntries = append(firstEntries, first.Entry)
		}
		rest = rest[count:]
	}
	return firstEntries
}

// isReplacedBy reports whether records, which are all of the channel in one update, hold a later save under a
// number that c has passed. isAhead says that the update's sender has applied more of the log than c's Window.
func (c *channelWindow) isReplacedBy(records []Record, isAhead bool) bool {
	newest := c.records[len(c.records)-1]
	lacksNewest := isAhead && !slices.ContainsFunc(records, func(record Record) bool { return record.Entry.Sequence >= newest.Entry.Sequence })
	return slices.ContainsFunc(records, func(record Record) bool {
		if record.Entry.Revision > 0 || !record.SavedTime.After(newest.SavedTime) {
			return false
		}
		if index, isRecent := c.findIndex(record.Entry.Sequence); isRecent {
			return c.entries[index].Revision != LostRevision && !c.entries[index].SavedAt.Equal(record.Entry.SavedAt)
		}
		// An older entry can arrive alone for the sake of its tags, or because it ends a stream.
		return lacksNewest && record.Entry.Tags == "" && !record.Entry.IsEnd
	})
}
