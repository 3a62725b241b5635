package feed

import (
	"cmp"
	"container/list"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
)

const (
	// WindowLength is the number of entries that a Window keeps per channel.
	// It covers a live HLS playlist and the segments that have just left it.
	WindowLength = 16
	// MaxStreamEndCount is the number of ends of streams that a Window keeps per channel.
	MaxStreamEndCount = 16
	// MaxChannelCount bounds a Window at 4,096 channels and the missed media of each.
	// One more channel evicts the one whose newest entry was saved first.
	MaxChannelCount = 2 * 4096
	// HeartbeatInterval is the longest silence on a healthy timeline stream.
	HeartbeatInterval = 250 * time.Millisecond
	// StaleAge is the confirmation age from which a node counts as cut off from
	// the origin. A healthy edge sees up to two heartbeat intervals, one per hop.
	StaleAge = 3 * HeartbeatInterval
)

// Record is an entry with the time at which the origin saved it, on the local monotonic clock.
type Record struct {
	Entry     *media.Entry
	SavedTime time.Time
	// DueTime is when the entry was due by the encoder's cadence. The origin leaves it zero, and its Window computes it.
	DueTime time.Time
	// ArrivalTime is when the entry entered the local Window, which sets it.
	ArrivalTime time.Time
	// position is the Window position from which this revision is known.
	position uint64
}

// Status says how current a Window is.
type Status struct {
	// TimelineID identifies the origin's log. It changes only if all replicas are wiped.
	TimelineID uint64 `json:"timeline_id"`
	// Position grows with the origin's log, also across a loss of entries, and is comparable across nodes.
	Position uint64 `json:"position"`
	// ConfirmedTime is the last local time at which, according to a quorum of
	// replicas, the Window lacked no saved entry. It is zero before the first confirmation.
	ConfirmedTime time.Time `json:"confirmed_time"`
}

// IsStale reports whether the last confirmation is older than StaleAge at now.
func (s Status) IsStale(now time.Time) bool { return now.Sub(s.ConfirmedTime) > StaleAge }

// Update is an atomic change of a Window. Within each channel, Records has the newest
// entries in ascending sequence order, and then earlier ones that are revised, have a date range or end a stream.
type Update struct {
	Status
	Records []Record
}

// Window holds the newest entries of every channel. The origin writes committed
// entries to it, a relay mirrors its upstream's, and a Handler streams it.
// Its methods are safe for concurrent use and do not block.
type Window struct {
	mutex    sync.RWMutex
	status   Status
	channels map[string]*channelWindow
	// recency orders the channels by position, so that GetUpdate visits only changed ones.
	recency list.List
	changed chan struct{}
	// confirmed is nil until watchConfirmations needs it.
	confirmed chan struct{}
}

// NewWindow returns an empty Window at position 0.
func NewWindow() *Window {
	return &Window{channels: make(map[string]*channelWindow), changed: make(chan struct{})}
}

// Publish adds committed entries or revisions, and advances the position.
// records holds all that was committed since the last call, or at least the
// newest WindowLength entries of each channel.
func (w *Window) Publish(position uint64, records ...Record) {
	w.Apply(Update{Status{TimelineID: w.GetStatus().TimelineID, Position: position}, records})
}

// Confirm records that a quorum has just confirmed that no saved entry is
// missing from the Window. A replica calls it at least every HeartbeatInterval.
func (w *Window) Confirm(now time.Time) {
	w.Apply(Update{Status: Status{TimelineID: w.GetStatus().TimelineID, ConfirmedTime: now}})
}

// Apply merges update and returns the entries and revisions that were new to ListRecent.
// Duplicate and outdated records are ignored, so several streams can feed one Window.
func (w *Window) Apply(update Update) []*media.Entry {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	isNewTimeline := update.TimelineID != w.status.TimelineID
	if isNewTimeline {
		w.status = Status{TimelineID: update.TimelineID}
		for _, channel := range w.channels {
			w.removeChannel(channel)
		}
	}
	isAhead := update.Position > w.status.Position
	w.status.Position = max(w.status.Position, update.Position)
	var added []*media.Entry
	hasChanged := isNewTimeline
	for _, record := range update.Records {
		record.position, record.ArrivalTime = w.status.Position, time.Now()
		channel := w.getOrAddChannel(record.Entry.Channel)
		if isAhead {
			channel.revertLoss(record.Entry)
		}
		if channel.insertRecord(record) {
			w.recency.MoveToFront(channel.element)
			hasChanged = true
			if _, isRecent := channel.findIndex(record.Entry.Sequence); isRecent {
				added = append(added, record.Entry)
			}
		}
	}
	endsStaleness := !update.ConfirmedTime.IsZero() && w.status.IsStale(update.ConfirmedTime)
	if update.ConfirmedTime.After(w.status.ConfirmedTime) {
		w.status.ConfirmedTime = update.ConfirmedTime
		if w.confirmed != nil {
			close(w.confirmed)
			w.confirmed = nil
		}
	}
	if hasChanged || endsStaleness {
		close(w.changed)
		w.changed = make(chan struct{})
	}
	return added
}

