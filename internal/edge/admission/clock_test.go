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
