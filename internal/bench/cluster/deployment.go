package cluster

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/config/strictyaml"
)

const (
	// DefaultBasePort leaves room for 11,000 nodes below Linux's ephemeral ports.
	DefaultBasePort = 10000
	portsPerNode    = 2
	// maxClaimAttemptCount ends the search when a wildcard listener occupies the base port of every address.
	maxClaimAttemptCount = 20
)

// claimLoopbackHost returns a loopback address that no other run uses while claim stays open.
func claimLoopbackHost(port uint16) (host netip.Addr, claim io.Closer, err error) {
	for range maxClaimAttemptCount {
		host = netip.AddrFrom4([4]byte{127, byte(1 + rand.IntN(254)), byte(rand.IntN(256)), byte(1 + rand.IntN(254))})
		if claim, err = net.ListenTCP("tcp", net.TCPAddrFromAddrPort(netip.AddrPortFrom(host, port))); err == nil {
			return host, claim, nil
		}
	}
	return host, nil, fmt.Errorf("find a free loopback address with base port %d: %w", port, err)
}

// assignAddresses gives each machine's nodes consecutive ports after the base port, which is the launcher's.
func (c *Cluster) assignAddresses() error {
	nextPorts := slices.Repeat([]int{int(c.options.BasePort) + 1}, len(c.options.Hosts))
	c.Addresses = make([]netip.AddrPort, len(c.scenario.Nodes))
	c.ViewerAddresses = make([]netip.AddrPort, len(c.scenario.Nodes))
	for index, node := range c.scenario.Nodes {
		machine := c.Layout.NodeMachines[index]
		port := nextPorts[machine]
		if nextPorts[machine] += portsPerNode; nextPorts[machine] > 1<<16 {
			return fmt.Errorf("the nodes of machine %d need ports above 65535 with base port %d", machine, c.options.BasePort)
		}
		host := c.options.Hosts[machine]
		c.Addresses[index] = netip.AddrPortFrom(host, uint16(port))
		if node.Role == scenario.RoleEdge || node.Role == scenario.RoleSteering {
			c.ViewerAddresses[index] = netip.AddrPortFrom(host, uint16(port+1))
		}
		if node.Role == scenario.RoleEdge && c.options.SharesEdgePort {
			address := c.options.Hosts[machine].As4()
			address[2] += byte(1 + index)
			c.ViewerAddresses[index] = netip.AddrPortFrom(netip.AddrFrom4(address), c.options.BasePort-1)
		}
	}
	if c.options.HasServiceAddresses {
		c.assignServiceAddresses()
	}
	return nil
}

// GetRelayAddress returns the address after those of a machine's nodes, in a run on several machines.
func (c *Cluster) GetRelayAddress(machine int) netip.AddrPort {
	return netip.AddrPortFrom(c.options.Hosts[machine], c.options.BasePort+uint16(1+portsPerNode*len(c.Layout.ListNodes(machine))))
}

// GetSpareAddress returns an address after those of the last node, for another server.
// It is free if the cluster has claimed its own loopback address.
func (c *Cluster) GetSpareAddress(index uint16) netip.AddrPort {
	return netip.AddrPortFrom(c.GetHost(), c.Addresses[len(c.Addresses)-1].Port()+portsPerNode+index)
}

