package localhls

import "testing"

func TestMergedSkipCallsNoSavedSegmentAGap(t *testing.T) {
	window := NewWindow(LiveListedCount)
	for sequence := range uint64(maxSkipCount) {
		window.AddSkip(Skip{First: sequence, Last: sequence, Reason: "gap"})
	}
	window.AddSkip(Skip{First: maxSkipCount, Last: 20, Reason: "missed"})
	window.AddSkip(Skip{First: 21, Last: 21, Reason: "gap"})
	if actual, expected := window.pendingSkips[maxSkipCount-1], (Skip{First: maxSkipCount - 1, Last: 21, Reason: "missed"}); actual != expected {
		t.Errorf("the last skip is %+v, expected %+v", actual, expected)
	}
}
