package steering

import (
	"slices"

	"github.com/bolero-sports/spillway/internal/config"
)

// pageRegionCount is the number of regions whose steering nodes the player page knows.
const pageRegionCount = 3

// listPageSteering returns the nodes at which the player page joins if this one fails: the next
// one of this region, and one of each following unrestricted region. Rotating by this node's index spreads the load.
func (s *server) listPageSteering() (addresses []string) {
	regions := s.env.GetConfig().Regions
	regionIndex := max(0, slices.IndexFunc(regions, func(region config.Region) bool { return region.Name == s.env.Region }))
	nodeIndex := slices.IndexFunc(regions[regionIndex].Steering, func(node config.SteeringNode) bool { return node.Name == s.env.Name })
	for _, region := range slices.Concat(regions[regionIndex:], regions[:regionIndex]) {
		if nodes := region.Steering; len(nodes) > 0 && (!region.IsRestricted || region.Name == s.env.Region) && len(addresses) < pageRegionCount {
			addresses = append(addresses, nodes[(nodeIndex+1)%len(nodes)].ViewerAddress)
		}
	}
	return addresses
}
