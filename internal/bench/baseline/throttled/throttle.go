package throttled

import (
	"context"
	"fmt"
	"math"
	"os/exec"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/bench/testbed"
	"github.com/bolero-sports/spillway/internal/system/process"
)

const (
	// throttleStop stops the process for a part of every quotaPeriod, as a container's quota does.
	throttleStop = "stop"
	// throttleCompete runs a busy loop on the same core, at a higher priority.
	throttleCompete = "compete"

	quotaPeriod = 40 * time.Millisecond
	// Each step of the nice value, up to maxNiceValue, divides a thread's weight by niceWeightRatio.
	niceWeightRatio, maxNiceValue = 1.25, 19
)

// Throttles lists the ways in which CPU time is taken from a node.
var Throttles = []string{throttleStop, throttleCompete}

// startThrottle leaves the processes together about share of their core, and returns the share that it expects.
func startThrottle(ctx context.Context, throttle string, processIDs []int, cores testbed.Cores, share float64) (expectedShare float64, end func(), err error) {
	if throttle == throttleStop {
		ctx, cancel := context.WithCancel(ctx)
		var group sync.WaitGroup
		group.Go(func() { stopPeriodically(ctx, processIDs, time.Duration(share*float64(quotaPeriod))) })
		return share, func() { cancel(); group.Wait() }, nil
	}
	niceValue := min(math.Round(math.Log(float64(len(processIDs))*(1/share-1))/math.Log(niceWeightRatio)), maxNiceValue)
	// A node leads its own process group, and so this covers all its threads.
	for _, processID := range processIDs {
		if err := unix.Setpriority(unix.PRIO_PGRP, processID, int(niceValue)); err != nil {
			return 0, nil, fmt.Errorf("set the nice value of process %d: %w", processID, err)
		}
	}
	command := exec.Command("sh", "-c", "while :; do :; done")
	cores.PinCommand(command)
	loop, err := process.Start(command)
	if err != nil {
		return 0, nil, err
	}
	return 1 / (1 + math.Pow(niceWeightRatio, niceValue)/float64(len(processIDs))), loop.Kill, nil
}

// stopPeriodically lets the processes run for runTime in each quotaPeriod, and leaves them running.
func stopPeriodically(ctx context.Context, processIDs []int, runTime time.Duration) {
	// The thread ends with the goroutine. Without the privilege for its priority, the periods are only less exact.
	runtime.LockOSThread()
	_ = unix.Setpriority(unix.PRIO_PROCESS, 0, -maxNiceValue)
	ticker := time.NewTicker(quotaPeriod)
	defer ticker.Stop()
	for ctx.Err() == nil {
		// A sleep would give up the scheduler's processor, and regain it behind thousands of clients.
		for startTime := time.Now(); time.Since(startTime) < runTime; {
		}
		signalProcesses(processIDs, unix.SIGSTOP)
		<-ticker.C
		signalProcesses(processIDs, unix.SIGCONT)
	}
}

func signalProcesses(processIDs []int, signal unix.Signal) {
	for _, processID := range processIDs {
		_ = unix.Kill(processID, signal) // The cluster reports a process that has exited.
	}
}
