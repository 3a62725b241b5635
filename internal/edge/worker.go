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
	// A flood of datagrams therefore leaves media half of the time, and the kernel drops its excess. Attach requests have their own queue and quota.
	maxDatagramsPerStep = 3 * receiveBatchSize
	// timeSlice is the work after which a worker lets the other goroutines run. Nothing preempts it, because the runtime is told of none of its system calls.
	timeSlice = 10 * time.Millisecond
)

// worker runs one engine on one socket of the edge's group.
type worker struct {
	socket  *udp.Socket
	port    *tunnels.Port
	engine  *delivery.Engine
	shared  *delivery.Shared
	yielder overload.Yielder
	// requestGate is that of the HLS viewers.
	requestGate *overload.Gate
	// sliceTime is the part of timeSlice that the worker has used.
	sliceTime time.Duration
	// busyTime is the nanoseconds spent in steps since the supervisor last took them.
	busyTime atomic.Int64
	// completeStepCount is the number of those steps that left no due work.
	completeStepCount atomic.Int64

	hasCalls   atomic.Bool
	callsMutex sync.Mutex
	// calls is what other goroutines have asked of the engine since the last step.
	calls []func(*delivery.Engine, time.Duration)
}

func newWorker(socket *udp.Socket, port *tunnels.Port, shared *delivery.Shared, requestGate *overload.Gate) *worker {
	return &worker{socket: socket, port: port, engine: delivery.NewEngine(shared, port), shared: shared, requestGate: requestGate}
}

// postCall makes every worker pass its engine and the time to call.
func postCall(workers []*worker, call func(*delivery.Engine, time.Duration)) {
	for _, w := range workers {
		w.callsMutex.Lock()
		w.calls = append(w.calls, call)
		w.callsMutex.Unlock()
		w.hasCalls.Store(true)
		w.socket.Interrupt()
	}
}

// run serves the socket until ctx is cancelled, then tells the remaining viewers to go elsewhere.
func (w *worker) run(ctx context.Context) error {
	defer context.AfterFunc(ctx, w.socket.Interrupt)()
	receiver := w.socket.NewReceiver(receiveBatchSize, wire.MaxDatagramSize)
	attachReceiver := w.socket.NewSecondaryReceiver(delivery.MaxAttachQuota, wire.MaxDatagramSize)
	var err error
	for err == nil && ctx.Err() == nil {
		err = w.runStep(receiver, attachReceiver)
	}
	w.engine.EndAllSessions(time.Since(w.shared.Epoch), wire.RefusalUnavailable)
	w.port.Flush()
	return errors.Join(err, w.port.Close(), w.socket.Close())
}

// runStep handles the queued datagrams and a batch of bursts, then waits if nothing more is due.
func (w *worker) runStep(receiver, attachReceiver *udp.Receiver) error {
	startTime := time.Since(w.shared.Epoch)
	datagramCount, err := w.receiveDatagrams(receiver)
	if err != nil {
		return err
	}
	attachQuota := w.engine.GetAttachQuota(time.Since(w.shared.Epoch), datagramCount >= maxDatagramsPerStep)
	requests, err := attachReceiver.PollAtMost(attachQuota)
	if err != nil {
		return err
	}
	datagramCount += w.handleMessages(requests)
	now := time.Since(w.shared.Epoch)
	if w.hasCalls.Swap(false) {
		w.runCalls(now)
	}
	w.engine.Advance(now)
	w.port.Flush()
	stepTime := time.Since(w.shared.Epoch) - startTime
	w.busyTime.Add(int64(stepTime))
	deadline := w.engine.GetDeadline()
	if deadline > now {
		w.completeStepCount.Add(1)
	}
	w.shareProcessor(stepTime)
	if deadline <= now || datagramCount >= maxDatagramsPerStep || len(requests) == attachQuota {
		return nil
	}
	switch tickTime, hasTick := findNextTick(now, deadline, w.engine.GetTickInterval(now), w.shared.Pacer.WakeInterval, datagramCount > 1); {
	case hasTick:
		return w.socket.Sleep(w.shared.Epoch.Add(tickTime))
	case deadline == delivery.NoDeadline:
		return w.port.Wait(time.Time{})
	default:
		return w.port.Wait(w.shared.Epoch.Add(deadline))
	}
}

// shareProcessor follows a step. On a saturated edge, queued HLS requests get as much time, because the gate passes only a few per yield.
func (w *worker) shareProcessor(stepTime time.Duration) {
	w.sliceTime += stepTime
	for startTime := time.Now(); w.sliceTime >= timeSlice || w.shared.IsBehind.Load() && w.requestGate.HasQueue() && time.Since(startTime) < stepTime; w.sliceTime = 0 {
		w.yielder.YieldProcessor()
	}
}

// findNextTick returns until when deadlines and datagrams collect, so that one wake-up serves many.
// A wakeInterval other than 0 replaces tickInterval while the worker has sessions.
// It returns false while they are rare enough for each to get its own. See journal/edge-send-path.md.
func findNextTick(now, deadline, tickInterval, wakeInterval time.Duration, areDatagramsFrequent bool) (time.Duration, bool) {
	if wakeInterval > 0 && deadline != delivery.NoDeadline {
		return now.Truncate(wakeInterval) + wakeInterval, true
	}
	return now + tickInterval, areDatagramsFrequent || deadline <= now+2*tickInterval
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
	var ids [max(receiveBatchSize, delivery.MaxAttachQuota)]wire.SessionID
	for index := range messages {
		header, _ := wire.ParseHeader(messages[index].Data) // HandleDatagram counts a malformed one.
		ids[index] = header.Session
	}
	w.engine.PrefetchSessions(ids[:len(messages)])
	now := time.Since(w.shared.Epoch)
	for index := range messages {
		w.engine.HandleDatagram(now, messages[index].From, messages[index].Data)
	}
	return len(messages)
}

func (w *worker) runCalls(now time.Duration) {
	w.callsMutex.Lock()
	defer w.callsMutex.Unlock()
	for _, call := range w.calls {
		call(w.engine, now)
	}
	w.calls = nil
}
