package localhls

import (
	"slices"
	"testing"
)

func TestNumbersBeforeTheFirstGapOfNewStreamAreMarked(t *testing.T) {
	window := NewWindow(LiveListedCount)
	window.AddSegment(Segment{Sequence: 7})
	window.AddSkip(Skip{First: 10, Last: 10, Reason: "gap"})
	expected := []Skip{{8, 9, "missed"}, {10, 10, "gap"}, {11, 11, "missed"}}
	if skips := window.AddSegment(Segment{Sequence: 12}).skips; !slices.Equal(skips, expected) {
		t.Errorf("the skips are %v, expected %v", skips, expected)
	}
}
