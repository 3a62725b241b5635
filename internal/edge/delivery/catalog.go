package delivery

import (
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/bundle"
	"github.com/bolero-sports/spillway/internal/protocol/fec"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// meanLengthMemory is the number of segments over which a rendition's size is averaged.
const meanLengthMemory = 24

// Catalog gives an Engine the edge's channels. No method of a Catalog or a Channel blocks.
type Catalog interface {
	// GetChannel returns the same value for each call with one name, until Engine.ResetTimeline.
	// Its error is media.ErrUnknownChannel only if the edge's timeline is current.
	GetChannel(name string) (Channel, error)
}

// Channel is one timeline and its encoded segments. A nil result without an
// error means that a fetch is under way; Engine.HandleFetch follows its end.
type Channel interface {
	// ListRecent returns the newest segments, ascending, contiguous and not empty.
	ListRecent() []*Segment
	// GetOlder returns a segment before those of ListRecent, or media.ErrExpired.
	GetOlder(sequence uint64) (*Segment, error)
	// GetTagBatch returns the result of BuildTagBatch from the entry first, which precedes those of ListRecent.
	GetTagBatch(first uint64) *wire.TagList
	// FindAt returns the segment that covers programTime, or the first one after it, or media.ErrExpired.
	FindAt(programTime time.Time) (*Segment, error)
	// FindByPosition returns the segment that covers the media time position, which precedes those of ListRecent, or media.ErrExpired.
	FindByPosition(position time.Duration) (*Segment, error)
	// GetEncoding returns a rendition that is not a gap, with the tracks of a viewer's selection, or media.ErrExpired or media.ErrLost.
	GetEncoding(segment *Segment, rendition int, tracks string) (*fec.Encoded, error)
	// HasEncoding reports whether a rendition is ready to send. It starts no fetch.
	HasEncoding(segment *Segment, rendition int, tracks string) bool
	// CanFetchInTime reports whether a rendition is ready to send, or the edge's feed has room for it. It starts no fetch.
	CanFetchInTime(segment *Segment, rendition int, tracks string) bool
}

// Segment is a timeline entry as an edge knows it. It is immutable.
type Segment struct {
	*media.Entry
	// SavedTime is when the origin saved the entry, and DueTime when the encoder's cadence expected that, on the Engine's clock.
	SavedTime, DueTime time.Duration
	// TimelineID is that of the feed, or 0 if it is not known.
	TimelineID uint64
	// meanByteRates is each rendition's size per second over the recent entries.
	meanByteRates [media.MaxRenditionCount]float64
	lengths       [media.MaxRenditionCount]int
	// earlierTags holds the newest tags of the entries before this one. It is complete from firstKnownSequence on.
	earlierTags        wire.TagList
	firstKnownSequence uint64
}

// NewSegment wraps entry. previous is the newest known Segment before it, or nil.
func NewSegment(entry *media.Entry, savedTime, dueTime time.Duration, previous *Segment) *Segment {
	segment := &Segment{Entry: entry, SavedTime: savedTime, DueTime: dueTime, firstKnownSequence: entry.Sequence}
	if previous != nil && previous.Sequence+1 == entry.Sequence {
		tags := previous.earlierTags.AddTags(previous.Sequence, previous.Tags)
		segment.earlierTags = tags.TrimToLength(wire.MaxTagHistoryLength)
		segment.firstKnownSequence = max(previous.firstKnownSequence, tags[:len(tags)-len(segment.earlierTags)].GetLastSequence()+1)
	}
	// An entry counts in proportion to its duration, because a very short one is mostly a key frame.
	memory := entry.Duration + (meanLengthMemory-1)*entry.TargetDuration
	for index := range entry.Renditions {
		rendition := &entry.Renditions[index]
		segment.lengths[index] = bundle.MeasureDefault(entry, index)
		mean := float64(rendition.Bitrate) / 8
		if previous != nil && index < len(previous.Renditions) && previous.Renditions[index].Bitrate == rendition.Bitrate {
			mean = previous.meanByteRates[index]
		}
		if rendition.HasMedia() {
			mean += (float64(segment.lengths[index]) - mean*entry.Duration.Seconds()) / memory.Seconds()
		}
		segment.meanByteRates[index] = mean
		if index > 0 {
			segment.meanByteRates[index] = max(mean, segment.meanByteRates[index-1])
		}
	}
	return segment
}

// getLength returns the bytes of a rendition with its default audio.
func (s *Segment) getLength(rendition int) int { return s.lengths[rendition] }

// hasRendition is false for filler, which a native viewer reports as a skip.
func (s *Segment) hasRendition(index int) bool {
	return index >= 0 && index < len(s.Renditions) && s.Renditions[index].HasMedia()
}

func getNewest(recent []*Segment) *Segment { return recent[len(recent)-1] }

// findRecent returns the segment with sequence, or nil if recent does not contain it.
func findRecent(recent []*Segment, sequence uint64) *Segment {
	if index := sequence - recent[0].Sequence; index < uint64(len(recent)) {
		return recent[index]
	}
	return nil
}

// scaleDuration returns factor times duration.
func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}

// selectedChannel is a channel with one viewer's selection of tracks, which only the Channel interprets.
type selectedChannel struct {
	*channelState
	tracks string
}

// GetEncoding calls Channel.GetEncoding with the selection.
func (c *selectedChannel) GetEncoding(segment *Segment, rendition int) (*fec.Encoded, error) {
	return c.Channel.GetEncoding(segment, rendition, c.tracks)
}

// HasEncoding calls Channel.HasEncoding with the selection.
func (c *selectedChannel) HasEncoding(segment *Segment, rendition int) bool {
	return c.Channel.HasEncoding(segment, rendition, c.tracks)
}
