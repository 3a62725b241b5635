package placement_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/steering/placement"
)

// newFleetWithRestrictedRegions returns two public regions, and then two restricted ones.
func newFleetWithRestrictedRegions(seed uint64) *simulation {
	s := newFleet(seed, slices.Repeat([][]int64{repeatCapacity(3, 1000)}, 4)...)
	s.regions[2].isRestricted, s.regions[3].isRestricted = true, true
	for _, region := range s.regions {
		for _, node := range region.nodes {
			node.SetRemoteRegions(s.listOtherRegions(region))
		}
		for _, edge := range region.edges {
			edge.report.MaxViewers = 200
		}
	}
	s.runFor(3 * time.Second)
	return s
}

// expectNoForeignCandidate asks a random node for a viewer with a random home, edge and reason.
func (s *simulation) expectNoForeignCandidate(t *testing.T) {
	drawRegion := func() *simulatedRegion { return s.regions[s.random.IntN(len(s.regions))] }
	asked, home := drawRegion(), drawRegion()
	request := placement.Request{
		ID: s.random.Uint64(), Channel: "final", IsOutsider: asked.isRestricted && asked != home, HasPlayed: s.random.IntN(2) == 0,
		Reason:      []wire.JoinReason{wire.ReasonJoin, wire.ReasonFailover, wire.ReasonLeave, wire.ReasonRebalance}[s.random.IntN(4)],
		CurrentEdge: wire.ComputeEdgeID(drawRegion().edges[0].report.Name),
	}
	if home != asked {
		request.HomeRegion = home.name
	}
	if request.Reason == wire.ReasonLeave {
		request.Excluded = []wire.EdgeID{request.CurrentEdge}
	}
	decision := asked.nodes[0].Place(s.now, &request)
	candidates := decision.AppendCandidates(nil, netip.Addr{})
	if reserve, isFound := asked.nodes[0].ChooseReserve(s.now, candidates); isFound {
		candidates = append(candidates, reserve)
	}
	for _, candidate := range candidates {
		if region := s.edges[candidate.ID].region; region.isRestricted && region != home {
			t.Fatalf("at %v, %s offers an edge of %s for %+v", s.now, asked.name, region.name, request)
		}
	}
}

func TestRestrictedRegionGetsNoOutsider(t *testing.T) {
	for name, startFault := range map[string]func(*simulation, *simulatedRegion){
		"full":       func(s *simulation, region *simulatedRegion) { s.fillRegion(region, 1.5, 5*time.Second) },
		"dead":       (*simulation).failRegion,
		"cut off":    func(_ *simulation, region *simulatedRegion) { region.isCutOff = true },
		"edges dead": func(s *simulation, region *simulatedRegion) { s.failRegion(region); region.isDown = false },
		"overloaded": func(_ *simulation, region *simulatedRegion) {
			for _, edge := range region.edges {
				edge.report.Capacity /= 5
				edge.ledger.SetLimits(float64(edge.report.Capacity), 1<<30)
			}
		},
	} {
		t.Run("public regions "+name, func(t *testing.T) {
			runOnSeeds(t, func(t *testing.T, seed uint64) {
				s := newFleetWithRestrictedRegions(seed)
				s.repeatEvent(50*time.Millisecond, func() { s.expectNoForeignCandidate(t) })
				s.fillFleet(0.3)
				startFault(s, s.regions[0])
				s.runFor(10 * time.Second)
				startFault(s, s.regions[1])
				s.runFor(25 * time.Second)
				for _, edge := range s.edges {
					if edge.region.isRestricted && slices.ContainsFunc(edge.viewers, func(viewer *simulatedViewer) bool { return viewer.home != edge.region }) {
						t.Errorf("%s has a viewer of another region", edge.report.Name)
					}
				}
			})
		})
	}
}

func TestViewersOfARestrictedRegionUsePublicOnesAndReturn(t *testing.T) {
	runOnSeeds(t, func(t *testing.T, seed uint64) {
		s := newFleetWithRestrictedRegions(seed)
		site := s.regions[2]
		viewerCount := s.fillRegion(site, 0.4, 10*time.Second)
		s.runFor(5 * time.Second)
		s.failRegion(site)
		s.runFor(10 * time.Second)
		if count := countViewers(slices.Concat(s.regions[0].edges, s.regions[1].edges)...); count != viewerCount || s.refusalCount > 0 {
			t.Errorf("the public regions have %d of %d viewers after %d refusals, expected all and none", count, viewerCount, s.refusalCount)
		}
		s.restartRegion(site)
		if s.runFor(time.Minute); countViewers(site.edges...) != viewerCount {
			t.Errorf("%d of %d viewers have returned", countViewers(site.edges...), viewerCount)
		}
	})
}

func TestIdlePublicNodeSendsASubscriberToItsRestrictedRegion(t *testing.T) {
	s := newFleetWithRestrictedRegions(1)
	s.runFor(time.Minute)
	decision := s.regions[0].nodes[0].Place(s.now, &placement.Request{ID: 1, Channel: "final", HomeRegion: s.regions[3].name})
	if region := s.edges[decision.AppendCandidates(nil, netip.Addr{})[0].ID].region; region != s.regions[3] {
		t.Errorf("got an edge of %s, expected %s", region.name, s.regions[3].name)
	}
}
