package main

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/system/tcptuning"
)

func newTuneCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "tune [SELECTOR...]",
		Short: "Set up this machine's kernel for HLS",
		Long: "Raise the initial congestion window of this machine's routes, send the first packets from its viewer ports twice, and enable MTU probing.\n" +
			"On a machine with an edge, also allow longer TCP bursts.\n" +
			"It needs root, and lasts until the network is configured again. The package's service runs it before the nodes start.\n\n" + selectorHelp,
	}
	configFile := addConfigFlag(command)
	command.RunE = func(command *cobra.Command, selectors []string) error {
		nodes, err := listClusterNodes(command.Context(), configFile, selectors, false)
		if err != nil {
			return err
		}
		if nodes.LookupError != nil {
			command.PrintErrf("not tuning the ports of %d nodes whose names do not resolve: %v\n", len(nodes.Unresolved), nodes.LookupError)
		}
		var ports []uint16
		for _, node := range nodes.Local {
			_, text, _ := net.SplitHostPort(node.ViewerListenAddress) // empty for a node without viewers
			if port, err := strconv.ParseUint(text, 10, 16); err == nil && !slices.Contains(ports, uint16(port)) {
				ports = append(ports, uint16(port))
			}
		}
		if len(ports) == 0 {
			_, err = fmt.Fprintln(command.OutOrStdout(), "nothing to tune: this machine has no steering node or edge")
			return err
		}
		deviceNames, err := tcptuning.TuneHost(ports)
		if slices.ContainsFunc(nodes.Local, func(node config.Node) bool { return node.Role == pki.RoleEdge }) {
			_, burstErr := tcptuning.AllowLargeBursts()
			err = errors.Join(err, burstErr)
		}
		if err == nil {
			_, err = fmt.Fprintf(command.OutOrStdout(), "tuned TCP ports %v on %s\n", ports, strings.Join(deviceNames, ", "))
		}
		return err
	}
	return command
}
