package supervisor

import (
	"os"
	"os/exec"
	"reflect"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bolero-sports/spillway/internal/operations/takeover"
	"github.com/bolero-sports/spillway/internal/system/connkeeper"
	"github.com/bolero-sports/spillway/internal/system/supervision"
)

const (
	// maxListenerCount is one for IPv4 and one for IPv6.
	maxListenerCount = 2
	// maxQueueDuration is how long viewers wait for the next process. A refusal lets them fail over before their buffers drain.
	maxQueueDuration = 3 * time.Second
)

// nodeLink is what the supervisor keeps for a node that serves viewers, across its processes.
type nodeLink struct {
	receiver sync.WaitGroup
	// agent is nil in a region without service addresses.
	agent atomic.Pointer[takeover.Agent]
	// connections is used only by an edge.
	connections connkeeper.Keeper

	mutex sync.Mutex
	// listeners queue the viewers' connections while no process runs.
	listeners []*os.File
	// queueTimer is set from a process's exit until another has sent a listener.
	queueTimer *time.Timer
	current    processState
	// heartbeatTime is that of the last heartbeat or recordProgress of a process that has been ready.
	heartbeatTime time.Time
}

// processState is what the running process has sent.
type processState struct {
	supervision.Heartbeat
	channel        *supervision.Channel
	heartbeatCount int
	hasBeenReady   bool
	// isClosing is set once the process has returned a connection.
	isClosing bool
}

// attachProcess gives command the channel and the listeners. The caller closes childFiles after the start, and calls detachProcess after the exit.
func (l *nodeLink) attachProcess(command *exec.Cmd) (childFiles []*os.File, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	channel, childFiles, err := supervision.AttachChannel(command, l.listeners)
	if err != nil {
		return nil, err
	}
	l.current = processState{channel: channel}
	l.receiver.Go(func() { l.receiveHeartbeats(channel) })
	return childFiles, nil
}

func (l *nodeLink) receiveHeartbeats(channel *supervision.Channel) {
	var sentNotice supervision.Notice
	var trafficTime time.Time
	for {
		var heartbeat supervision.Heartbeat
		listener, err := channel.ReceiveMessage(&heartbeat)
		if err != nil {
			return
		}
		if l.handleTakeoverRequest(&heartbeat, listener) {
			continue
		}
		l.recordHeartbeat(heartbeat, listener)
		if agent := l.agent.Load(); agent != nil {
			agent.RecordViewers(heartbeat.UsedAddresses)
			notice := supervision.Notice{Addresses: agent.GetStatus(), Replicas: agent.ListReplicas()}
			if !reflect.DeepEqual(notice, sentNotice) && channel.SendMessage(notice, nil) == nil {
				sentNotice = notice
			}
			if time.Since(trafficTime) >= supervision.TrafficInterval {
				trafficTime = time.Now()
				_ = channel.SendMessage(supervision.Notice{SentLength: agent.TakeSentLength()}, nil) // A process that hangs sends nothing either.
			}
		}
	}
}

func (l *nodeLink) recordHeartbeat(heartbeat supervision.Heartbeat, listener *os.File) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if listener != nil && l.queueTimer != nil {
		l.releaseListeners()
	}
	switch {
	case listener == nil:
		l.current.Heartbeat = heartbeat
	case len(l.listeners) < maxListenerCount:
		l.listeners = append(l.listeners, listener)
	default:
		listener.Close()
	}
	l.current.heartbeatCount++
	if l.current.hasBeenReady || heartbeat.IsReady {
		l.current.hasBeenReady, l.heartbeatTime = true, time.Now()
	}
}

// recordProgress excuses the late heartbeats of a process that works.
func (l *nodeLink) recordProgress() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.current.hasBeenReady {
		l.heartbeatTime = time.Now()
	}
}

func (l *nodeLink) getProcessState() processState {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.current
}

// detachProcess closes the listeners of a process that never became ready. In a crash loop, a refusal serves a player better than a wait.
func (l *nodeLink) detachProcess() {
	l.getProcessState().channel.Close()
	l.receiver.Wait()
	if !l.getProcessState().hasBeenReady {
		l.closeListeners()
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.current = processState{}
	var timer *time.Timer
	timer = time.AfterFunc(maxQueueDuration, func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if l.queueTimer == timer {
			// A process that hangs in its start has inherited the listeners, so closing them would not suffice.
			for _, listener := range l.listeners {
				_ = supervision.SetListening(listener, false) // It fails if that process has done so.
			}
			l.releaseListeners()
			l.connections.CloseConnections()
		}
	})
	l.queueTimer = timer
}

// closeListeners closes the viewers' connections too. No process may be running.
func (l *nodeLink) closeListeners() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.releaseListeners()
	l.connections.Close()
}

// releaseListeners requires l.mutex.
func (l *nodeLink) releaseListeners() {
	for _, listener := range l.listeners {
		listener.Close()
	}
	l.listeners, l.queueTimer = nil, nil
}
