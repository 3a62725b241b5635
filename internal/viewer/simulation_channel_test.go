package viewer

import (
	"bytes"
	"slices"
	"sort"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/edge/delivery"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/fec"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// testTimeline is the channel as the origin saves it. Its entries are created when a server first reads them.
type testTimeline struct {
	// getSaveTime and isGap define the entries, and getLength the lowest rendition of each.
	getSaveTime func(sequence uint64) time.Duration
	isGap       func(sequence uint64) bool
	getLength   func(sequence uint64) int
	// getDurations, if set, replaces segmentDuration for an entry.
	getDurations func(sequence uint64) (duration, targetDuration time.Duration)
	// The encoder restarts with restartSequence, and ends the stream with endSequence, unless they are 0.
	restartSequence, endSequence uint64
	// The segments before firstRetainedSequence have expired.
	firstRetainedSequence uint64
	// Edges have not followed the entries before firstFollowedSequence.
	firstFollowedSequence uint64
	// renditionCount renditions each have twice the bitrate of the one before.
	renditionCount int
	// codecs is keyed by the index of the rendition.
	codecs map[int]string
	// getTags, if set, returns the tags of an entry.
	getTags func(sequence uint64) string

	// holdDurations is keyed by sequence number.
	holdDurations map[uint64]time.Duration
	cadence       feed.Cadence
	segments      []*delivery.Segment
	// encodings is keyed by the digest that stands for a segment's bytes.
	encodings map[media.Digest]*fec.Encoded
}

// saveUploads sets getSaveTime to the times at which the origin saves uploads that arrive at getArrivalTime. It holds none after lastSequence.
func (l *testTimeline) saveUploads(getArrivalTime func(sequence uint64) time.Duration, lastSequence uint64) {
	var cadence feed.Cadence
	saveTimes := map[uint64]time.Duration{}
	l.holdDurations = map[uint64]time.Duration{}
	for sequence := uint64(1); sequence <= lastSequence; {
		now, uploadEnd := max(getArrivalTime(sequence), saveTimes[sequence-1]+millisecond), sequence
		for getArrivalTime(uploadEnd+1) <= now {
			uploadEnd++
		}
		for isHeld := cadence.GetHoldDuration(now, time.Duration(uploadEnd)*segmentDuration) > 0; sequence <= uploadEnd; sequence++ {
			entry := &media.Entry{Start: time.Duration(sequence-1) * segmentDuration, Duration: segmentDuration, TargetDuration: segmentDuration}
			if isHeld {
				entry.HoldDuration = cadence.GetHoldDuration(now, entry.Start+entry.Duration)
			}
			now += entry.HoldDuration
			saveTimes[sequence], l.holdDurations[sequence] = now, entry.HoldDuration
			cadence.AddSave(entry, now)
		}
	}
	l.getSaveTime = func(sequence uint64) time.Duration { return max(saveTimes[sequence], getArrivalTime(sequence)) }
}

func (l *testTimeline) getNewestSequence(now time.Duration) uint64 {
	return uint64(sort.Search(1<<20, func(index int) bool { return l.getSaveTime(uint64(index+1)) > now }))
}

// listSegments returns all entries that are saved at now.
func (l *testTimeline) listSegments(now time.Duration) []*delivery.Segment {
	count := len(l.segments)
	for ; l.getSaveTime(uint64(count+1)) <= now; count++ {
		l.appendSegment(uint64(count + 1))
	}
	for l.segments[count-1].SavedTime > now {
		count--
	}
	return l.segments[:count]
}

func (l *testTimeline) appendSegment(sequence uint64) {
	entry := &media.Entry{Channel: "final", Sequence: sequence, Duration: segmentDuration, TargetDuration: segmentDuration}
	if l.restartSequence != 0 && sequence >= l.restartSequence {
		entry.Discontinuity, entry.BeginsEncoder = 1, sequence == l.restartSequence
	}
	entry.IsEnd, entry.HoldDuration = sequence == l.endSequence, l.holdDurations[sequence]
	for index := range l.renditionCount {
		rendition := media.Rendition{Bitrate: int64(l.getLength(0)) * 4 << index, Codecs: l.codecs[index]}
		if !l.isGap(sequence) && !entry.IsEnd {
			rendition.Length, rendition.Digest = l.getLength(sequence)<<index, media.Digest{byte(sequence), byte(sequence >> 8), byte(sequence >> 16), byte(index)}
		}
		entry.Renditions = append(entry.Renditions, rendition)
	}
	var previous *delivery.Segment
	if sequence > 1 {
		previous = l.segments[sequence-2]
		entry.Start = previous.Start + previous.Duration
	}
	entry.ProgramTime = testEpoch.Add(entry.Start)
	if l.getTags != nil {
		entry.Tags = l.getTags(sequence)
	}
	if l.getDurations != nil {
		entry.Duration, entry.TargetDuration = l.getDurations(sequence)
	}
	if sequence == l.firstFollowedSequence {
		previous = nil
	}
	savedTime := l.getSaveTime(sequence)
	l.segments = append(l.segments, delivery.NewSegment(entry, savedTime, l.cadence.AddSave(entry, savedTime), previous))
}

func createContent(sequence uint64, length int) []byte {
	return bytes.Repeat([]byte{byte(sequence), byte(length), 1}, length/3+1)[:length]
}

func (l *testTimeline) getEncoding(entry *media.Entry, renditionIndex int) *fec.Encoded {
	rendition := &entry.Renditions[renditionIndex]
	if l.encodings[rendition.Digest] == nil {
		if len(l.encodings) > 64 {
			clear(l.encodings)
		}
		l.encodings[rendition.Digest] = fec.Encode(createContent(entry.Sequence, rendition.Length), testTicketCipher.DeriveSegmentKey(rendition.Digest))
	}
	return l.encodings[rendition.Digest]
}

// edgeCatalog is one edge's view of the timeline. Its fetches take no time.
type edgeCatalog struct{ *testEdge }

func (c edgeCatalog) GetChannel(string) (delivery.Channel, error) { return c, nil }

func (c edgeCatalog) ListRecent() []*delivery.Segment {
	now := c.now
	if now < c.cutEnd {
		now = min(now, c.cutStart)
	}
	segments := c.listSegments(now)
	return segments[max(0, len(segments)-feed.WindowLength):]
}

func (c edgeCatalog) GetOlder(sequence uint64) (*delivery.Segment, error) {
	return c.segments[sequence-1], nil
}

func (c edgeCatalog) FindAt(programTime time.Time) (*delivery.Segment, error) {
	return c.GetOlder(min(uint64(programTime.Sub(testEpoch)/segmentDuration)+1, c.getNewestSequence(c.now)))
}

func (c edgeCatalog) FindByPosition(position time.Duration) (*delivery.Segment, error) {
	return c.GetOlder(uint64(slices.IndexFunc(c.segments, func(segment *delivery.Segment) bool { return position < segment.GetEnd() }) + 1))
}

func (c edgeCatalog) GetEncoding(segment *delivery.Segment, rendition int, _ string) (*fec.Encoded, error) {
	if segment.Sequence < c.firstRetainedSequence {
		return nil, media.ErrExpired
	}
	var encoding *fec.Encoded
	if !c.isFetchStuck {
		encoding = c.getEncoding(segment.Entry, rendition)
	}
	return encoding, nil
}

func (edgeCatalog) CanFetchInTime(*delivery.Segment, int, string) bool { return true }

func (edgeCatalog) HasEncoding(*delivery.Segment, int, string) bool { return true }

func (c edgeCatalog) GetTagBatch(first uint64) *wire.TagList {
	var entries []*media.Entry
	for _, segment := range c.segments[max(first, c.firstRetainedSequence)-1:] {
		entries = append(entries, segment.Entry)
	}
	tags := delivery.BuildTagBatch(entries, first, c.ListRecent()[0].Sequence-1)
	return &tags
}
