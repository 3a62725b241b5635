package main

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/bolero-sports/spillway/internal/bench"
	"github.com/bolero-sports/spillway/internal/bench/cluster"
	"github.com/bolero-sports/spillway/internal/config/units"
	"github.com/bolero-sports/spillway/internal/node/secrets"
)

// machineFlags are the flags of a run on several machines.
type machineFlags struct {
	command     *cobra.Command
	options     *bench.Options
	hosts       []string
	outages     []string
	partialPath string
}

func addMachineFlags(command *cobra.Command, options *bench.Options) *machineFlags {
	f := &machineFlags{command: command, options: options}
	flags := command.Flags()
	flags.StringSliceVar(&f.hosts, "hosts", nil, "run on several machines: the `names` or IPv4 addresses of all, in the same order on each")
	flags.IntVar(&options.Cluster.MachineIndex, "machine-index", 0, "`index` of this machine in --hosts, from 0")
	flags.TimeVar(&options.WarmUpStart, "start", time.Time{}, []string{time.RFC3339}, "RFC 3339 `time` at which the warm-up begins on every machine")
	flags.StringVar(&options.Cluster.SecretsDirectory, "secrets", "", "copy of a `directory` from spillway bench secrets")
	flags.StringVar(&f.partialPath, "partial", "", "write this machine's result to `file`, for spillway bench merge")
	flags.IntVar(&options.Cluster.ViewerMachineCount, "viewer-machines", 0, "run all viewers, and no node, on the last `count` of --hosts")
	flags.StringSliceVar(&f.outages, "external-outage", nil, "announce that a machine will be destroyed (`INDEX`) or cut off for a time (INDEX=DURATION)")
	flags.Uint16Var(&options.Cluster.BasePort, "base-port", cluster.DefaultBasePort, "first `port` of each machine; a node takes two more")
	command.MarkFlagsRequiredTogether("hosts", "machine-index", "start", "secrets", "partial")
	command.MarkFlagsMutuallyExclusive("partial", "report")
	command.MarkFlagsMutuallyExclusive("partial", "html")
	return f
}

func (f *machineFlags) completeOptions() error {
	machines := &f.options.Cluster
	for _, host := range f.hosts {
		address, err := resolveHost(f.command.Context(), strings.TrimSpace(host))
		if err != nil {
			return fmt.Errorf("--hosts: %w", err)
		}
		if slices.Contains(machines.Hosts, address) {
			return fmt.Errorf("--hosts lists the address %s twice", address)
		}
		machines.Hosts = append(machines.Hosts, address)
	}
	machineCount := max(1, len(f.hosts))
	if machines.MachineIndex >= machineCount {
		return fmt.Errorf("--machine-index must be between 0 and %d, got %d", machineCount-1, machines.MachineIndex)
	}
	if _, err := cluster.NewLayout(f.options.Scenario, machineCount, machines.ViewerMachineCount); err != nil {
		return fmt.Errorf("--viewer-machines: %w", err)
	}
	if start := f.options.WarmUpStart; !start.IsZero() && time.Until(start) < 0 {
		return fmt.Errorf("--start must be in the future, got %s", start.Format(time.RFC3339))
	}
	for _, text := range f.outages {
		outage, isValid := parseOutage(text)
		if !isValid || outage.MachineIndex >= len(f.hosts) {
			return fmt.Errorf("--external-outage must be INDEX or INDEX=DURATION with an index into --hosts, got %q", text)
		}
		f.options.ExternalOutages = append(f.options.ExternalOutages, outage)
	}
	return nil
}

func resolveHost(ctx context.Context, host string) (netip.Addr, error) {
	addresses, err := net.DefaultResolver.LookupNetIP(ctx, "ip4", host)
	if err != nil {
		return netip.Addr{}, err
	}
	return addresses[0].Unmap(), nil
}

func parseOutage(text string) (outage bench.ExternalOutage, isValid bool) {
	indexText, durationText, hasDuration := strings.Cut(text, "=")
	index, indexErr := strconv.Atoi(strings.TrimSpace(indexText))
	duration, durationErr := units.ParseDuration(durationText)
	isValid = indexErr == nil && index >= 0 && (!hasDuration || durationErr == nil && duration > 0)
	return bench.ExternalOutage{MachineIndex: index, Duration: duration}, isValid
}

func newBenchSecretsCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "secrets DIRECTORY",
		Short: "Create the certificates and keys that the machines of a run share",
		Args:  cobra.ExactArgs(1),
		RunE:  func(_ *cobra.Command, arguments []string) error { return secrets.Directory(arguments[0]).Create(nil) },
	}
}
