package supervisor

import (
	"os"
	"runtime"
	"testing"
	"time"
)

func TestWatchdogTellsHangFromSaturation(t *testing.T) {
	const never = time.Minute
	for name, test := range map[string]struct {
		timeout                      time.Duration
		initialCount, countIncrement int
		isBusy                       bool
		expectedTime                 time.Duration
	}{
		"healthy":         {timeout: time.Second, initialCount: 1, countIncrement: 1, expectedTime: never},
		"stopped":         {timeout: time.Second, initialCount: 1, expectedTime: time.Second},
		"saturated":       {timeout: time.Second, initialCount: 1, isBusy: true, expectedTime: 30 * time.Second},
		"earlier version": {timeout: time.Second, expectedTime: never},
		"disabled":        {initialCount: 1, expectedTime: never},
	} {
		detector, elapsed := watchdog{timeout: test.timeout}, time.Duration(0)
		for count := test.initialCount; elapsed < never && !detector.checkProcess(count, func() bool { return test.isBusy }); count += test.countIncrement {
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
	if !hasBusyThread(os.Getpid()) {
		t.Error("the calling thread does not count as busy")
	}
}
