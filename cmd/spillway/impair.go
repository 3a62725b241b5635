package main

import (
	"context"
	"fmt"
	"net/http"
	"net/http/pprof"
	"os"
	"os/exec"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/bench/impair"
	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/operations/supervisor"
)

// impairFlag is the hidden flag with which `spillway bench` starts its processes.
type impairFlag struct {
	command *cobra.Command
	isSet   bool
}

func addImpairFlag(command *cobra.Command) *impairFlag {
	flag := &impairFlag{command: command}
	command.Flags().BoolVar(&flag.isSet, impair.FlagName, false, "emulate the network conditions that standard input describes")
	command.Flags().Lookup(impair.FlagName).Hidden = true
	return flag
}

// openNetwork returns the network of this process: the system's, or an emulation on top of it.
func (f *impairFlag) openNetwork() (node.Network, error) {
	if !f.isSet {
		return node.SystemNetwork{}, nil
	}
	// With Go 1.26, a goroutine in a blocking read can delay a garbage collection by 60 s (journal/bug-node-freezes-at-start.md).
	if err := unix.SetNonblock(unix.Stdin, true); err != nil {
		return nil, fmt.Errorf("make standard input non-blocking: %w", err)
	}
	// The poller accepts a descriptor once, and already has that of os.Stdin if it was non-blocking at the start.
	descriptor, err := unix.FcntlInt(uintptr(unix.Stdin), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("duplicate standard input: %w", err)
	}
	return impair.Follow(os.NewFile(uintptr(descriptor), os.Stdin.Name()), node.SystemNetwork{})
}

// runNode is node.RunProcess on the network of openNetwork. Under bench, the node also serves its profiles.
func (f *impairFlag) runNode(options node.Options, run node.RunFunc) (err error) {
	if options.Network, err = f.openNetwork(); err != nil {
		return err
	}
	return node.RunProcess(f.command.Context(), options, func(ctx context.Context, env *node.Environment) error {
		if emulator, isEmulated := options.Network.(*impair.Emulator); isEmulated {
			env.HTTPClient.Transport = emulator.WrapTransport(env.HTTPClient.Transport)
			env.Handle("GET /debug/pprof/", http.HandlerFunc(pprof.Index), pki.RoleAdmin)
			env.Handle("GET /debug/pprof/profile", http.HandlerFunc(pprof.Profile), pki.RoleAdmin)
		}
		return run(ctx, env)
	})
}

// adaptSupervisor passes the flag and standard input on to the only node of a supervisor under bench.
// The result ends when that node exits, because a restart would hide a crash.
func (f *impairFlag) adaptSupervisor(nodes *supervisor.Supervisor) context.Context {
	if !f.isSet {
		return f.command.Context()
	}
	ctx, cancel := context.WithCancel(f.command.Context())
	newCommand := nodes.NewCommand
	nodes.HandleExit, nodes.NewCommand = cancel, func(entry config.Node) *exec.Cmd {
		child := newCommand(entry)
		child.Args, child.Stdin = append(child.Args, "--"+impair.FlagName), os.Stdin
		return child
	}
	return ctx
}
