package delivery

import (
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/fec"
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
	// GetEncoding returns a rendition that is not a gap, or media.ErrExpired.
	GetEncoding(segment *Segment, rendition int) (*Encoding, error)
	// HasEncoding reports whether a rendition is ready to send. It starts no fetch.
	HasEncoding(segment *Segment, rendition int) bool
}

// Segment is a timeline entry as an edge knows it. It is immutable.
type Segment struct {
	*media.Entry
	// SavedTime is when the origin saved the entry, on the Engine's clock.
	SavedTime time.Duration
	cadence   cadence
	// meanByteRates is each rendition's size per second over the recent entries.
	meanByteRates [media.MaxRenditionCount]float64
}

// NewSegment wraps entry. previous is the newest known Segment before it, or nil.
func NewSegment(entry *media.Entry, savedTime time.Duration, previous *Segment) *Segment {
	segment := &Segment{Entry: entry, SavedTime: savedTime, cadence: newCadence(entry, savedTime)}
	if previous != nil {
		segment.cadence = previous.cadence.addSave(entry, savedTime)
	}
	// An entry counts in proportion to its duration, because a very short one is mostly a key frame.
	memory := entry.Duration + (meanLengthMemory-1)*entry.TargetDuration
	for index := range entry.Renditions {
		rendition := &entry.Renditions[index]
		mean := float64(rendition.Bitrate) / 8
		if previous != nil && index < len(previous.Renditions) && previous.Renditions[index].Bitrate == rendition.Bitrate {
			mean = previous.meanByteRates[index]
		}
		if !rendition.IsGap() {
			mean += (float64(rendition.Length) - mean*entry.Duration.Seconds()) / memory.Seconds()
		}
		segment.meanByteRates[index] = mean
		if index > 0 {
			segment.meanByteRates[index] = max(mean, segment.meanByteRates[index-1])
		}
	}
	return segment
}

// GetDueTime returns when the encoder's cadence expected the save. It is not after SavedTime.
func (s *Segment) GetDueTime() time.Duration { return s.cadence.dueTime }

// Encoding is a segment that is ready to send. All viewers of an edge share it.
type Encoding struct {
	*fec.Encoded
	Key fec.Key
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
