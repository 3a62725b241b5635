package takeover

import (
	"context"
	"errors"
	"log/slog"
	"net/netip"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"time"
)

const (
	commandTimeout       = 10 * time.Second
	commandRetryInterval = time.Second
	// maxReleaseAttemptCount lets the supervisor exit. An acquisition is repeated for as long as the machine holds the address.
	maxReleaseAttemptCount = 3
)

// commandRunner runs takeover.command for each change of an address, one at a time and without delaying the caller.
type commandRunner struct {
	getCommand func() []string
	// reportAcquisition gets the error of each acquisition that has ended while the machine held the address.
	reportAcquisition func(address netip.Addr, err error)
	logger            *slog.Logger
	workers           sync.WaitGroup

	mutex sync.Mutex
	// isHeld has the latest state of each address for which a worker runs.
	isHeld map[netip.Addr]bool
	// cancelFunctions has an entry for each acquisition in progress.
	cancelFunctions map[netip.Addr]context.CancelFunc
	// results has an entry for each held address whose result is not routeUnknown.
	results map[netip.Addr]routeResult
}

func newCommandRunner(getCommand func() []string, logger *slog.Logger) *commandRunner {
	return &commandRunner{
		getCommand: getCommand, reportAcquisition: func(netip.Addr, error) {}, logger: logger,
		isHeld: map[netip.Addr]bool{}, cancelFunctions: map[netip.Addr]context.CancelFunc{}, results: map[netip.Addr]routeResult{},
	}
}

func (r *commandRunner) getResult(address netip.Addr) routeResult {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.results[address]
}

// setHolding kills an obsolete acquisition, which would take the route from the address's next holder.
func (r *commandRunner) setHolding(address netip.Addr, isHeld bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if cancel := r.cancelFunctions[address]; cancel != nil && !isHeld {
		cancel()
	}
	delete(r.results, address)
	_, hasWorker := r.isHeld[address]
	if r.isHeld[address] = isHeld; !hasWorker {
		r.workers.Go(func() { r.followChanges(address, isHeld) })
	}
}

// followChanges returns once the command has run for the latest state of address.
func (r *commandRunner) followChanges(address netip.Addr, isHeld bool) {
	for attemptCount := 1; ; attemptCount++ {
		isDone := r.runCommand(address, isHeld, attemptCount) || !isHeld && attemptCount >= maxReleaseAttemptCount
		if !isDone {
			time.Sleep(commandRetryInterval)
		}
		r.mutex.Lock()
		delete(r.cancelFunctions, address)
		if r.isHeld[address] != isHeld {
			isHeld, isDone, attemptCount = !isHeld, false, 0
		} else if isDone {
			delete(r.isHeld, address)
		}
		r.mutex.Unlock()
		if isDone {
			return
		}
	}
}

func (r *commandRunner) runCommand(address netip.Addr, isHeld bool, attemptCount int) (hasSucceeded bool) {
	words, event := r.getCommand(), "release"
	if len(words) == 0 {
		return true
	}
	if isHeld {
		event = "acquire"
	}
	ctx, cancel := context.WithTimeout(context.Background(), commandTimeout)
	defer cancel()
	if isHeld && !r.registerAcquisition(address, cancel) {
		return false
	}
	command := exec.CommandContext(ctx, words[0], slices.Concat(words[1:], []string{event, address.String()})...)
	// A script's children must end with it.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	command.WaitDelay = commandRetryInterval
	output, err := command.CombinedOutput()
	if err != nil && !errors.Is(ctx.Err(), context.Canceled) {
		r.logger.Error("takeover.command failed", "event", event, "address", address, "error", err, "output", string(output))
	}
	if isHeld {
		r.recordAcquisition(ctx, address, attemptCount, err)
	}
	return err == nil
}

func (r *commandRunner) recordAcquisition(ctx context.Context, address netip.Addr, attemptCount int, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case errors.Is(ctx.Err(), context.Canceled):
		return
	case err == nil:
		r.results[address] = routeAcquired
	case attemptCount > 1 || ctx.Err() != nil:
		r.results[address] = routeFailed
	}
	r.reportAcquisition(address, err)
}

// registerAcquisition returns false if the machine has already lost address.
func (r *commandRunner) registerAcquisition(address netip.Addr, cancel context.CancelFunc) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.cancelFunctions[address] = cancel
	return r.isHeld[address]
}
