package takeover

import (
	"cmp"
	"crypto/x509"
	"errors"
	"maps"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/node/secrets"
	"github.com/bolero-sports/spillway/internal/operations/takeover/lease"
)

// Configuration is one version of the configuration file and the secrets. It is immutable.
type Configuration struct {
	deployment  *config.Config
	keys        secrets.Keys
	certificate *x509.Certificate
}

// ReadConfiguration adds the present secrets to deployment.
func ReadConfiguration(deployment *config.Config) (*Configuration, error) {
	directory := secrets.Directory(deployment.SecretsDirectory)
	keys, keysErr := directory.ReadTicketKeys()
	certificates, certificatesErr := directory.ReadViewerCertificates()
	if err := errors.Join(keysErr, certificatesErr); err != nil {
		return nil, err
	}
	return &Configuration{deployment, keys, certificates[0].Leaf}, nil
}

// plan is what an Agent needs of a Configuration. It is immutable.
type plan struct {
	*Configuration
	// isRetired is set for an agent that only votes, because its node no longer has a part in the region's service addresses.
	isRetired bool
	// nodes holds the region's edges and steering nodes.
	nodes map[lease.ID]config.Node
	// owners has the node of each service address. The local node owns those with which it runs.
	owners map[netip.Addr]config.Node
	// addresses also has the nodes that a reload has removed, which vote until each owner has changed its group.
	addresses map[lease.ID]string
	// ownerships has the local node's addresses.
	ownerships map[netip.Addr]lease.Ownership
}

func computeID(nodeName string) lease.ID { return lease.ID(xxhash.Sum64String(nodeName)) }

// listVoters returns the region's nodes that serve viewers, which are those with the ticket keys.
func listVoters(deployment *config.Config, region string) []config.Node {
	return slices.DeleteFunc(deployment.ListNodes(), func(node config.Node) bool { return node.Region != region || node.ViewerAddress == "" })
}

// NeedsAgent reports whether entry has a service address, or may have to vote on one.
func NeedsAgent(deployment *config.Config, entry config.Node) bool {
	return entry.ViewerAddress != "" && slices.ContainsFunc(append(listVoters(deployment, entry.Region), entry), config.Node.HasServiceAddress)
}

func newPlan(configuration *Configuration, entry config.Node, previousAddresses map[lease.ID]string) *plan {
	voters := listVoters(configuration.deployment, entry.Region)
	p := &plan{
		Configuration: configuration, nodes: map[lease.ID]config.Node{}, owners: map[netip.Addr]config.Node{}, addresses: map[lease.ID]string{},
		ownerships: map[netip.Addr]lease.Ownership{},
	}
	maps.Copy(p.addresses, previousAddresses)
	for _, node := range slices.Concat([]config.Node{entry}, voters) {
		id := computeID(node.Name)
		p.nodes[id], p.addresses[id] = node, node.Address
		for _, address := range node.ServiceAddresses.List() {
			p.owners[address] = node
		}
	}
	region := slices.DeleteFunc(slices.Collect(maps.Keys(p.addresses)), func(id lease.ID) bool { return id == computeID(entry.Name) })
	for _, address := range entry.ServiceAddresses.List() {
		p.ownerships[address] = lease.Ownership{Group: selectGroup(voters, entry), Region: region}
		p.owners[address] = entry
	}
	return p
}

// markReassigned returns a copy of p in which entry yields each of its addresses that deployment gives to another node.
func (p *plan) markReassigned(deployment *config.Config, entry config.Node) *plan {
	next, voters := *p, listVoters(deployment, entry.Region)
	next.ownerships = map[netip.Addr]lease.Ownership{}
	for address, ownership := range p.ownerships {
		ownership.IsReassigned = slices.ContainsFunc(voters, func(node config.Node) bool {
			return node.Name != entry.Name && slices.Contains(node.ServiceAddresses.List(), address)
		})
		next.ownerships[address] = ownership
	}
	return &next
}

// coversHost reports whether viewer.crt is valid for the viewers of owner.
func (p *plan) coversHost(owner config.Node) bool {
	host, _, _ := net.SplitHostPort(owner.ViewerAddress) // The configuration is valid.
	return p.certificate.VerifyHostname(host) == nil
}

// computeRingPosition prefers the service address to the name, so that an address keeps its voters when it changes its node.
func computeRingPosition(node config.Node) uint64 {
	if node.HasServiceAddress() {
		return xxhash.Sum64(node.ServiceAddresses.List()[0].AsSlice())
	}
	return uint64(computeID(node.Name))
}

// identifyMachine returns the same text for all nodes of one machine. Behind a NAT, several machines can have one host.
func identifyMachine(node config.Node) string {
	listenAddress, _ := netip.ParseAddrPort(node.ListenAddress) // A name or a wildcard tells no machines apart.
	if address := listenAddress.Addr(); address.IsGlobalUnicast() && address.String() != node.GetHost() {
		return strings.ToLower(node.GetHost()) + " " + address.String()
	}
	return strings.ToLower(node.GetHost())
}

// selectGroup takes one node of each other machine, in the order of a hash ring. So each node
// is in about as many groups as a group has members, and an added node changes one member of a group.
func selectGroup(voters []config.Node, owner config.Node) lease.Group {
	ownerID, origin := computeID(owner.Name), computeRingPosition(owner)
	slices.SortFunc(voters, func(a, b config.Node) int {
		return cmp.Compare(computeRingPosition(a)-origin, computeRingPosition(b)-origin)
	})
	hasMember := map[string]bool{identifyMachine(owner): true}
	selectNodes := func(isEligible func(config.Node) bool) (ids []lease.ID) {
		for _, node := range voters {
			if host := identifyMachine(node); !hasMember[host] && node.Name != owner.Name && isEligible(node) {
				ids, hasMember[host] = append(ids, computeID(node.Name)), true
			}
		}
		return ids
	}
	successors := selectNodes(func(node config.Node) bool { return node.Role == owner.Role && node.HasServiceAddress() })
	return lease.NewGroup(ownerID, successors, selectNodes(func(config.Node) bool { return true }))
}

// listSocketAddresses returns the service addresses of entry with its viewer port.
func listSocketAddresses(entry config.Node) (addresses []netip.AddrPort) {
	// The configuration is valid.
	_, portText, _ := net.SplitHostPort(entry.ViewerListenAddress)
	port, _ := strconv.ParseUint(portText, 10, 16)
	for _, address := range entry.ServiceAddresses.List() {
		addresses = append(addresses, netip.AddrPortFrom(address, uint16(port)))
	}
	return addresses
}
