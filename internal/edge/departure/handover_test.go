package departure

import (
	"testing"
	"time"
)

func TestHandoverReleasesTheAddressOnlyToASuccessor(t *testing.T) {
	var handover Handover
	for _, step := range []struct {
		second                                              int64
		isDraining, hasSuccessor, isActive, releasesAddress bool
	}{
		{0, false, true, false, false},
		{1, true, false, false, false},
		{2, true, true, true, false},
		{5, true, true, true, true},
		{6, true, false, true, true},
		{7, true, false, false, false},
		{8, false, true, false, false},
		{9, true, true, true, false},
		{11, true, false, false, false},
		{13, true, true, true, false},
		{14, true, true, true, false},
		{15, true, false, true, false},
		{16, true, true, true, true},
	} {
		isActive, releasesAddress := handover.Update(time.Unix(step.second, 0), step.isDraining, step.hasSuccessor)
		if isActive != step.isActive || releasesAddress != step.releasesAddress {
			t.Errorf("%+v: got %t and %t", step, isActive, releasesAddress)
		}
	}
}

func TestAdoptedViewersLeaveWithoutAHandover(t *testing.T) {
	for _, test := range []struct{ isHandingOver, hasRoom, isPastDeadline, expected bool }{
		{true, true, false, true},
		{false, false, false, true},
		{false, true, false, false},
		{false, false, true, false},
	} {
		if actual := KeepsShares(test.isHandingOver, test.hasRoom, test.isPastDeadline); actual != test.expected {
			t.Errorf("%+v: got %t", test, actual)
		}
	}
}
