package testbed

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// Core is a CPU that is reserved for the server under test.
type Core int

// ReserveCore moves this process, and so its later children, off the first CPU that it may use.
func ReserveCore() (Core, error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return 0, os.NewSyscallError("sched_getaffinity", err)
	}
	if allowed.Count() < 2 {
		return 0, fmt.Errorf("the benchmark needs at least 2 CPUs, got %d", allowed.Count())
	}
	core := 0
	for !allowed.IsSet(core) {
		core++
	}
	allowed.Clear(core)
	threads, err := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		threadID, _ := strconv.Atoi(thread.Name()) // the kernel lists only numbers
		err = errors.Join(err, unix.SchedSetaffinity(threadID, &allowed))
	}
	return Core(core), err
}

// Pin changes command so that it runs on the core alone, under its own process ID.
func (c Core) Pin(command *exec.Cmd) { PinToCores(command, c) }

// PinToCores changes command so that it runs on cores alone, under its own process ID.
func PinToCores(command *exec.Cmd, cores ...Core) {
	var numbers []string
	for _, core := range cores {
		numbers = append(numbers, strconv.Itoa(int(core)))
	}
	pinned := exec.Command("taskset", slices.Concat([]string{"--cpu-list", strings.Join(numbers, ","), command.Path}, command.Args[1:])...)
	command.Path, command.Args, command.Err = pinned.Path, pinned.Args, errors.Join(command.Err, pinned.Err)
	command.Env = append(command.Environ(), "GOMAXPROCS="+strconv.Itoa(len(cores)))
}
