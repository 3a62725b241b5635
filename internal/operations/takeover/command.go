package takeover

import (
	"context"
	"log/slog"
	"net/netip"
	"os/exec"
	"slices"
	"sync"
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
	logger     *slog.Logger
	workers    sync.WaitGroup

	mutex sync.Mutex
	// isHeld has the latest state of each address for which a worker runs.
	isHeld map[netip.Addr]bool
}

func (r *commandRunner) setHolding(address netip.Addr, isHeld bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	_, hasWorker := r.isHeld[address]
	if r.isHeld[address] = isHeld; !hasWorker {
		r.workers.Go(func() { r.followChanges(address, isHeld) })
	}
}

// followChanges returns once the command has run for the latest state of address.
func (r *commandRunner) followChanges(address netip.Addr, isHeld bool) {
	for attemptCount := 1; ; attemptCount++ {
		isDone := r.runCommand(address, isHeld) || !isHeld && attemptCount >= maxReleaseAttemptCount
		if !isDone {
			time.Sleep(commandRetryInterval)
		}
		r.mutex.Lock()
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

func (r *commandRunner) runCommand(address netip.Addr, isHeld bool) (hasSucceeded bool) {
	words, event := r.getCommand(), "release"
	if len(words) == 0 {
		return true
	}
	if isHeld {
		event = "acquire"
	}
	ctx, cancel := context.WithTimeout(context.Background(), commandTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, words[0], slices.Concat(words[1:], []string{event, address.String()})...)
	command.WaitDelay = commandRetryInterval
	output, err := command.CombinedOutput()
	if err != nil {
		r.logger.Error("takeover.command failed", "event", event, "address", address, "error", err, "output", string(output))
	}
	return err == nil
}
