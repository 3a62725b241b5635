package delivery

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/fec"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

const (
	testSegmentDuration = 2 * time.Second
	testRecentCount     = 6
	testFetchDelay      = 10 * time.Millisecond
)

var fullLadder = []int64{400e3, 1e6, 2.5e6, 5e6, 8e6}

// testChannel publishes a segment every testSegmentDuration, and is its own Catalog.
type testChannel struct {
	// extraFetchDelays is indexed by rendition.
	extraFetchDelays [media.MaxRenditionCount]time.Duration
	// maxFetchBitrate is the limit of CanFetchInTime, or 0 for none.
	maxFetchBitrate int64
	// segmentDuration is that of the next entry, which starts at endTime.
	segmentDuration, endTime time.Duration

	simulation *simulation
	cadence    feed.Cadence
	bitrates   []int64
	segments   []*Segment
	contents   map[media.Digest][]byte
	encodings  map[media.Digest]*fec.Encoded
	// isPaused stops publishing. editEntry, if set, changes each entry before it is saved.
	isPaused  bool
	editEntry func(*media.Entry)
	// oldestSequence is the start of the replay window.
	oldestSequence uint64
	// The edge learns at cutEnd of the saves since cutStart. knownCount is the number of segments that it knows.
	cutStart, cutEnd time.Duration
	knownCount       int
}

func newTestChannel(s *simulation, bitrates []int64) *testChannel {
	return &testChannel{simulation: s, bitrates: bitrates, segmentDuration: testSegmentDuration, contents: map[media.Digest][]byte{}, encodings: map[media.Digest]*fec.Encoded{}}
}

func (c *testChannel) publishSegment() {
	s := c.simulation
	s.scheduleAt(s.now+c.segmentDuration, c.publishSegment)
	if !c.isPaused {
		c.saveEntry()
	}
}

func (c *testChannel) saveEntry() {
	s := c.simulation
	entry := &media.Entry{
		Channel: testChannelName, Sequence: uint64(len(c.segments) + 1), Duration: c.segmentDuration,
		TargetDuration: c.segmentDuration, Start: c.endTime,
	}
	c.endTime += c.segmentDuration
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], entry.Sequence)
	source := rand.NewChaCha8(seed)
	sizeFactor := 0.8 + 0.4*rand.New(source).Float64()
	for _, bitrate := range c.bitrates {
		content := make([]byte, int(float64(bitrate)/8*c.segmentDuration.Seconds()*sizeFactor))
		_, _ = source.Read(content) // ChaCha8 never fails.
		digest := media.ComputeDigest(content)
		c.contents[digest] = content
		entry.Renditions = append(entry.Renditions, media.Rendition{Bitrate: bitrate, Length: len(content), Digest: digest})
	}
	if c.editEntry != nil {
		c.editEntry(entry)
	}
	var previous *Segment
	if len(c.segments) > 0 {
		previous = getNewest(c.segments)
	}
	c.segments = append(c.segments, NewSegment(entry, s.now, c.cadence.AddSave(entry, s.now), previous))
	if s.now >= c.cutStart && s.now < c.cutEnd {
		s.scheduleAt(c.cutEnd, c.revealEntries)
		return
	}
	c.revealEntries()
}

func (c *testChannel) revealEntries() {
	s := c.simulation
	c.knownCount = len(c.segments)
	s.engine.HandleEntry(s.now, testChannelName)
	s.advanceEngine()
}

func (c *testChannel) GetChannel(name string) (Channel, error) {
	if name != testChannelName {
		return nil, media.ErrUnknownChannel
	}
	return c, nil
}

func (c *testChannel) ListRecent() []*Segment {
	return c.segments[max(c.knownCount-testRecentCount, 0):c.knownCount]
}

func (c *testChannel) GetOlder(sequence uint64) (*Segment, error) {
	if sequence < c.oldestSequence {
		return nil, media.ErrExpired
	}
	return c.segments[sequence-1], nil
}

func (c *testChannel) FindAt(programTime time.Time) (*Segment, error) {
	return c.GetOlder(uint64(programTime.Sub(c.simulation.shared.Epoch)/testSegmentDuration) + 1)
}

func (c *testChannel) FindByPosition(position time.Duration) (*Segment, error) {
	return c.GetOlder(uint64(slices.IndexFunc(c.segments, func(segment *Segment) bool { return position < segment.GetEnd() }) + 1))
}

func (c *testChannel) GetEncoding(segment *Segment, rendition int, _ string) (*fec.Encoded, error) {
	s, digest := c.simulation, segment.Renditions[rendition].Digest
	if c.contents[digest] == nil {
		return nil, media.ErrLost
	}
	encoding, isRequested := c.encodings[digest]
	if !isRequested {
		c.encodings[digest] = nil
		s.scheduleAt(s.now+testFetchDelay+c.extraFetchDelays[rendition], func() {
			c.encodings[digest] = fec.Encode(c.contents[digest], s.shared.Tickets.Load().DeriveSegmentKey(digest))
			s.engine.HandleFetch(s.now)
			s.advanceEngine()
		})
	}
	return encoding, nil
}

func (c *testChannel) HasEncoding(segment *Segment, rendition int, _ string) bool {
	return c.encodings[segment.Renditions[rendition].Digest] != nil
}

func (c *testChannel) CanFetchInTime(segment *Segment, rendition int, _ string) bool {
	return c.maxFetchBitrate == 0 || segment.Renditions[rendition].Bitrate <= c.maxFetchBitrate
}

func (*testChannel) GetTagBatch(uint64) *wire.TagList { return new(wire.TagList) }
