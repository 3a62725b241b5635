package supervisor

import (
	"context"
	"errors"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/system/process"
	"github.com/bolero-sports/spillway/internal/system/timerfd"
)

var errHung = errors.New("the process sent no heartbeat within --hang-timeout, and was killed")

// runProcess returns when the process has exited.
func (s *Supervisor) runProcess(ctx context.Context, child *child) error {
	select {
	case <-child.reloadRequests: // The new process reads the current files.
	default:
	}
	command := s.NewCommand(child.node)
	var inherited []*os.File
	if child.node.ViewerAddress != "" {
		err := s.prepareAgent(child)
		if err == nil {
			inherited, err = child.link.attachProcess(command)
		}
		if err != nil {
			child.link.closeListeners()
			return err
		}
		defer child.link.detachProcess()
	}
	if child.node.Role == pki.RoleEdge {
		if files, err := child.link.connections.AttachProcess(command); err != nil {
			s.Logger.Error("the edge's connections will end with its process", "node", child.node.Name, "error", err)
		} else {
			inherited = append(inherited, files...)
			defer child.link.connections.DetachProcess()
		}
	}
	running, handlerInstalled, err := process.StartReloadable(command)
	for _, file := range inherited {
		file.Close()
	}
	if err != nil {
		return err
	}
	s.Logger.Info("started node", "node", child.node.Name, "pid", running.GetID())
	return s.watchProcess(ctx, child, running, handlerInstalled)
}

func (s *Supervisor) watchProcess(ctx context.Context, child *child, running *process.Process, handlerInstalled <-chan struct{}) error {
	checkAlarm, err := timerfd.NewAlarm(time.Time{})
	if err != nil {
		running.Kill()
		return err
	}
	defer checkAlarm.Close()
	if child.node.ViewerAddress != "" {
		_ = checkAlarm.SetDeadline(time.Now()) // It fails only after Close.
	}
	var reloadRequests chan struct{}
	logReadiness := sync.OnceFunc(func() { s.Logger.Info("node is ready", "node", child.node.Name) })
	hangDetector := watchdog{timeout: s.HangTimeout, allowsStop: !s.ReplacesStoppedNodes && !child.processEntry.HasServiceAddress()}
	var progress progressDetector
	for {
		select {
		case <-handlerInstalled:
			handlerInstalled, reloadRequests = nil, child.reloadRequests
		case <-running.Done():
			return running.Wait()
		case <-ctx.Done():
			return running.Stop(s.StopTimeout)
		case <-reloadRequests:
			if err := running.Signal(syscall.SIGHUP); err != nil {
				s.Logger.Error("cannot send SIGHUP", "node", child.node.Name, "error", err)
			}
		case <-checkAlarm.Expirations:
			_ = checkAlarm.SetDeadline(time.Now().Add(checkInterval))
			state := child.link.getProcessState()
			if state.hasBeenReady {
				logReadiness()
			}
			s.followReloads(child, &state.Heartbeat)
			if progress.checkProcess(state.heartbeatCount, func() time.Duration { return readProcessorTime(running.GetID()) }) {
				child.link.recordProgress()
			}
			if hangDetector.checkProcess(state.heartbeatCount, func() string { return readThreadStates(running.GetID()) }) {
				running.Kill()
				return errHung
			}
		}
	}
}
