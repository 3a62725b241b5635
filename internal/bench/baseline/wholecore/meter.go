package wholecore

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/bench/usage"
	"github.com/bolero-sports/spillway/internal/system/process"
)

const (
	// maxIterationTime is several readings of the clock, and less than any interrupt takes.
	maxIterationTime = 500 * time.Nanosecond
	// counterDescriptor is that of the first of exec.Cmd.ExtraFiles.
	counterDescriptor = 3
	counterLength     = 8
)

// coreMeter measures a core's busy time as what a loop of the lowest priority does not get. A process's CPU time
// lacks the timers and acknowledgements that the kernel handles while the process sleeps, and /proc/stat only samples them.
type coreMeter struct {
	core   int
	loop   *process.Process
	memory []byte
}

// coreSample is a reading of a coreMeter. stolenTime is what a hypervisor has taken, and loopTime the loop's CPU time, with the interrupts in it.
type coreSample struct {
	time                           time.Time
	idleTime, stolenTime, loopTime time.Duration
}

// computeBusyFraction covers the time from start to s in which the core existed.
func (s coreSample) computeBusyFraction(start coreSample) float64 {
	return 1 - (s.idleTime-start.idleTime).Seconds()/s.getAvailableSeconds(start)
}

func (s coreSample) getAvailableSeconds(start coreSample) float64 {
	return (s.time.Sub(start.time) - (s.stolenTime - start.stolenTime)).Seconds()
}

// startCoreMeter runs the loop in a process of its own, where its starvation delays no garbage collection.
func startCoreMeter(core int, arguments []string) (meter *coreMeter, err error) {
	descriptor, err := unix.MemfdCreate("idle-time", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	file := os.NewFile(uintptr(descriptor), "idle-time")
	defer file.Close()
	if err := file.Truncate(counterLength); err != nil {
		return nil, err
	}
	meter = &coreMeter{core: core}
	if meter.memory, err = mapCounter(descriptor); err != nil {
		return nil, err
	}
	command := exec.Command("/proc/self/exe", append(arguments, fmt.Sprint(core))...)
	command.ExtraFiles, command.Stderr = []*os.File{file}, os.Stderr
	command.Env = append(os.Environ(), "GODEBUG=asyncpreemptoff=1", "GOGC=off")
	if meter.loop, err = process.Start(command); err != nil {
		return nil, errors.Join(err, unix.Munmap(meter.memory))
	}
	return meter, nil
}

func mapCounter(descriptor int) ([]byte, error) {
	memory, err := unix.Mmap(descriptor, 0, counterLength, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	return memory, os.NewSyscallError("mmap", err)
}

func getCounter(memory []byte) *atomic.Int64 { return (*atomic.Int64)(unsafe.Pointer(&memory[0])) }

func (m *coreMeter) takeSample() (coreSample, error) {
	select {
	case <-m.loop.Done():
		return coreSample{}, errors.Join(errors.New("the idle loop has ended"), m.loop.Wait())
	default:
	}
	sample := coreSample{time: time.Now(), idleTime: time.Duration(getCounter(m.memory).Load())}
	loopTime, loopErr := usage.GetCPUTime(m.loop.GetID())
	files, err := procfs.NewDefaultFS()
	if sample.loopTime, err = loopTime, errors.Join(err, loopErr); err != nil {
		return sample, err
	}
	statistics, err := files.Stat()
	sample.stolenTime = time.Duration(statistics.CPU[int64(m.core)].Steal * float64(time.Second))
	return sample, err
}

func (m *coreMeter) close() {
	m.loop.Kill()
	_ = unix.Munmap(m.memory) // It fails only for a slice that is no mapping.
}

// RunIdleLoop is the process of a coreMeter. It adds its uninterrupted time on core to the inherited counter, and returns only an error.
func RunIdleLoop(core int) error {
	memory, err := mapCounter(counterDescriptor)
	if err != nil {
		return err
	}
	runtime.LockOSThread()
	var affinity unix.CPUSet
	affinity.Set(core)
	if err := errors.Join(unix.SchedSetaffinity(0, &affinity), unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_IDLE}, 0)); err != nil {
		return fmt.Errorf("take the idle time of core %d: %w", core, err)
	}
	counter, startTime := getCounter(memory), time.Now()
	for previous := time.Duration(0); ; {
		now := time.Since(startTime)
		if now-previous < maxIterationTime {
			counter.Add(int64(now - previous))
		}
		previous = now
	}
}
