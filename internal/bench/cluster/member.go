package cluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/bench/impair"
	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/bench/usage"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/system/lan"
	"github.com/bolero-sports/spillway/internal/system/process"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
)

const logTailLineCount = 40

var errNotRunning = errors.New("the process is not running")

// member is a local node, across all its restarts.
type member struct {
	scenario.Node
	cluster *Cluster
	index   int
	// machine is nil, and machineAddress invalid, for a node in the launcher's network namespace.
	machine        *lan.Machine
	machineAddress netip.Addr

	mutex sync.Mutex
	// child is the newest process, and isRunning is cleared before the launcher kills it.
	child     *process.Process
	isRunning bool
	control   io.WriteCloser
	// nodeProcess is the child of child, if that is a supervisor and it has been found.
	nodeProcess *os.Process
	// cancelRestart ends the latest graceful restart. It is nil before the first.
	cancelRestart context.CancelCauseFunc
	// pauseCount counts the overlapping reasons for which the process is stopped.
	pauseCount int
	// cpuTime is that of child when last read, and earlierCPUTime that of its predecessors.
	cpuTime, earlierCPUTime time.Duration
	// counters is the last reading of child, and earlierCounters the sum for its predecessors.
	counters, earlierCounters Counters
}

func (m *member) startProcess() error {
	arguments := []string{string(m.Role), "--name", m.Name}
	if m.Role == scenario.RolePublisher {
		arguments = m.listLiveArguments()
	} else if m.isSupervised() {
		arguments = []string{"cluster", m.Name}
	}
	child, err := m.launchCommand(arguments)
	if err != nil {
		return err
	}
	go func() {
		err := child.Wait()
		m.mutex.Lock()
		isCrash := m.child == child && m.isRunning
		m.isRunning = m.isRunning && !isCrash
		m.mutex.Unlock()
		if isCrash {
			m.cluster.recordCrash(m.describeFailure("exited unexpectedly", err))
		}
	}()
	return nil
}

func (m *member) launchCommand(arguments []string) (*process.Process, error) {
	c := m.cluster
	log, err := os.OpenFile(c.getLogPath(m.index), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	command := exec.Command(c.options.Executable, append(arguments, "--config", c.getRegionConfigPath(m.Region), "--"+impair.FlagName)...)
	threadCount, timerSlack := m.chooseScheduling()
	command.Env = slices.Concat(os.Environ(), []string{"GOMAXPROCS=" + strconv.Itoa(threadCount)}, c.options.Environment)
	command.Stdout, command.Stderr = log, log
	if m.Role == scenario.RolePublisher {
		command.Stdout = &eventWriter{handleEvent: c.options.HandlePublisherEvent}
	}
	if c.options.PrepareCommand != nil {
		c.options.PrepareCommand(m.Node, command)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.control, err = command.StdinPipe(); err != nil {
		return nil, err
	}
	child, err := process.StartFromThread(command, func() error {
		// The kernel may delay the child's timers by timerSlack, to merge wake-ups. 0 is the default.
		if err := unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0); err != nil || m.machine == nil {
			return err
		}
		return m.machine.MoveThread()
	})
	if err != nil {
		return nil, err
	}
	if !m.isSupervised() {
		m.lowerPriority(child.GetID())
	}
	m.child, m.isRunning, m.pauseCount, m.nodeProcess = child, true, 0, nil
	m.earlierCPUTime, m.cpuTime = m.earlierCPUTime+m.cpuTime, 0
	m.earlierCounters, m.counters = m.earlierCounters.Add(m.counters), Counters{}
	m.sendConditionsLocked()
	return child, nil
}

func (m *member) startAndWait(ctx context.Context) error {
	if err := m.startProcess(); err != nil {
		return err
	}
	return m.waitUntilReady(ctx)
}

func (m *member) waitUntilReady(ctx context.Context) error {
	for {
		_, err := m.cluster.Fetch(ctx, m.index, node.ReadinessPath)
		if err == nil {
			m.lowerPriority(m.cluster.GetProcessID(m.index))
			return nil
		}
		select {
		case <-time.After(readinessPollInterval):
		case <-m.cluster.crashed:
			return m.cluster.ListCrashes()[0]
		case <-ctx.Done():
			if errors.Is(ctx.Err(), context.Canceled) {
				return ctx.Err()
			}
			return m.describeFailure("did not become ready", err)
		}
	}
}

// Fetch returns the body of a GET request to a node, with the administrator's credential.
func (c *Cluster) Fetch(ctx context.Context, node int, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+c.Addresses[node].String()+path, nil)
	if err != nil {
		return nil, err
	}
	// An idle connection would count in the node's footprint.
	request.Close = true
	body, err := httpcall.FetchBody(c.AdminClient, request, math.MaxInt64)
	if err != nil {
		return nil, fmt.Errorf("GET %s of %s: %w", path, c.scenario.Nodes[node].Name, err)
	}
	return body, nil
}