func (w *Window) getOrAddChannel(name string) *channelWindow {
	channel := w.channels[name]
	if channel == nil {
		if len(w.channels) == MaxChannelCount {
			w.removeChannel(w.findOldestChannel())
		}
		channel = &channelWindow{firstPosition: w.status.Position, name: name, epoch: time.Now(), changed: make(chan struct{})}
		channel.element = w.recency.PushFront(channel)
		w.channels[name] = channel
	}
	return channel
}

// findOldestChannel compares saved times, because the order of arrival says nothing about the channels of one snapshot.
func (w *Window) findOldestChannel() (oldest *channelWindow) {
	var oldestTime time.Time
	for element := w.recency.Back(); element != nil; element = element.Prev() {
		channel := element.Value.(*channelWindow)
		if savedTime := channel.records[len(channel.records)-1].SavedTime; oldest == nil || savedTime.Before(oldestTime) {
			oldest, oldestTime = channel, savedTime
		}
	}
	return oldest
}

func (w *Window) removeChannel(channel *channelWindow) {
	w.recency.Remove(channel.element)
	delete(w.channels, channel.name)
	close(channel.changed)
}

// GetStatus returns the current Status.
func (w *Window) GetStatus() Status {
	w.mutex.RLock()
	defer w.mutex.RUnlock()
	return w.status
}

// WatchChanges returns a channel that is closed by the next new entry or
// revision, or by the first confirmation after a stale period.
func (w *Window) WatchChanges() <-chan struct{} {
	w.mutex.RLock()
	defer w.mutex.RUnlock()
	return w.changed
}

// watchConfirmations returns a channel that is closed when Status.ConfirmedTime next advances.
func (w *Window) watchConfirmations() <-chan struct{} {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.confirmed == nil {
		w.confirmed = make(chan struct{})
	}
	return w.confirmed
}

// WatchChannel is like WatchChanges, but ignores other channels once channel is known.
func (w *Window) WatchChannel(channel string) <-chan struct{} {
	w.mutex.RLock()
	defer w.mutex.RUnlock()
	if window := w.channels[channel]; window != nil {
		return window.changed
	}
	return w.changed
}

