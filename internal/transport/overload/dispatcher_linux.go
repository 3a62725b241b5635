package overload

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// roundDuration is how long a shard starts turns before all other goroutines get one. It is a few requests.
	roundDuration = 250 * time.Microsecond
	// A request that has waited for less than minRankedDelay is served without its Priority.
	minRankedDelay = 10 * time.Millisecond
	// maxIdleWorkerCount goroutines of a shard keep their grown stacks.
	maxIdleWorkerCount = 128
	eventBatchSize     = 128
)

// Dispatcher is Gate.Wait for sockets that have no goroutine between their requests. It gives a turn on a pooled goroutine to each socket
// with input. It has a shard for each processor, which starts one turn at a time while none blocks and no other processor is idle.
type Dispatcher struct{ shards []*shard }

// NewDispatcher returns a Dispatcher whose queues count in the Usage of gate.
func NewDispatcher(gate *Gate) (*Dispatcher, error) {
	d := &Dispatcher{}
	for range runtime.GOMAXPROCS(0) {
		file, err := openPoller()
		if err != nil {
			d.Close()
			return nil, err
		}
		s := &shard{gate: gate, file: file}
		s.poller, _ = s.file.SyscallConn() // It fails only for a nil file.
		d.shards = append(d.shards, s)
		go s.pollSockets()
	}
	return d, nil
}

// openPoller returns an epoll set for which the runtime's poller can wait.
func openPoller() (*os.File, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	_ = unix.SetNonblock(descriptor, true) // It fails only for an invalid descriptor.
	file := os.NewFile(uintptr(descriptor), "epoll")
	if err := file.SetReadDeadline(time.Time{}); err != nil {
		return nil, errors.Join(fmt.Errorf("add an epoll set to the runtime's poller: %w", err), file.Close())
	}
	return file, nil
}

// Close ends the goroutines, each after its turn.
func (d *Dispatcher) Close() {
	for _, s := range d.shards {
		_ = s.file.Close() // It fails only in a second call.
		s.mutex.Lock()
		for _, wake := range s.idleWorkers {
			close(wake)
		}
		s.isClosed, s.idleWorkers = true, nil
		s.mutex.Unlock()
	}
}

// Client is the owner of a Watch.
type Client interface {
	// ServeTurn may block. Its calls are never concurrent.
	ServeTurn() TurnResult
	// NoteEvent is called when HasEvent becomes true during a turn. It must not block, or call the Watch.
	NoteEvent()
}

// TurnResult says what follows a turn.
type TurnResult uint8

const (
	// TurnIdle gives the next turn once HasEvent is true.
	TurnIdle TurnResult = iota
	// TurnReady gives it behind those that wait now.
	TurnReady
	// TurnDeferred follows a false result of Watch.Admit.
	TurnDeferred
	// TurnLast follows Watch.Remove.
	TurnLast
)

// Watch is a socket of a Dispatcher.
type Watch struct {
	client Client
	shard  *shard
	index  int32
	// events is the union of the epoll events since TakeEvent.
	events atomic.Uint32
	// The shard's mutex guards these. isScheduled covers the time in the queue, and the turn.
	isScheduled, isInTurn bool
	turn                  turnState
}

// AddWatch initializes watch, and gives client a first turn. Only new input causes a later one, so the client must read all that it is told of.
func (d *Dispatcher) AddWatch(watch *Watch, socket syscall.RawConn, client Client) error {
	var addErr error
	err := socket.Control(func(descriptor uintptr) {
		s := d.shards[int(descriptor)%len(d.shards)]
		s.mutex.Lock()
		defer s.mutex.Unlock()
		watch.client, watch.shard, watch.index = client, s, int32(int(descriptor)/len(d.shards))
		event := &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET, Fd: watch.index}
		if addErr = s.controlPoller(unix.EPOLL_CTL_ADD, descriptor, event); addErr == nil {
			s.watches = append(s.watches, make([]*Watch, max(int(watch.index)+1-len(s.watches), 0))...)
			s.watches[watch.index] = watch
			s.addEvent(watch, unix.EPOLLIN, time.Since(processStartTime))
			s.wakeWorker()
		}
	})
	return cmp.Or(err, addErr)
}

// Remove is called in the last turn. If socket has been closed while another descriptor keeps it open, its events give needless turns to a later Watch.
func (w *Watch) Remove(socket syscall.RawConn) {
	s := w.shard
	_ = socket.Control(func(descriptor uintptr) { _ = s.controlPoller(unix.EPOLL_CTL_DEL, descriptor, nil) })
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.watches[w.index] == w {
		s.watches[w.index] = nil
	}
}

// Wake has the effect of input. It may be called at any time after AddWatch.
func (w *Watch) Wake() {
	w.shard.mutex.Lock()
	defer w.shard.mutex.Unlock()
	w.shard.addEvent(w, unix.EPOLLIN, time.Since(processStartTime))
	w.shard.wakeWorker()
}

// HasEvent reports whether input may have arrived since TakeEvent.
func (w *Watch) HasEvent() bool { return w.events.Load() != 0 }

// TakeEvent precedes a read. With mayHaveEnded, a read that returns all data may be followed by the end of the stream, without a further event.
func (w *Watch) TakeEvent() (hasEvent, mayHaveEnded bool) {
	events := w.events.Swap(0)
	return events != 0, events&^unix.EPOLLIN != 0
}