func (c *Cluster) buildConfig() (*config.Config, error) {
	deployment := config.NewDefault()
	deployment.SecretsDirectory = c.options.SecretsDirectory
	for _, region := range c.scenario.Regions {
		deployment.Regions = append(deployment.Regions, config.Region{Name: region.Name})
	}
	for index, node := range c.scenario.Nodes {
		region := &deployment.Regions[node.Region]
		address := c.Addresses[index].String()
		switch node.Role {
		case scenario.RoleOrigin:
			deployment.Origins = append(deployment.Origins, config.OriginNode{
				Name: node.Name, Address: address, Region: region.Name, DataDirectory: c.getDataDirectory(index),
			})
		case scenario.RoleShield:
			region.Shields = append(region.Shields, config.ShieldNode{Name: node.Name, Address: address})
		case scenario.RoleSteering:
			region.Steering = append(region.Steering, c.describeViewerNode(index))
		case scenario.RoleEdge:
			entry := c.describeViewerNode(index)
			region.Edges = append(region.Edges, config.EdgeNode{
				Name: node.Name, Address: address, ListenAddress: entry.ListenAddress, ViewerAddress: entry.ViewerAddress, ViewerListenAddress: entry.ViewerListenAddress,
				ServiceAddresses: entry.ServiceAddresses, Capacity: node.Capacity, MaxViewers: node.MaxViewers,
			})
		case scenario.RolePublisher:
		}
	}
	return applySettings(deployment, c.options.Settings)
}

// applySettings returns deployment with each "section.key=value" applied. An invalid one gives a *strictyaml.KeyError.
func applySettings(deployment *config.Config, settings []string) (*config.Config, error) {
	document, err := convertToDocument(deployment)
	if err != nil {
		return nil, err
	}
	for _, setting := range settings {
		if err := applySetting(document, setting); err != nil {
			return nil, err
		}
	}
	text, err := yaml.Marshal(document)
	if err != nil {
		return nil, err
	}
	result := config.NewDefault()
	err = strictyaml.Decode(text, result)
	if keyError, ok := errors.AsType[*strictyaml.KeyError](err); ok {
		keyError.Line = 0 // The user never sees this document.
	}
	return result, err
}

func applySetting(document map[string]any, setting string) error {
	path, valueText, hasValue := strings.Cut(setting, "=")
	var value any
	if !hasValue || yaml.Unmarshal([]byte(valueText), &value) != nil {
		return strictyaml.Errorf("", "a setting must be SECTION.KEY=VALUE with a YAML value, got %q", setting)
	}
	keys := strings.Split(strings.ToLower(strings.TrimSpace(path)), ".")
	for _, key := range keys[:len(keys)-1] {
		section, isSection := document[key].(map[string]any)
		if !isSection {
			section = map[string]any{}
			document[key] = section
		}
		document = section
	}
	document[keys[len(keys)-1]] = value
	return nil
}

// writeConfigs writes the whole configuration, and for each local region a copy. With a wake
// interval it lacks the other regions' edges, because 2,400 processes would each parse and hold them.
func (c *Cluster) writeConfigs() error {
	isWritten, omitsEdges := make([]bool, len(c.scenario.Regions)), c.computeWakeInterval() > 0
	for _, index := range c.LocalNodes {
		region := c.scenario.Nodes[index].Region
		if isWritten[region] {
			continue
		}
		isWritten[region] = true
		regional := *c.Config
		regional.Regions = slices.Clone(regional.Regions)
		for otherRegion := range regional.Regions {
			if otherRegion != region && omitsEdges {
				regional.Regions[otherRegion].Edges = nil
			}
		}
		if err := c.writeConfig(c.getRegionConfigPath(region), &regional); err != nil {
			return err
		}
	}
	return c.writeConfig(c.GetConfigPath(), c.Config)
}

// GetConfigPath returns the path of the configuration that lists every node.
func (c *Cluster) GetConfigPath() string { return filepath.Join(c.options.Directory, "spillway.yaml") }

func (c *Cluster) getRegionConfigPath(region int) string {
	return filepath.Join(c.options.Directory, "regions", c.scenario.Regions[region].Name+".yaml")
}

func (c *Cluster) getDataDirectory(node int) string {
	return filepath.Join(c.options.Directory, "data", c.scenario.Nodes[node].Name)
}

func (c *Cluster) getLogPath(node int) string {
	return filepath.Join(c.options.Directory, "logs", c.scenario.Nodes[node].Name+".log")
}

func (c *Cluster) getPlanPath() string { return filepath.Join(c.options.Directory, "plan.json") }
