package pull

import "time"

// This file compares the positions of segments in different tracks and on different servers.

// position is a segment, and the time at which its server listed it.
type position struct {
	record
	ListTime time.Time `json:"list_time"`
}

func newPosition(listed *segment, found content, listTime time.Time) position {
	return position{record{content: found, Name: listed.name, Sequence: listed.sequence, Duration: listed.duration, Date: listed.date}, listTime}
}

// estimateListTime returns the time nearest to predicted at which a segment can have been listed that a poll at latest has shown, but none pollInterval earlier.
func estimateListTime(predicted, latest time.Time, pollInterval time.Duration) time.Time {
	return latest.Add(-min(max(0, latest.Sub(predicted)), pollInterval))
}

// estimateLead returns by how much p begins after other, if their servers list segments equally late.
func (p position) estimateLead(other position) time.Duration {
	return p.ListTime.Sub(other.ListTime) - p.Duration + other.Duration
}

func (p position) getMaxLag(other position) time.Duration {
	return maxBackupLagCount * max(p.Duration, other.Duration)
}

// compareTimestamps reports whether p and other can be from one run of an encoder, if both have timestamps.
func (p position) compareTimestamps(other position) (isFitting, isKnown bool) {
	offset, isKnown := p.measureOffset(other.content)
	return isKnown && (offset-p.estimateLead(other)).Abs() <= p.getMaxLag(other), isKnown
}

// measureLead returns by how much p begins after other, which is from another track of the same encoder.
func (p position) measureLead(other position) time.Duration {
	estimate := p.estimateLead(other)
	if isFitting, _ := p.compareTimestamps(other); isFitting {
		offset, _ := p.measureOffset(other.content)
		return offset
	} else if offset := p.Date.Sub(other.Date); !p.Date.IsZero() && (offset-estimate).Abs() <= p.getMaxLag(other) {
		return offset
	} else if offset := time.Duration(int32(p.Sequence-other.Sequence)) * p.Duration; (offset - estimate).Abs() < p.Duration {
		return offset
	}
	return estimate
}

// measureEncoderLead returns by how much p begins after other, which is from another encoder. Dates that only a wrong clock explains are ignored.
func (p position) measureEncoderLead(other position) time.Duration {
	estimate, offset := p.estimateLead(other), p.Date.Sub(other.Date)
	if !p.Date.IsZero() && !other.Date.IsZero() && offset >= estimate-maxServerLag && offset <= estimate+p.getMaxLag(other) {
		return offset
	}
	return estimate
}

// findIndexAt returns the first segment that ends over tolerance after offset, and its start. Both are relative to the newest segment's start. The index can be the number of segments.
func (p *mediaPlaylist) findIndexAt(offset, tolerance time.Duration) (index int, start time.Duration) {
	index, start = len(p.segments), p.getNewest().duration
	for index > 0 && start > offset+min(tolerance, p.segments[index-1].duration/2) {
		index--
		start -= p.segments[index].duration
	}
	return index, start
}

// boundary is where all tracks begin on another encoder: Offset after the start of one of its segments.
type boundary struct {
	Reference position      `json:"reference"`
	Offset    time.Duration `json:"offset"`
}

// findIndex returns the first segment of playlist, which ends with newest, that has media after b.
func (b *boundary) findIndex(playlist *mediaPlaylist, newest position) int {
	index, _ := playlist.findIndexAt(b.Offset-newest.measureLead(b.Reference), b.Reference.Duration/3)
	return index
}
