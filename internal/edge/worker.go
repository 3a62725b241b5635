package edge

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bolero-sports/spillway/internal/edge/delivery"
	"github.com/bolero-sports/spillway/internal/edge/tunnels"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/transport/overload"
	"github.com/bolero-sports/spillway/internal/transport/udp"
)

const (
	receiveBatchSize = 64
	// maxDatagramsPerStep is several times the feedback on one step's bursts, and takes about as long as they do.
	// A flood of datagrams therefore leaves media half of the time, and the kernel drops its excess.
	maxDatagramsPerStep = 3 * receiveBatchSize
	// timeSlice is the work after which a worker lets the other goroutines run. Nothing preempts it, because the runtime is told of none of its system calls.
	timeSlice = 10 * time.Millisecond
)

// worker runs one engine on one socket of the edge's group.
type worker struct {
	socket     *udp.Socket
	port       *tunnels.Port
	engine     *delivery.Engine
	epoch      time.Time
	waitPolicy waitPolicy
	yielder    overload.Yielder
	// sliceTime is the part of timeSlice that the worker has used.
	sliceTime time.Duration
	// busyTime is the nanoseconds spent in steps since the supervisor last took them.
	busyTime atomic.Int64
	// completeStepCount is the number of those steps that left no due work.
	completeStepCount atomic.Int64

	hasRequests   atomic.Bool
	requestsMutex sync.Mutex
	requests      workerRequests
}

// workerRequests is what other goroutines ask of a worker. The frequent ones merge.
type workerRequests struct {
	changedChannels map[string]struct{}
	hasFetched      bool
	calls           []func(*delivery.Engine, time.Duration)
}

func newWorker(socket *udp.Socket, port *tunnels.Port, shared *delivery.Shared) *worker {
	return &worker{
		socket: socket, port: port, engine: delivery.NewEngine(shared, port), epoch: shared.Epoch,
		waitPolicy: waitPolicy{wakeInterval: shared.Pacer.WakeInterval},
		requests:   workerRequests{changedChannels: map[string]struct{}{}},
	}
}

// postRequest applies update to the requests of every worker, and wakes them.
func postRequest(workers []*worker, update func(*workerRequests)) {
	for _, w := range workers {
		w.requestsMutex.Lock()
		update(&w.requests)
		w.requestsMutex.Unlock()
		w.hasRequests.Store(true)
		w.socket.Interrupt()
	}
}

// postCall makes every worker pass its engine and the time to call.
func postCall(workers []*worker, call func(*delivery.Engine, time.Duration)) {
	postRequest(workers, func(requests *workerRequests) { requests.calls = append(requests.calls, call) })
}

// run serves the socket until ctx is cancelled, then tells the remaining viewers to go elsewhere.
func (w *worker) run(ctx context.Context) error {
	defer context.AfterFunc(ctx, w.socket.Interrupt)()
	receiver := w.socket.NewReceiver(receiveBatchSize, wire.MaxDatagramSize)
	var err error
	for err == nil && ctx.Err() == nil {
		err = w.runStep(receiver)
	}
	w.engine.EndAllSessions(time.Since(w.epoch), wire.RefusalUnavailable)
	w.port.Flush()
	return errors.Join(err, w.port.Close(), w.socket.Close())
}

// runStep handles the queued datagrams and a batch of bursts, then waits if nothing more is due.
func (w *worker) runStep(receiver *udp.Receiver) error {
	startTime := time.Since(w.epoch)
	datagramCount, err := w.receiveDatagrams(receiver)
	if err != nil {
		return err
	}
	now := time.Since(w.epoch)
	if w.hasRequests.Swap(false) {
		w.handleRequests(now)
	}
	w.engine.Advance(now)
	w.port.Flush()
	stepTime := time.Since(w.epoch) - startTime
	w.busyTime.Add(int64(stepTime))
	if w.engine.GetDeadline() > now {
		w.completeStepCount.Add(1)
	}
	if w.sliceTime += stepTime; w.sliceTime >= timeSlice {
		w.sliceTime = 0
		w.yielder.YieldProcessor()
	}
	if datagramCount >= maxDatagramsPerStep {
		return nil
	}
	return w.waitForWork(now, datagramCount > 1)
}

// waitForWork carries out the wait that the policy chooses.
func (w *worker) waitForWork(now time.Duration, areDatagramsFrequent bool) error {
	mode, endTime := w.waitPolicy.chooseWait(now, w.engine.GetDeadline(), w.engine.GetTickInterval(now), areDatagramsFrequent)
	switch mode {
	case waitSkipped:
	case waitParked:
		return w.socket.Sleep(w.epoch.Add(endTime))
	case waitForDatagram:
		if endTime == delivery.NoDeadline {
			return w.port.Wait(time.Time{})
		}
		return w.port.Wait(w.epoch.Add(endTime))
	}
	return nil
}

// receiveDatagrams passes the queued datagrams to the engine, and returns their number.
func (w *worker) receiveDatagrams(receiver *udp.Receiver) (int, error) {
	datagramCount := 0
	for {
		messages, err := receiver.Poll()
		batchCount := w.handleMessages(messages) + w.handleMessages(w.port.Poll(receiveBatchSize))
		if datagramCount += batchCount; batchCount < receiveBatchSize || datagramCount >= maxDatagramsPerStep {
			return datagramCount, err
		}
	}
}

// handleMessages returns the number of messages.
func (w *worker) handleMessages(messages []udp.Message) int {
	if len(messages) == 0 {
		return 0
	}
	var ids [receiveBatchSize]wire.SessionID
	for index := range messages {
		header, _ := wire.ParseHeader(messages[index].Data) // HandleDatagram counts a malformed one.
		ids[index] = header.Session
	}
	w.engine.PrefetchSessions(ids[:len(messages)])
	now := time.Since(w.epoch)
	for index := range messages {
		w.engine.HandleDatagram(now, messages[index].From, messages[index].Data)
	}
	return len(messages)
}

func (w *worker) handleRequests(now time.Duration) {
	w.requestsMutex.Lock()
	defer w.requestsMutex.Unlock()
	for _, call := range w.requests.calls {
		call(w.engine, now)
	}
	for channel := range w.requests.changedChannels {
		w.engine.HandleEntry(now, channel)
	}
	if w.requests.hasFetched {
		w.engine.HandleFetch(now)
	}
	clear(w.requests.changedChannels)
	w.requests = workerRequests{changedChannels: w.requests.changedChannels}
}
