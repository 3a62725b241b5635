package placement

import (
	"cmp"
	"time"
)

// See journal/neighbor-discovery.md for these values.
const (
	// firstProbeCount regions per tick get their first probe, so 1,000 take 6.25 s. Later probes are limited to one per tick.
	firstProbeCount = 40
	// A probe is repeated after distanceLifetime, or after searchSummaryInterval if it has failed.
	distanceLifetime = 5 * time.Minute
	// probeMargin is added to a probe's RTT. That of a summary includes its processing, so a neighbor would otherwise keep losing its rank to equally distant regions.
	probeMargin = 3 * time.Millisecond
)

// listDueDistanceProbes returns the names of the regions whose RTT should be measured now.
func (p *Placer) listDueDistanceProbes(now time.Duration) (names []string) {
	if len(p.regions) <= minNeighborCount {
		p.unprobedRegions = nil
		return nil // All are neighbors, and their summaries measure the RTT.
	}
	due := p.unprobedRegions[:min(firstProbeCount, len(p.unprobedRegions))]
	if p.unprobedRegions = p.unprobedRegions[len(due):]; len(due) == 0 && now >= p.nextProbeTime {
		first := p.regions[0]
		for _, r := range p.regions {
			if r.nextProbeTime < first.nextProbeTime {
				first = r
			}
		}
		if p.nextProbeTime = first.nextProbeTime; now >= first.nextProbeTime {
			due = []*remoteRegion{first}
		}
	}
	for _, r := range due {
		r.nextProbeTime, names = now+distanceLifetime, append(names, r.Name)
	}
	return names
}

// HandleDistance records the result of a probe that Tick asked for. rtt is 0 if no steering node of region answered.
func (p *Placer) HandleDistance(now time.Duration, region string, rtt time.Duration) {
	switch r := p.findRemote(region); {
	case r == nil:
	case rtt == 0:
		p.scheduleDistanceProbe(r, now+searchSummaryInterval)
	case !r.wasAvailableAt(now):
		r.rtt, p.isOrderOutdated = rtt+probeMargin, true
	}
}

func (p *Placer) scheduleDistanceProbe(r *remoteRegion, probeTime time.Duration) {
	r.nextProbeTime, p.nextProbeTime = probeTime, min(p.nextProbeTime, probeTime)
}

// HandleSummaryRequest records that a node of region has asked for the local summary. That region is
// near, or serves local viewers. If it has started after its probe, it need not wait for those of all dead regions.
func (p *Placer) HandleSummaryRequest(now time.Duration, region string) {
	if r := p.findRemote(region); r != nil {
		if p.extendInterest(r, &r.requesterEndTime, now+summaryTimeout); r.rtt == 0 {
			p.scheduleDistanceProbe(r, 0)
			if len(p.regions) <= minNeighborCount {
				r.hasBeenFetched = false // A summary replaces the probe, so that is due.
			}
		}
	}
}

// compareDistances orders regions by RTT, with the unmeasured ones last.
func compareDistances(a, b *remoteRegion) int {
	if a.rtt == 0 || b.rtt == 0 {
		return cmp.Compare(b.rtt, a.rtt)
	}
	return cmp.Compare(a.rtt, b.rtt)
}
