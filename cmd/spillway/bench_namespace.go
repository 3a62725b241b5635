package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/bolero-sports/spillway/internal/bench/cluster"
	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/bench/tcppath"
)

// isolatedVariable is set for a bench process that another one has started in a network namespace.
const isolatedVariable = "SPILLWAY_BENCH_IS_ISOLATED"

// needsNamespace reports whether the run gets a network namespace of its own for the devices and routes of
// its HLS viewers. A run that other machines or a browser must reach cannot have one, and needs root instead.
func (f *benchFlags) needsNamespace() bool {
	return f.options.Scenario.HasHLSViewers() && len(f.options.Cluster.Hosts) <= 1 && f.machines.partialPath == "" && !f.options.ServesDashboard
}

const serviceAddressesFlagName = "service-addresses"

// selectServiceAddresses sets the flag's default. A supervisor and a namespace for each edge cost CPU time, so only a run that uses them has them.
func (f *benchFlags) selectServiceAddresses(command *cobra.Command) {
	plan := f.options.Scenario
	failsMachine := slices.ContainsFunc(plan.Faults, func(fault scenario.Fault) bool {
		return (fault.StopsProcess() || fault.Action == scenario.ActionRollingRestart) &&
			slices.Contains([]scenario.Role{scenario.RoleEdge, scenario.RoleSteering, ""}, fault.Role)
	})
	// Another program may be an earlier version.
	if command.Flags().Changed(serviceAddressesFlagName) || !failsMachine || plan.HLSPlatformShare == 0 || f.options.Cluster.Executable != "" {
		return
	}
	if err := cluster.CheckServiceAddresses(plan, 1); err != nil {
		f.options.Observer.HandleStep("the edges have no service addresses: " + err.Error())
		return
	}
	f.options.Observer.HandleStep("each edge and steering node has a service address, a supervisor and a network namespace")
	f.options.Cluster.HasServiceAddresses = true
}

// runInNamespace repeats this command in a new network namespace, where it calls run.
func runInNamespace(command *cobra.Command, run func() error) error {
	if os.Getenv(isolatedVariable) != "" {
		if err := tcppath.StartLoopback(); err != nil {
			return fmt.Errorf("start the loopback device: %w", err)
		}
		return run()
	}
	child := exec.CommandContext(command.Context(), "/proc/self/exe", os.Args[1:]...)
	child.Args[0], child.Env = os.Args[0], append(os.Environ(), isolatedVariable+"=1")
	child.Stdout, child.Stderr = command.OutOrStdout(), command.ErrOrStderr()
	child.Cancel = func() error { return child.Process.Signal(syscall.SIGTERM) }
	tcppath.IsolateCommand(child)
	// A terminal's interrupt must reach the child once, through Cancel: a second signal would end it without a report.
	child.SysProcAttr.Setsid = true
	// The child dies with the thread that starts it.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	err := child.Run()
	if exit, hasExited := errors.AsType[*exec.ExitError](err); hasExited && exit.ExitCode() > 0 {
		return &exitError{code: exit.ExitCode(), err: errAlreadyPrinted}
	} else if err != nil {
		return fmt.Errorf("run in a network namespace, for which HLS viewers need root or a user namespace: %w", err)
	}
	return nil
}
