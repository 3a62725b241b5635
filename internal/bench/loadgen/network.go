package loadgen

import (
	"cmp"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/bolero-sports/spillway/internal/bench/netem"
	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/viewer"
)

// network is what all shards share: the servers, their egress queues and the link classes.
type network struct {
	servers          []server
	serversByAddress map[netip.AddrPort]*server
	// external is nil unless the generator comes from NewExternal.
	external             *externalServers
	linkClasses          []netem.LinkClass
	references           *referenceCache
	assignedAddressCount atomic.Uint32
	// steering holds, for the viewers of each region, the steering nodes of all regions, nearest first.
	steering [][][]viewer.PeerID
	// sharedLinks holds those of each region's viewers.
	sharedLinks [][]*netem.SharedLink
}

// server is a node that viewers talk to.
type server struct {
	node    int
	region  int
	address netip.AddrPort
	// host is the address or name in a URL.
	host   string
	isEdge bool
	// capacity is an edge's egress rate, and share the expected part of its viewers that this generator has.
	capacity, share float64

	// mutex guards queue, which is created by the edge's first packet.
	mutex sync.Mutex
	queue *netem.EgressQueue
}

func (s *server) getPeerID() viewer.PeerID { return viewer.PeerID(s.node + 1) }

// lockQueue locks the mutex, and sets the rate at which the egress queue drains.
func (s *server) lockQueue(capacityFactor float64) {
	s.mutex.Lock()
	if s.queue == nil {
		s.queue = netem.NewEgressQueue(s.capacity)
	}
	// A generator sees only its own viewers' packets. Their bursts leave at the edge's full rate, and one viewer can exceed the
	// generator's share, so that applies only while the uplink is narrowed. The capacity check sums the bytes of all generators.
	if capacityFactor < 1 {
		capacityFactor *= s.share
	}
	s.queue.SetCapacity(s.capacity * capacityFactor)
}

func newNetwork(config *Config) *network {
	plan := config.Scenario
	n := &network{servers: make([]server, len(plan.Nodes)), serversByAddress: make(map[netip.AddrPort]*server)}
	n.references = newReferenceCache(plan.BuildPlan())
	steeringByRegion := make([][]viewer.PeerID, len(plan.Regions))
	for index, node := range plan.Nodes {
		if node.Role != scenario.RoleEdge && node.Role != scenario.RoleSteering {
			continue
		}
		server := &n.servers[index]
		server.node, server.region, server.address = index, node.Region, config.ViewerAddresses[index]
		server.host, server.isEdge = server.address.String(), node.Role == scenario.RoleEdge
		server.capacity, server.share = float64(node.Capacity), cmp.Or(config.RegionShares[node.Region], 1)
		if config.Router != nil && config.Router.IsLocal(index) {
			server.share = 1
		}
		n.serversByAddress[server.address] = server
		if !server.isEdge {
			steeringByRegion[node.Region] = append(steeringByRegion[node.Region], server.getPeerID())
		}
	}
	for region := range plan.Regions {
		n.steering = append(n.steering, sortByDistance(plan, region, steeringByRegion))
	}
	for index := range plan.Links {
		n.linkClasses = append(n.linkClasses, convertLinkClass(&plan.Links[index]))
	}
	n.sharedLinks = make([][]*netem.SharedLink, len(plan.Regions))
	for _, entry := range plan.SharedLinks {
		shared := &netem.SharedLink{Start: entry.At, End: entry.At + entry.Duration, RateFactor: entry.RateFactor}
		for region := range plan.Regions {
			if entry.Region == scenario.Any || entry.Region == region {
				n.sharedLinks[region] = append(n.sharedLinks[region], shared)
			}
		}
	}
	return n
}

func (n *network) newLink(visit *visit) netem.Link {
	link := netem.NewLink(&n.linkClasses[visit.link], visit.linkSeed, visit.linkStart)
	link.Shared = n.sharedLinks[visit.region]
	return link
}

// sortByDistance orders one value for each region: that of origin first, then by round-trip time from it.
func sortByDistance[T any](plan *scenario.Scenario, origin int, values []T) []T {
	var others []int
	for region := range values {
		if region != origin {
			others = append(others, region)
		}
	}
	slices.SortStableFunc(others, func(a, b int) int {
		return cmp.Compare(plan.GetRegionRTT(origin, a), plan.GetRegionRTT(origin, b))
	})
	sorted := []T{values[origin]}
	for _, region := range others {
		sorted = append(sorted, values[region])
	}
	return sorted
}

// convertLinkClass returns the model of a scenario's link class.
func convertLinkClass(link *scenario.Link) netem.LinkClass {
	class := netem.LinkClass{
		Bandwidth:                   *convertRange(&link.Bandwidth),
		UpstreamBandwidth:           *convertRange(&link.UpstreamBandwidth),
		Jitter:                      link.Jitter,
		Loss:                        *convertRange(&link.Loss),
		BurstTimeFraction:           link.BurstLoss.TimeFraction,
		MeanBurstDuration:           link.BurstLoss.MeanDuration,
		QueueDepth:                  link.QueueDepth,
		MeanBandwidthChangeInterval: link.MeanBandwidthChangeInterval,
	}
	class.RTT.Min, class.RTT.Max = link.RTT.Min, link.RTT.Max
	for _, change := range link.Changes {
		class.Changes = append(class.Changes, netem.LinkChange{
			At: change.At, Bandwidth: convertRange(change.Bandwidth), Loss: convertRange(change.Loss),
		})
	}
	return class
}

func convertRange[T ~int64 | ~float64](values *scenario.Range[T]) *netem.Range[float64] {
	if values == nil {
		return nil
	}
	return &netem.Range[float64]{Min: float64(values.Min), Max: float64(values.Max)}
}
