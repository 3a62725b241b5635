package loadgen

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/netem"
	"github.com/bolero-sports/spillway/internal/bench/scenario"
)

// never is the departure time of a viewer that stays until the run ends.
const never = time.Duration(math.MaxInt64)

// machineIDShift separates the viewer IDs of a run's generators.
const machineIDShift = 32

// visit is one viewer's time on one channel. A channel switch starts another
// visit with the same link.
type visit struct {
	id          uint64
	join, leave time.Duration
	// linkSeed and linkStart reproduce the link's parameters and their changes.
	linkSeed              uint64
	linkStart             time.Duration
	replayOffset          time.Duration
	region, link, channel int32
}

// The streams of a visit's linkSeed that netem.Link does not use.
const (
	clientNetworkStream = 100 + iota
	playerStream
	audioTrackStream
	browserStream
)

// getClientNetwork returns the index of the viewer's client network within its region.
func (v *visit) getClientNetwork(plan *scenario.Scenario) int {
	if plan.ClientNetworkCount == 0 {
		return int(v.link)
	}
	random := netem.NewRandom(v.linkSeed, clientNetworkStream)
	return int(random.DrawFraction() * float64(plan.ClientNetworkCount))
}

func (v *visit) formatNetworkHint(plan *scenario.Scenario) string {
	return fmt.Sprintf("network-%d-%d", v.region, v.getClientNetwork(plan))
}

// isHLS reports whether the viewer is a stock HLS player.
func (v *visit) isHLS(plan *scenario.Scenario) bool {
	random := netem.NewRandom(v.linkSeed, playerStream)
	return random.DrawFraction() < plan.Links[v.link].HLSShare
}

// getPlatformKind reports whether the viewer is the built-in HLS player of a television or phone, and of which kind.
func (v *visit) getPlatformKind(plan *scenario.Scenario) (kind scenario.PlatformKind, isPlatform bool) {
	random := netem.NewRandom(v.linkSeed, playerStream)
	fraction, share := random.DrawFraction(), plan.Links[v.link].HLSShare*plan.HLSPlatformShare
	if fraction >= share {
		return 0, false
	}
	return plan.ChoosePlatformKind(fraction / share), true
}

// isBrowser reports whether a viewer that is no stock HLS player uses WebTransport.
func (v *visit) isBrowser(plan *scenario.Scenario) bool {
	random := netem.NewRandom(v.linkSeed, browserStream)
	return random.DrawFraction() < plan.Links[v.link].WebTransportShare
}

// audienceSlot is one unit of an audience curve, which successive viewers occupy.
type audienceSlot struct{ start, end time.Duration }

// drawVisits returns this generator's whole open-loop schedule, in order of
// join time. It does not depend on the number of shards.
func drawVisits(plan *scenario.Scenario, regionShares []float64, machineIndex int) []visit {
	var visits []visit
	for index := range plan.Audience {
		drawer := newGroupDrawer(plan, &plan.Audience[index], regionShares)
		drawer.random = plan.NewRandom("audience", machineIndex*len(plan.Audience)+index)
		for _, slot := range drawer.drawSlots() {
			visits = drawer.appendVisits(visits, slot)
		}
	}
	slices.SortStableFunc(visits, func(a, b visit) int { return cmp.Compare(a.join, b.join) })
	for index := range visits {
		visits[index].id = uint64(machineIndex)<<machineIDShift | uint64(index)
	}
	return visits
}

// groupDrawer draws the local part of one audience group.
type groupDrawer struct {
	plan                     *scenario.Scenario
	group                    *scenario.Group
	random                   *rand.Rand
	regions, links, channels weights
}

func newGroupDrawer(plan *scenario.Scenario, group *scenario.Group, regionShares []float64) *groupDrawer {
	drawer := &groupDrawer{plan: plan, group: group, regions: computeRegionWeights(plan, group, regionShares)}
	for _, link := range plan.Links {
		drawer.links.addWeight(link.Share)
	}
	for _, channel := range plan.Channels {
		drawer.channels.addWeight(channel.Share)
	}
	return drawer
}

// computeRegionWeights returns, for each region, the part of group that this generator runs there.
func computeRegionWeights(plan *scenario.Scenario, group *scenario.Group, regionShares []float64) (regions weights) {
	for index, region := range plan.Regions {
		switch group.Region {
		case scenario.Any:
			regions.addWeight(region.Share * regionShares[index])
		case index:
			regions.addWeight(regionShares[index])
		default:
			regions.addWeight(0)
		}
	}
	return regions
}

// drawSlots follows the curve: it opens slots at random times where the curve
// rises, and closes random slots where it falls.
func (d *groupDrawer) drawSlots() []audienceSlot {
	// Random rounding keeps the expected total over all generators exact.
	rounding := d.random.Float64()
	scaleCount := func(count int) int { return int(float64(count)*d.regions.getTotal() + rounding) }
	curve := d.group.Viewers
	var closed, open []audienceSlot
	initialCount := scaleCount(curve[0].ViewerCount)
	for index := range initialCount {
		offset := float64(scenario.InitialJoinEnd-scenario.InitialJoinStart) * (float64(index) + rounding) / float64(initialCount)
		open = append(open, audienceSlot{scenario.InitialJoinStart + time.Duration(offset), never})
	}
	for index := 1; index < len(curve); index++ {
		interval := scenario.Range[time.Duration]{Min: curve[index-1].At, Max: curve[index].At}
		count := scaleCount(curve[index].ViewerCount)
		for len(open) < count {
			open = append(open, audienceSlot{interval.Draw(d.random.Float64()), never})
		}
		for len(open) > count {
			chosen, last := d.random.IntN(len(open)), len(open)-1
			closed = append(closed, audienceSlot{open[chosen].start, interval.Draw(d.random.Float64())})
			open[chosen], open = open[last], open[:last]
		}
	}
	return append(closed, open...)
}

// appendVisits fills slot with successive viewers, and splits each at its channel switches.
func (d *groupDrawer) appendVisits(visits []visit, slot audienceSlot) []visit {
	switchInterval := d.group.MeanChannelSwitchInterval
	for start := slot.start; start < min(slot.end, d.plan.Duration); {
		end := min(slot.end, d.drawEnd(start, d.group.MeanSessionDuration))
		current := visit{
			leave: start, linkSeed: d.random.Uint64(), linkStart: start,
			region: d.regions.drawIndex(d.random), link: d.links.drawIndex(d.random), channel: int32(d.group.Channel),
		}
		if d.group.Channel == scenario.Any {
			current.channel = d.channels.drawIndex(d.random)
		}
		for current.leave < min(end, d.plan.Duration) {
			current.join, current.leave = current.leave, end
			current.replayOffset = d.group.ReplayOffset.Draw(d.random.Float64())
			nextChannel := current.channel
			if switchInterval > 0 && d.channels.hasOther(current.channel) {
				current.leave = min(end, d.drawEnd(current.join, switchInterval))
				nextChannel = d.channels.drawOther(d.random, current.channel)
			}
			visits = append(visits, current)
			current.channel = nextChannel
		}
		start = end
	}
	return visits
}

// drawEnd returns the end of an exponential interval, or never if mean is 0.
func (d *groupDrawer) drawEnd(start, mean time.Duration) time.Duration {
	if mean == 0 {
		return never
	}
	return start + 1 + time.Duration(d.random.ExpFloat64()*float64(mean))
}