// describeFailure returns an error that ends with the process's panic, or else the end of its log.
func (m *member) describeFailure(problem string, cause error) error {
	log, _ := os.ReadFile(m.cluster.getLogPath(m.index))
	lines := bytes.SplitAfter(bytes.TrimSpace(log), []byte("\n"))
	first := slices.IndexFunc(lines, func(line []byte) bool {
		return bytes.HasPrefix(line, []byte("panic: ")) || bytes.HasPrefix(line, []byte("fatal error: "))
	})
	if first < 0 {
		first = max(0, len(lines)-logTailLineCount)
	}
	excerpt := bytes.Join(lines[first:min(len(lines), first+logTailLineCount)], nil)
	if cause == nil {
		cause = errors.New("exit status 0")
	}
	return fmt.Errorf("%s %s: %w\n%s", m.Name, problem, cause, excerpt)
}

// killProcess sends SIGKILL without waiting, so that many processes die at the same instant.
func (m *member) killProcess() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.updateCPUTimeLocked()
	if m.cancelRestart != nil {
		m.cancelRestart(errKilled)
	}
	// A child that drains for a graceful restart no longer counts as running, but must die too.
	if m.child != nil {
		_ = m.child.Signal(syscall.SIGKILL) // A parent may always signal its child.
	}
	m.isRunning = false
}

func (m *member) waitForExit() {
	m.mutex.Lock()
	child := m.child
	m.mutex.Unlock()
	if child != nil {
		<-child.Done()
	}
}

func (m *member) pauseProcess() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.pauseCount++
	m.signalLocked(syscall.SIGSTOP)
}

func (m *member) resumeProcess() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.pauseCount = max(0, m.pauseCount-1); m.pauseCount == 0 {
		m.signalLocked(syscall.SIGCONT)
		m.sendConditionsLocked()
	}
}

func (m *member) signalLocked(signal syscall.Signal) {
	if !m.isRunning {
		return
	}
	if len(m.listProcessIDsLocked()) > 1 {
		_ = m.nodeProcess.Signal(signal) // It fails only after a crash, which the supervisor's exit reports.
	}
	_ = m.child.Signal(signal) // A parent may always signal its child.
}

func (m *member) updateCPUTimeLocked() {
	if !m.isRunning {
		return
	}
	var total time.Duration
	for _, processID := range m.listProcessIDsLocked() {
		cpuTime, err := usage.GetCPUTime(processID)
		if err != nil {
			return // After a crash, the last reading stands.
		}
		total += cpuTime
	}
	m.cpuTime = total
}

// GetProcessID returns the process ID of a local node, or 0 if it is not running.
func (c *Cluster) GetProcessID(node int) int {
	m := c.members[node]
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.isRunning {
		return 0
	}
	processIDs := m.listProcessIDsLocked()
	return processIDs[len(processIDs)-1]
}