// WaitUntilConfirmed waits for the Window's first confirmation, and reports false if ctx is done before.
func (w *Window) WaitUntilConfirmed(ctx context.Context) bool {
	for {
		changed := w.WatchChanges()
		if !w.GetStatus().ConfirmedTime.IsZero() {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}

// ListChannels returns the channel names in no particular order.
func (w *Window) ListChannels() []string {
	w.mutex.RLock()
	defer w.mutex.RUnlock()
	names := make([]string, 0, len(w.channels))
	for name := range w.channels {
		names = append(names, name)
	}
	return names
}

// ListRecent returns an immutable snapshot of up to WindowLength newest entries
// of channel, contiguous and ascending, or nil if the channel is not known.
func (w *Window) ListRecent(channel string) []*media.Entry {
	w.mutex.RLock()
	defer w.mutex.RUnlock()
	if window := w.channels[channel]; window != nil {
		return window.entries
	}
	return nil
}

// GetStreamEndSequence returns the latest entry of channel that ended a stream, or 0 if the Window has seen none.
func (w *Window) GetStreamEndSequence(channel string) uint64 {
	w.mutex.RLock()
	defer w.mutex.RUnlock()
	if window := w.channels[channel]; window != nil && len(window.streamEnds) > 0 {
		return window.streamEnds[len(window.streamEnds)-1].Entry.Sequence
	}
	return 0
}

// ListStreamEnds returns the latest entries of channel that ended a stream, in ascending order. They may have expired.
func (w *Window) ListStreamEnds(channel string) (entries []*media.Entry) {
	w.mutex.RLock()
	defer w.mutex.RUnlock()
	if window := w.channels[channel]; window != nil {
		for _, record := range window.streamEnds {
			entries = append(entries, record.Entry)
		}
	}
	return entries
}

// FindRecord returns the record of channel at sequence, if the Window holds it.
func (w *Window) FindRecord(channel string, sequence uint64) (Record, bool) {
	w.mutex.RLock()
	defer w.mutex.RUnlock()
	if window := w.channels[channel]; window != nil {
		if index, ok := window.findIndex(sequence); ok {
			return window.records[index], true
		}
	}
	return Record{}, false
}

// GetHoldDuration returns Cadence.GetHoldDuration for channel. It is always 0 at a relay.
func (w *Window) GetHoldDuration(now time.Time, channel string, end time.Duration) time.Duration {
	w.mutex.RLock()
	defer w.mutex.RUnlock()
	if window := w.channels[channel]; window != nil {
		return window.cadence.GetHoldDuration(now.Sub(window.epoch), end)
	}
	return 0
}

// GetUpdate returns what a Window that has the status known lacks.
func (w *Window) GetUpdate(known Status) Update {
	w.mutex.RLock()
	defer w.mutex.RUnlock()
	update := Update{Status: w.status}
	if known.TimelineID != w.status.TimelineID {
		known.Position = 0
	}
	for element := w.recency.Front(); element != nil; element = element.Next() {
		channel := element.Value.(*channelWindow)
		if channel.position <= known.Position {
			break
		}
		for _, records := range [...][]Record{channel.records, channel.revisions, channel.dateRanges, channel.listOlderStreamEnds()} {
			for _, record := range records {
				if record.position > known.Position {
					update.Records = append(update.Records, record)
				}
			}
		}
	}
	return update
}

// channelWindow holds contiguous records of one channel.
type channelWindow struct {
	// firstPosition is the position of the update that has added the channel.
	firstPosition uint64
	name          string
	element       *list.Element
	changed       chan struct{}
	records       []Record
	// entries mirrors records. It is replaced, never modified, because readers keep it.
	entries []*media.Entry
	// revisions holds revised entries that precede records, and is replaced like entries. revisionCount counts its additions.
	revisions     []Record
	revisionCount uint64
	// dateRanges holds entries that precede records and have a date range, in ascending order.
	dateRanges []Record
	// discontinuities is the result of ListDiscontinuities.
	discontinuities []uint64
	// position is the highest position of any record.
	position uint64
	// streamEnds holds the latest entries that ended a stream in ascending order, even after they have left records.
	streamEnds []Record
	// cadence counts time from epoch.
	cadence Cadence
	epoch   time.Time
}

func (c *channelWindow) findIndex(sequence uint64) (int, bool) {
	if len(c.entries) == 0 {
		return 0, false
	}
	index := sequence - c.entries[0].Sequence
	return int(index), index < uint64(len(c.entries))
}

// insertRecord reports whether record was a new entry or a higher revision.
func (c *channelWindow) insertRecord(record Record) bool {
	sequence := record.Entry.Sequence
	switch index, ok := c.findIndex(sequence); {
	case ok && record.Entry.Revision > c.entries[index].Revision:
		c.records[index].Entry, c.records[index].position = record.Entry, record.position
	case ok:
		return false
	case len(c.entries) > 0 && sequence < c.entries[0].Sequence:
		if !c.addOlderRecord(record) {
			return false
		}
	case index == len(c.entries):
		c.addDiscontinuities(record.Entry)
		c.removeRecords(max(0, len(c.records)+1-WindowLength))
		c.records = append(c.records, c.addDueTime(record))
	default:
		// More than WindowLength entries were missed: the old ones are no longer contiguous.
		c.advanceEpoch()
		c.removeRecords(len(c.records))
		c.discontinuities = nil
		c.records = append(c.records, c.addDueTime(record))
	}
	if record.Entry.Revision == LostRevision {
		c.advanceEpoch()
	}
	c.addStreamEnd(record)
	c.entries = make([]*media.Entry, len(c.records))
	for index := range c.records {
		c.entries[index] = c.records[index].Entry
	}
	c.position = record.position
	close(c.changed)
	c.changed = make(chan struct{})
	return true
}

// addOlderRecord reports whether c has kept record, whose entry precedes c.records.
func (c *channelWindow) addOlderRecord(record Record) bool {
	isNewRevision, isNewEnd := c.addRevision(record), c.addStreamEnd(record)
	return c.addDateRange(record) || isNewRevision || isNewEnd
}

// addStreamEnd reports whether record ends a stream that c did not know, and c has kept it.
func (c *channelWindow) addStreamEnd(record Record) bool {
	return record.Entry.IsEnd && insertBounded(&c.streamEnds, record, MaxStreamEndCount)
}

// listOlderStreamEnds returns those that precede c.records. A relay that starts needs them for a restored origin, and to number replays.
func (c *channelWindow) listOlderStreamEnds() []Record {
	count, _ := slices.BinarySearchFunc(c.streamEnds, c.records[0], compareSequences)
	return c.streamEnds[:count]
}

func compareSequences(a, b Record) int { return cmp.Compare(a.Entry.Sequence, b.Entry.Sequence) }

// insertBounded keeps the newest maxCount of records and record in ascending order, and reports whether it has added record.
func insertBounded(records *[]Record, record Record, maxCount int) bool {
	index, isKnown := slices.BinarySearchFunc(*records, record, compareSequences)
	if isKnown || index == 0 && len(*records) == maxCount {
		return false
	}
	*records = slices.Delete(slices.Insert(*records, index, record), 0, max(0, len(*records)+1-maxCount))
	return true
}

// removeRecords passes the oldest count records to addOlderRecord.
func (c *channelWindow) removeRecords(count int) {
	for _, record := range c.records[:count] {
		c.addOlderRecord(record)
	}
	c.records = slices.Delete(c.records, 0, count)
}

func (c *channelWindow) addDueTime(record Record) Record {
	if record.DueTime.IsZero() {
		savedTime := record.SavedTime.Sub(c.epoch)
		record.DueTime = record.SavedTime.Add(c.cadence.AddSave(record.Entry, savedTime) - savedTime)
	}
	return record
}
