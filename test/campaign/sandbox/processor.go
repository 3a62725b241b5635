package sandbox

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/system/process"
)

// overloadNiceValues leave each runnable thread 10%, 3.4% or 1.4% of a core that it shares with a busy loop.
var overloadNiceValues = []int{10, 15, 19}

// overloadProcessor confines the machine to one core, on which a busy loop has a higher priority.
func (n *Node) overloadProcessor(random *rand.Rand) (undoFunc, error) {
	var allowedCores, sharedCore unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowedCores); err != nil {
		return nil, os.NewSyscallError("sched_getaffinity", err)
	}
	niceValue := overloadNiceValues[random.IntN(len(overloadNiceValues))]
	sharedCore.Set(drawCore(&allowedCores, random))
	busyLoop, err := process.Start(exec.Command("sh", "-c", "while :; do :; done"))
	if err != nil {
		return nil, err
	}
	scheduleMachine := func(cores *unix.CPUSet, niceValue int) (err error) {
		for _, processID := range n.ListProcessIDs() {
			err = errors.Join(err, scheduleThreads(processID, cores, niceValue))
		}
		return err
	}
	undo := func() error {
		busyLoop.Kill()
		return scheduleMachine(&allowedCores, 0)
	}
	return undo, errors.Join(scheduleThreads(busyLoop.GetID(), &sharedCore, 0), scheduleMachine(&sharedCore, niceValue))
}

func drawCore(cores *unix.CPUSet, random *rand.Rand) int {
	var indexes []int
	for index := 0; len(indexes) < cores.Count(); index++ {
		if cores.IsSet(index) {
			indexes = append(indexes, index)
		}
	}
	return indexes[random.IntN(len(indexes))]
}

// scheduleThreads sets the cores and the nice value of all threads of a process, including those that it creates meanwhile.
func scheduleThreads(processID int, cores *unix.CPUSet, niceValue int) error {
	isScheduled := map[int]bool{}
	for previousCount := -1; len(isScheduled) > previousCount; {
		previousCount = len(isScheduled)
		threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", processID))
		if err != nil {
			return err
		}
		for _, thread := range threads {
			threadID, err := strconv.Atoi(thread.Name())
			if err == nil {
				err = errors.Join(unix.SchedSetaffinity(threadID, cores), unix.Setpriority(unix.PRIO_PROCESS, threadID, niceValue))
			}
			if err != nil && !errors.Is(err, unix.ESRCH) {
				return fmt.Errorf("schedule thread %s of process %d: %w", thread.Name(), processID, err)
			}
			isScheduled[threadID] = true
		}
	}
	return nil
}
