package pull

import (
	"slices"
	"time"
)

// maxRecordCount bounds a history, which is saved with each segment.
const maxRecordCount = 128

// record is a segment that a track has passed on or skipped. A skipped one has no content.
type record struct {
	content
	// Number is the local one, which increases within a generation whatever numbers the origin's servers use.
	Number uint64 `json:"number"`
	// Name, Sequence, Duration and Date are as in segment.
	Name     string        `json:"name"`
	Sequence uint64        `json:"sequence"`
	Duration time.Duration `json:"duration"`
	Date     time.Time     `json:"date,omitzero"`
}

// history is what a track has passed on. It survives a restart of the publisher.
type history struct {
	localNames
	// Records is in order, and also has those of earlier generations.
	Records []record `json:"records"`
	// Host is that of the last record's playlist, and LiveTime when that record was the newest segment there, or would have been.
	Host     string    `json:"host"`
	LiveTime time.Time `json:"live_time"`
	// ProgressTime is when the last segment was passed on.
	ProgressTime time.Time `json:"progress_time"`
	// InitName and InitDigest are those of the last initialization section.
	InitName   string `json:"init_name,omitempty"`
	InitDigest uint64 `json:"init_digest,omitempty"`
	// IsEnded means that EXT-X-ENDLIST has been passed on after the last record.
	IsEnded bool `json:"ended,omitempty"`
}

func (h *history) hasRecords() bool { return len(h.Records) > 0 }

// getPosition returns the last record that has content. Another server can have those that were skipped since.
func (h *history) getPosition() position {
	index := h.findAnchorIndex()
	return position{h.Records[index], h.LiveTime.Add(-h.measureFrom(index + 1))}
}

func (h *history) getLast() *record { return &h.Records[len(h.Records)-1] }

// addRecord changes no record that a copy of h has.
func (h *history) addRecord(added record) {
	h.Records = append(h.Records[max(0, len(h.Records)+1-maxRecordCount):], added)
}

// findAnchorIndex returns the index of the last record with content, or of the last record if numbers were skipped since.
func (h *history) findAnchorIndex() int {
	for index, passed := range slices.Backward(h.Records) {
		if passed.Digest != 0 {
			return index
		} else if index == 0 || h.Records[index-1].Number+1 != passed.Number {
			break
		}
	}
	return len(h.Records) - 1
}

// measureFrom returns the duration of the records from index on.
func (h *history) measureFrom(index int) (duration time.Duration) {
	for _, passed := range h.Records[index:] {
		duration += passed.Duration
	}
	return duration
}

// hasTimedContent reports whether found has been passed on. Without timestamps, different segments can have equal bytes.
func (h *history) hasTimedContent(found content) bool {
	return found.isTimed() && slices.ContainsFunc(h.Records, func(passed record) bool { return passed.Digest == found.Digest })
}

// hasTimestampJump reports whether found is known not to begin where the last record ends.
func (h *history) hasTimestampJump(found content) bool {
	if len(h.Records) == 0 {
		return false
	}
	last := h.getLast()
	offset, isKnown := found.measureOffset(last.content)
	return isKnown && (offset-last.Duration).Abs() > last.Duration/2
}
