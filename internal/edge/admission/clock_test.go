package admission

import (
	"testing"
	"time"
)

func TestClockExcludesAPauseButNotALackOfCPUTime(t *testing.T) {
	var clock Clock
	clock.Advance(ObservationInterval)
	now := ObservationInterval + 3*time.Second
	if resumeTime := clock.GetResumeTime(now); resumeTime != now {
		t.Errorf("resume time before the next Advance = %v, expected %v", resumeTime, now)
	}
	if interval, wasPaused := clock.Advance(now); interval > 2*ObservationInterval || !wasPaused || clock.GetResumeTime(now+ObservationInterval) != now {
		t.Errorf("a pause of 3 s gave an interval of %v and wasPaused %t", interval, wasPaused)
	}
	for range 4 {
		now += time.Second
		clock.Advance(now)
	}
	if interval, wasPaused := clock.Advance(now + time.Second); interval != time.Second || wasPaused {
		t.Errorf("the fifth interval of 1 s gave %v and wasPaused %t", interval, wasPaused)
	}
}

func TestRepeatedWaitsForACoreAreStarvationButAPauseIsNot(t *testing.T) {
	var clock Clock
	if clock.RecordCoreWait(time.Minute, 10*time.Second); clock.IsStarved(time.Minute) {
		t.Error("one pause counts as starvation")
	}
	clock = Clock{}
	for index := range 5 {
		clock.RecordCoreWait(time.Duration(index)*ObservationInterval, 100*time.Millisecond)
	}
	if !clock.IsStarved(time.Second) || clock.IsStarved(time.Second+starvationMemory) {
		t.Errorf("expected starvation for %v after five waits of 100 ms", starvationMemory)
	}
}
