package testbed

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/bolero-sports/spillway/internal/system/process"
)

const (
	// pairVariable passes the namespaces to the process that runs inside one.
	pairVariable = "SPILLWAY_BENCH_NAMESPACES"
	stopTimeout  = 10 * time.Second
)

// RunInServerNamespace calls run in a process that is wholly inside the server
// namespace of a new Pair, where it can reach the nodes that it starts. That
// process repeats this one's command line, and prints to output.
func RunInServerNamespace(ctx context.Context, output io.Writer, run func(Pair) error) error {
	encodedPair, isInside := os.LookupEnv(pairVariable)
	if !isInside {
		return repeatInNamespace(ctx, output)
	}
	var pair Pair
	if err := json.Unmarshal([]byte(encodedPair), &pair); err != nil {
		return fmt.Errorf("%s: %w", pairVariable, err)
	}
	return run(pair)
}

func repeatInNamespace(ctx context.Context, output io.Writer) (err error) {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	pair, err := NewPair()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, pair.Close()) }()
	encodedPair, err := json.Marshal(pair)
	if err != nil {
		return err
	}
	command := pair.Server.NewCommand(executable, os.Args[1:]...)
	command.Env = append(os.Environ(), pairVariable+"="+string(encodedPair))
	command.Stdout, command.Stderr = output, os.Stderr
	child, err := process.Start(command)
	if err != nil {
		return err
	}
	select {
	case <-child.Done():
		return child.Wait()
	case <-ctx.Done():
		return child.Stop(stopTimeout)
	}
}
