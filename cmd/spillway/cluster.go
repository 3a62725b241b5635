package main

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/telemetry"
	"github.com/bolero-sports/spillway/internal/operations/supervisor"
	"github.com/bolero-sports/spillway/internal/operations/takeover"
)

func newClusterCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "cluster [SELECTOR...]",
		Short: "Run this machine's nodes, and restart any that exit or hang",
		Long: "Run each node whose address belongs to this machine, or the selected nodes, as a child process.\n\n" +
			selectorHelp + "\nSIGHUP reloads running nodes, starts added ones and stops removed ones.\n" +
			"SIGTERM drains the edges and then stops the other nodes.",
	}
	configFile := addConfigFlag(command)
	impairments := addImpairFlag(command)
	stopTimeout := command.Flags().Duration("stop-timeout", time.Minute, "time between SIGTERM and SIGKILL for a node")
	hangTimeout := command.Flags().Duration("hang-timeout", 500*time.Millisecond, "time after which a hung edge or steering node is restarted, or 0; if given, SIGSTOP counts as a hang")
	command.RunE = func(command *cobra.Command, selectors []string) error {
		executable, err := findExecutable(os.Args[0])
		if err != nil {
			return err
		}
		// A second thread would wake for each message that passes between two goroutines, and find no work.
		runtime.GOMAXPROCS(1)
		standardError := command.ErrOrStderr() // Each node has its own log queue.
		nodes := &supervisor.Supervisor{
			StopTimeout:          *stopTimeout,
			HangTimeout:          *hangTimeout,
			ReplacesStoppedNodes: command.Flags().Changed("hang-timeout"),
			LoadConfig:           configFile.loadConfig,
			Logger:               telemetry.NewLogger(openLogQueue(command), slog.LevelInfo),
			NewCommand: func(entry config.Node) *exec.Cmd {
				child := exec.Command(executable, string(entry.Role), "--config", configFile.path, "--name", entry.Name)
				child.Stdout, child.Stderr = command.OutOrStdout(), standardError
				return child
			},
		}
		ctx := impairments.adaptSupervisor(nodes)
		reloadSignals := make(chan os.Signal, 1)
		signal.Notify(reloadSignals, syscall.SIGHUP)
		defer signal.Stop(reloadSignals)
		isReload := false
		return nodes.Run(ctx, reloadSignals, func() (supervisor.NodeList, error) {
			defer func() { isReload = true }()
			return listClusterNodes(command.Context(), configFile, selectors, isReload)
		})
	}
	return command
}

// findExecutable returns the path by which this program was started as name. Unlike os.Executable
// it keeps symbolic links, so that restarted nodes follow a link that an upgrade has changed.
func findExecutable(name string) (string, error) {
	executable, err := os.Executable()
	path, _ := exec.LookPath(name) // After any error, the paths differ.
	path, _ = filepath.Abs(path)
	if target, _ := filepath.EvalSymlinks(path); target != executable {
		return executable, err // The parent may choose any name.
	}
	return path, err
}

// listClusterNodes returns the selected nodes, or without selectors those of this machine. Only a reload may find none.
func listClusterNodes(ctx context.Context, configFile *configFlag, selectors []string, isReload bool) (list supervisor.NodeList, err error) {
	requiredSelectors := selectors
	if isReload {
		requiredSelectors = nil // The nodes of a selector may have been removed.
	}
	deployment, nodes, err := configFile.selectNodes(requiredSelectors)
	if err != nil {
		return list, err
	}
	if err := deployment.CheckShields(); err != nil && isReload {
		return list, err
	}
	if len(selectors) > 0 {
		list.Local = config.FilterNodes(nodes, selectors)
	} else if list, err = supervisor.ListLocalNodes(ctx, nodes); err != nil {
		return list, err
	}
	if len(list.Local) == 0 && !isReload {
		return list, cmp.Or(list.LookupError, fmt.Errorf("no node in %s has an address of this machine; name the nodes to run as arguments", configFile.path))
	}
	if _, selectorErr := deployment.SelectNodes(selectors); selectorErr != nil || len(list.Local) == 0 {
		list.Unmatched = slices.DeleteFunc(deployment.ListNodes(), func(entry config.Node) bool {
			return slices.Contains(list.Local, entry) || slices.Contains(list.Unresolved, entry)
		})
	}
	for _, entry := range list.Local {
		if err := cmp.Or(node.CheckSecrets(deployment, entry), takeover.CheckMachine(ctx, deployment, entry)); err != nil {
			return list, fmt.Errorf("node %q: %w", entry.Name, err)
		}
	}
	return list, node.CheckClientMap(deployment, list.Local)
}