// Admit is called in a turn that has a whole request, and reports whether to serve it now. It calls getPriority only behind a queue, and once for a request.
func (w *Watch) Admit(getPriority func() Priority) bool {
	s, turn := w.shard, &w.turn
	delay := turn.startTime - turn.arrivalTime
	if !turn.isRanked && (turn.isEarly || delay >= minRankedDelay) {
		priority := getPriority()
		s.mutex.Lock()
		isOvertaken := s.queue.rankTurn(w, priority)
		if s.mutex.Unlock(); isOvertaken {
			return false
		}
	}
	s.gate.recordDelay(delay, turn.slack)
	return true
}

type shard struct {
	gate    *Gate
	file    *os.File
	poller  syscall.RawConn
	yielder Yielder

	mutex sync.Mutex
	// watches is indexed by Watch.index.
	watches []*Watch
	queue   turnQueue
	// idleWorkers is a stack, so that the goroutine whose memory is in the processor's cache runs next.
	idleWorkers []chan struct{}
	// hasSpare is set while a worker has been woken and has yet to run. It takes over if the current turn blocks, or another processor is idle.
	hasSpare bool
	// roundEndTime is 0 before a round's first turn. isYielding is set between two rounds, and hasBacklog from then until the queue is empty.
	roundEndTime                     time.Duration
	isYielding, hasBacklog, isClosed bool
}

func (s *shard) controlPoller(operation int, socket uintptr, event *unix.EpollEvent) error {
	var controlErr error
	err := s.poller.Control(func(poller uintptr) { controlErr = unix.EpollCtl(int(poller), operation, int(socket), event) })
	return cmp.Or(err, os.NewSyscallError("epoll_ctl", controlErr))
}

// pollSockets stays in one call of Read, because each call would begin with a system call that finds nothing.
func (s *shard) pollSockets() {
	events := make([]unix.EpollEvent, eventBatchSize)
	_ = s.poller.Read(func(poller uintptr) (isDone bool) { // Only Close ends it.
		for {
			count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, poller, uintptr(unsafe.Pointer(&events[0])), eventBatchSize, 0, 0, 0)
			if errno != 0 {
				count = 0
			}
			if s.addEvents(events[:count]); count < eventBatchSize && errno != unix.EINTR {
				return false
			}
		}
	})
}

func (s *shard) addEvents(events []unix.EpollEvent) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Since(processStartTime)
	for _, event := range events {
		if watch := s.watches[event.Fd]; watch != nil {
			s.addEvent(watch, event.Events, now)
		}
	}
	s.wakeWorker()
}

// addEvent requires s.mutex.
func (s *shard) addEvent(watch *Watch, events uint32, now time.Duration) {
	hadEvent := watch.events.Or(events) != 0
	if !watch.isScheduled {
		if watch.isScheduled = true; s.queue.isEmpty() {
			s.roundEndTime = 0
		}
		s.queue.addArrival(watch, now)
	} else if watch.isInTurn && !hadEvent {
		watch.client.NoteEvent()
	}
}

// wakeWorker requires s.mutex.
func (s *shard) wakeWorker() {
	if s.hasSpare || s.isYielding || s.queue.isEmpty() {
		return
	}
	s.hasSpare = true
	if lastIndex := len(s.idleWorkers) - 1; lastIndex >= 0 {
		s.idleWorkers[lastIndex] <- struct{}{}
		s.idleWorkers = s.idleWorkers[:lastIndex]
	} else {
		go s.runWorker()
	}
}

func (s *shard) runWorker() {
	wake := make(chan struct{}, 1)
	for isWoken := true; isWoken; _, isWoken = <-wake {
		s.mutex.Lock()
		s.hasSpare = false
		for watch := s.beginTurn(); watch != nil; watch = s.beginTurn() {
			s.mutex.Unlock()
			result := watch.client.ServeTurn()
			s.mutex.Lock()
			s.endTurn(watch, result)
		}
		if s.isClosed || len(s.idleWorkers) == maxIdleWorkerCount {
			close(wake)
		} else {
			s.idleWorkers = append(s.idleWorkers, wake)
		}
		s.mutex.Unlock()
	}
}

// beginTurn returns nil if the calling worker is not needed. It requires s.mutex, which it releases between two rounds.
func (s *shard) beginTurn() *Watch {
	if s.isYielding || s.queue.isEmpty() {
		return nil
	}
	now := time.Since(processStartTime)
	if s.roundEndTime != 0 && now > s.roundEndTime {
		s.setBacklog(true)
		s.isYielding = true
		s.mutex.Unlock()
		s.yielder.YieldProcessor()
		s.mutex.Lock()
		s.isYielding, s.roundEndTime, now = false, 0, time.Since(processStartTime)
	}
	s.roundEndTime = cmp.Or(s.roundEndTime, now+roundDuration)
	watch := s.queue.takeNext()
	watch.isInTurn, watch.turn.startTime = true, now
	s.setBacklog(s.hasBacklog && !s.queue.isEmpty())
	s.wakeWorker()
	return watch
}

// endTurn requires s.mutex.
func (s *shard) endTurn(watch *Watch, result TurnResult) {
	switch watch.isInTurn = false; {
	case result == TurnLast:
	case result == TurnDeferred:
		s.queue.addRanked(watch)
	case result == TurnReady || watch.HasEvent():
		s.queue.addArrival(watch, time.Since(processStartTime))
	default:
		watch.isScheduled = false
	}
}

// setBacklog requires s.mutex.
func (s *shard) setBacklog(hasBacklog bool) {
	if hasBacklog && !s.hasBacklog {
		s.gate.waitingCount.Add(1)
	} else if !hasBacklog && s.hasBacklog {
		s.gate.endWait()
	}
	s.hasBacklog = hasBacklog
}
