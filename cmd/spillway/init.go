package main

import (
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/config/units"
	"github.com/bolero-sports/spillway/internal/node/secrets"
)

func newInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init",
		Short: "Write a commented configuration and generate the secrets",
		Long: "Write a commented configuration and generate the secrets.\n\n" +
			"Nothing is overwritten. If the configuration exists, only its secrets are generated.",
		Example: "  spillway init\n  spillway init --hosts 192.0.2.1,192.0.2.2,192.0.2.3 --edge-capacity 10Gbps --edge-max-viewers 2500\n" +
			"  spillway init --region north=192.0.2.1,192.0.2.2 --region south=198.51.100.1,198.51.100.2",
		Args: cobra.NoArgs,
	}
	configFile := addConfigFlag(command)
	options := config.StarterOptions{EdgeCapacity: units.Gbps}
	flags := command.Flags()
	// RSA serves televisions without ECDSA suites. It is off because its signatures cost steering far more CPU time.
	// Turn it on to test such a device: see journal/listener-conformance.md.
	needsRSA := flags.Bool("rsa", false, "also generate viewer-rsa.crt, for old televisions that cannot use the ECDSA viewer certificate")
	hosts := flags.StringSlice("hosts", []string{"127.0.0.1"}, "IP addresses or DNS names of the machines of the only region")
	regions := flags.StringArray("region", nil, "a region and its machines, as `NAME=HOST,...`; repeat it for each region")
	command.MarkFlagsMutuallyExclusive("hosts", "region")
	addressRanges := flags.StringArray(serviceAddressesFlagName, nil,
		"unused addresses of the machines' subnet, which survivors take over from a failed node, as `[REGION=]FIRST-LAST`")
	flags.StringVar(&options.DataDirectory, "data-directory", "data", "`directory` for the origin's data, absolute or relative to the configuration")
	flags.Var(&options.EdgeCapacity, "edge-capacity", "egress rate of each edge")
	flags.IntVar(&options.EdgeMaxViewers, "edge-max-viewers", 1000, "concurrent viewers of each edge")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if len(*regions) == 0 {
			*regions = []string{"main=" + strings.Join(*hosts, ",")}
		}
		for _, text := range *regions {
			name, regionHosts, err := parseRegionFlag("--region", text)
			if err != nil {
				return err
			}
			options.Regions = append(options.Regions, config.StarterRegion{Name: name, Hosts: regionHosts})
		}
		for _, text := range *addressRanges {
			if err := applyAddressRange(options.Regions, text); err != nil {
				return err
			}
		}
		starter, err := config.NewStarter(options)
		if err != nil {
			return newUsageError("the flags give an invalid configuration: %w", err)
		}
		hasLayoutFlags := slices.ContainsFunc([]string{"hosts", "region", serviceAddressesFlagName, "data-directory", "edge-capacity", "edge-max-viewers"}, flags.Changed)
		if err := config.WriteStarter(configFile.path, starter); err == nil {
			fmt.Fprintf(command.OutOrStdout(), "Wrote %s.\n", configFile.path)
		} else if hasLayoutFlags || !errors.Is(err, fs.ErrExist) {
			return err
		}
		deployment, err := configFile.loadConfig()
		if err != nil {
			return err
		}
		directory := secrets.Directory(deployment.SecretsDirectory)
		if err = directory.Create(deployment.ListViewerHosts()); err == nil && *needsRSA {
			err = directory.IssueRSACertificate(deployment.ListViewerHosts())
		}
		if err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Generated the secrets in %s.\nStart the nodes with `spillway cluster` on each machine.\n",
			deployment.SecretsDirectory)
		return nil
	}
	return command
}

// parseRegionFlag splits a value of the form NAME=HOST,HOST.
func parseRegionFlag(flagName, text string) (name string, hosts []string, err error) {
	name, list, _ := strings.Cut(text, "=")
	if hosts = strings.Fields(strings.ReplaceAll(list, ",", " ")); len(hosts) == 0 {
		return "", nil, newUsageError("%s must be a region's name, \"=\" and at least one host, got %q", flagName, text)
	}
	return strings.TrimSpace(name), hosts, nil
}

// applyAddressRange takes a value of the form REGION=FIRST-LAST. The only region needs no name.
func applyAddressRange(regions []config.StarterRegion, text string) error {
	name, addresses, hasName := strings.Cut(strings.ReplaceAll(text, " ", ""), "=")
	if !hasName {
		name, addresses = regions[0].Name, name
	}
	firstText, lastText, _ := strings.Cut(addresses, "-")
	first, firstErr := netip.ParseAddr(firstText)
	last, lastErr := netip.ParseAddr(lastText)
	if firstErr != nil || lastErr != nil || first.Is4() != last.Is4() || !hasName && len(regions) > 1 {
		return newUsageError("--%s must be a range such as 192.0.2.101-192.0.2.120, after REGION= if there are several regions, got %q", serviceAddressesFlagName, text)
	}
	index := slices.IndexFunc(regions, func(region config.StarterRegion) bool { return region.Name == name })
	if index < 0 {
		return newUsageError("--%s: there is no region %q", serviceAddressesFlagName, name)
	}
	regions[index].FirstServiceAddress, regions[index].LastServiceAddress = first, last
	return nil
}
