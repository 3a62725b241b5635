// Package usage reads a process's resource use from the operating system.
package usage

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// GetCPUTime returns the user and system time of all threads of a process. It reads the
// scheduler's nanosecond clock, because the 10 ms ticks of /proc are too coarse for an idle node.
func GetCPUTime(processID int) (time.Duration, error) {
	// This is the encoding of clock_getcpuclockid(3) on Linux.
	const schedulerClock, processIDShift = 2, 3
	var value unix.Timespec
	if err := unix.ClockGettime(int32(^processID<<processIDShift|schedulerClock), &value); err != nil {
		return 0, fmt.Errorf("read the CPU clock of process %d: %w", processID, err)
	}
	return time.Duration(value.Nano()), nil
}

// Footprint is what a process holds at one time, and what it has transferred until then.
type Footprint struct {
	// ProportionalBytes is resident memory, with each shared page divided among its users.
	ProportionalBytes uint64
	SocketCount       int
	// TransferredBytes counts read(2) and write(2): TCP and files, but not UDP, which uses other calls.
	TransferredBytes uint64
}

// GetFootprint reads the Footprint of a process. It takes about a millisecond.
func GetFootprint(processID int) (Footprint, error) {
	process, err := procfs.NewProc(processID)
	if err != nil {
		return Footprint{}, err
	}
	memory, memoryErr := process.ProcSMapsRollup()
	transfers, transfersErr := process.IO()
	descriptors, descriptorsErr := process.FileDescriptorTargets()
	footprint := Footprint{ProportionalBytes: memory.Pss, TransferredBytes: transfers.RChar + transfers.WChar}
	for _, target := range descriptors {
		if strings.HasPrefix(target, "socket:") {
			footprint.SocketCount++
		}
	}
	return footprint, errors.Join(memoryErr, transfersErr, descriptorsErr)
}
