package relay

import (
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/node"
)

// fallbackShieldCount bounds the connections that an edge opens while the whole
// origin is down, when it searches all its upstreams for a current one.
const fallbackShieldCount = 3

// NewForEdge is NewOverShields for an edge, which cannot work without a shield, and follows referrals to the other edges of its region.
func NewForEdge(env *node.Environment) (*Relay, error) {
	if len(ListShields(env.GetConfig(), env.Region, env.Name)) == 0 {
		return nil, fmt.Errorf("edge %q needs a shield, but no region has one", env.Name)
	}
	return newOverShields(env, func(name string) string {
		for _, edge := range env.GetRegion().Edges {
			if edge.Name == name {
				return "https://" + edge.Address
			}
		}
		return ""
	}), nil
}

// NewOverShields returns a Relay over the shields of env's region, and a few of
// other regions as a fallback. It follows reloads of the configuration.
func NewOverShields(env *node.Environment) *Relay { return newOverShields(env, nil) }

func newOverShields(env *node.Environment, findPeerURL func(name string) string) *Relay {
	listUpstreams := func(deployment *config.Config) []Upstream { return ListShields(deployment, env.Region, env.Name) }
	return newForNode(env, Options{Cache: env.GetConfig().Edge.Cache.SplitSizes(), FindPeerURL: findPeerURL}, listUpstreams)
}

// NewForShield returns a Relay over the origin replicas, or over the shields of its region's parents. It follows reloads of the configuration.
func NewForShield(env *node.Environment) *Relay {
	listUpstreams := func(deployment *config.Config) []Upstream { return ListShieldUpstreams(deployment, env.Region) }
	return newForNode(env, Options{Cache: env.GetConfig().Shield.Cache, FollowsAll: true, FetchUpcoming: true}, listUpstreams)
}

func newForNode(env *node.Environment, options Options, listUpstreams func(*config.Config) []Upstream) *Relay {
	options.Name, options.HTTPClient, options.Logger, options.Metrics = env.Name, env.HTTPClient, env.Logger, env.Metrics
	options.Upstreams = listUpstreams(env.GetConfig())
	relay := New(options)
	env.OnReload(func(deployment *config.Config) { relay.SetUpstreams(listUpstreams(deployment)) })
	return relay
}

func newUpstream(name, address string, tier Tier) Upstream {
	return Upstream{Name: name, URL: "https://" + address, Tier: tier}
}

// ListShields returns the shields of regionName in configuration order, then one
// shield of each of the next unrestricted regions. edgeName selects that shield, so that a
// region that fails over spreads its edges.
func ListShields(deployment *config.Config, regionName, edgeName string) []Upstream {
	regions := deployment.Regions
	homeIndex := slices.IndexFunc(regions, func(region config.Region) bool { return region.Name == regionName })
	var upstreams []Upstream
	for _, shield := range regions[homeIndex].Shields {
		upstreams = append(upstreams, newUpstream(shield.Name, shield.Address, TierNear))
	}
	maxCount := len(upstreams) + fallbackShieldCount
	for offset := 1; offset < len(regions) && len(upstreams) < maxCount; offset++ {
		if region := &regions[(homeIndex+offset)%len(regions)]; len(region.Shields) > 0 && !region.IsRestricted {
			shield := region.Shields[xxhash.Sum64String(edgeName)%uint64(len(region.Shields))]
			upstreams = append(upstreams, newUpstream(shield.Name, shield.Address, TierFallback))
		}
	}
	return upstreams
}
