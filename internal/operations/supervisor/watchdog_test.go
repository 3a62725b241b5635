package supervisor

import (
	"os"
	"runtime"
	"strings"
	"testing"
	"time"
)

func TestWatchdogTellsHangFromSaturation(t *testing.T) {
	const never = time.Minute
	for name, test := range map[string]struct {
		timeout                      time.Duration
		initialCount, countIncrement int
		states                       string
		allowsStop                   bool
		expectedTime                 time.Duration
	}{
		"healthy":         {timeout: time.Second, initialCount: 1, countIncrement: 1, expectedTime: never},
		"deadlocked":      {timeout: time.Second, initialCount: 1, states: "SS", allowsStop: true, expectedTime: time.Second},
		"stopped":         {timeout: time.Second, initialCount: 1, states: "TT", expectedTime: time.Second},
		"allowed to stop": {timeout: time.Second, initialCount: 1, states: "TT", allowsStop: true, expectedTime: never},
		"saturated":       {timeout: time.Second, initialCount: 1, states: "SRS", expectedTime: 30 * time.Second},
		"earlier version": {timeout: time.Second, expectedTime: never},
		"disabled":        {initialCount: 1, expectedTime: never},
	} {
		detector, elapsed := watchdog{timeout: test.timeout, allowsStop: test.allowsStop}, time.Duration(0)
		for count := test.initialCount; elapsed < never && !detector.checkProcess(count, func() string { return test.states }); count += test.countIncrement {
			elapsed += checkInterval
		}
		if elapsed != test.expectedTime {
			t.Errorf("%s: hung after %v, expected %v", name, elapsed, test.expectedTime)
		}
	}
}

func TestRunningProcessHasBusyThread(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if !strings.ContainsAny(readThreadStates(os.Getpid()), busyStates) {
		t.Error("the calling thread does not count as busy")
	}
}

func TestOnlyCPUTimeExcusesLateHeartbeats(t *testing.T) {
	var detector progressDetector
	for index, step := range []struct {
		heartbeatCount int
		processorTime  time.Duration
		hasProgress    bool
	}{{1, 10, false}, {1, 20, false}, {1, 30, true}, {1, 30, false}, {2, 40, false}, {2, 50, false}, {2, 50, false}, {2, 60, true}} {
		if hasProgress := detector.checkProcess(step.heartbeatCount, func() time.Duration { return step.processorTime }); hasProgress != step.hasProgress {
			t.Errorf("step %d: got %t", index, hasProgress)
		}
	}
}
