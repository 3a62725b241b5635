package supervisor

import (
	"context"
	"errors"
	"io"
	"sync"
	"syscall"
	"time"

	"github.com/bolero-sports/spillway/internal/system/process"
)

var errHung = errors.New("the process sent no heartbeat within --hang-timeout, and was killed")

// runProcess returns when the process has exited.
func (s *Supervisor) runProcess(ctx context.Context, child *child) error {
	select {
	case <-child.reloadRequests: // The new process reads the current files.
	default:
	}
	command := s.NewCommand(child.node)
	var inherited []io.Closer
	var checkTicks <-chan time.Time
	if child.node.ViewerAddress != "" {
		var err error
		if inherited, err = child.link.attachProcess(command); err != nil {
			return err
		}
		defer child.link.detachProcess()
		checkTicks = time.Tick(checkInterval)
	}
	running, handlerInstalled, err := process.StartReloadable(command)
	for _, file := range inherited {
		file.Close()
	}
	if err != nil {
		return err
	}
	s.Logger.Info("started node", "node", child.node.Name, "pid", running.GetID())
	var reloadRequests chan struct{}
	logReadiness := sync.OnceFunc(func() { s.Logger.Info("node is ready", "node", child.node.Name) })
	hangDetector := watchdog{timeout: s.HangTimeout}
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
		case <-checkTicks:
			state := child.link.getProcessState()
			if state.hasBeenReady {
				logReadiness()
			}
			if hangDetector.checkProcess(state.heartbeatCount, func() bool { return hasBusyThread(running.GetID()) }) {
				running.Kill()
				return errHung
			}
		}
	}
}
