package edge

import (
	"runtime"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/edge/admission"
)

// From contendedCoreFraction of a core for other goroutines, workers keep their processors, because a parked one
// would queue behind those goroutines. Below it, parking costs less. See journal/message-cost.md.
const contendedCoreFraction = 0.25

// processorsMutex orders the changes of GOMAXPROCS by the edges of one process.
var processorsMutex sync.Mutex

// reserveProcessors adds one scheduler processor for each worker, which may keep it while it sleeps for a tick.
// That leaves HLS and fetches the processors that they had. A process that is limited to one thread stays so.
func reserveProcessors(workers []*worker) (release func()) {
	if runtime.GOMAXPROCS(0) == 1 {
		return func() {}
	}
	addProcessors(len(workers))
	return func() { addProcessors(-len(workers)) }
}

func addProcessors(count int) {
	processorsMutex.Lock()
	defer processorsMutex.Unlock()
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + count)
}

// processorMeter measures how busy the edge's scarcest processor is. That is a worker, whose steps also
// include the time that other processes take from it, or else the cores of the whole process, which serve HLS too.
type processorMeter struct {
	// coreCount is GOMAXPROCS before reserveProcessors, and so follows the affinity and the container's limit.
	coreCount   int
	processTime time.Duration
	sentBytes   uint64
}

func newProcessorMeter() processorMeter {
	return processorMeter{coreCount: runtime.GOMAXPROCS(0), processTime: getProcessTime()}
}

// takeSample returns the sample of the interval since the previous call. sentBytes is cumulative.
func (m *processorMeter) takeSample(interval time.Duration, workers []*worker, sentBytes uint64) admission.ProcessorSample {
	processTime := getProcessTime()
	sample := admission.ProcessorSample{Interval: interval, ProcessTime: processTime - m.processTime, SentBytes: float64(sentBytes - m.sentBytes)}
	otherTime := sample.ProcessTime
	for _, w := range workers {
		busyTime, completeStepCount := min(time.Duration(w.busyTime.Swap(0)), interval), w.completeStepCount.Swap(0)
		sample.WorkerTime, otherTime = max(sample.WorkerTime, busyTime), otherTime-busyTime
		sample.HasBacklog = sample.HasBacklog || completeStepCount == 0 && busyTime > 0
	}
	for _, w := range workers {
		w.shouldKeepProcessor.Store(m.coreCount > 1 && otherTime.Seconds() >= contendedCoreFraction*interval.Seconds())
	}
	m.processTime, m.sentBytes = processTime, sentBytes
	return sample
}

func getProcessTime() time.Duration {
	var reading unix.Timespec
	// unix.ClockGettime would wake the runtime's monitor thread. The call fails only for an unknown clock.
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_PROCESS_CPUTIME_ID, uintptr(unsafe.Pointer(&reading)), 0)
	return time.Duration(reading.Nano())
}
