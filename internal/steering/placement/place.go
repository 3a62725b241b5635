package placement

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

const (
	// repeatTableSize holds the requests of the last 100 ms at 30,000 joins/s
	// with under 10% collisions. A collision only counts a viewer twice.
	repeatTableSize = 1 << 15
	// repeatTimeout covers a viewer's retransmissions, and ends before it may retry a refusal.
	repeatTimeout = minRetryAfter
)

// Request is one authenticated join.
type Request struct {
	// ID is equal for repeats of a request and otherwise uniformly random.
	ID uint64
	// Client is equal for the requests of one account or device, and otherwise uniformly random; 0 means unknown.
	Client uint64
	// WaitTime is how long the viewer has been looking for an edge; 0 if unknown.
	WaitTime time.Duration
	Channel  string
	// IsChannelUnknown is set if the channel has not started, so that no edge will admit the viewer.
	IsChannelUnknown bool
	// Bitrate is the highest rendition that the viewer will play, in bit/s; 0 means no limit.
	Bitrate int64
	Network uint32
	// HomeRegion is the viewer's region, if it is known and not the local one. The viewer is sent to no other restricted region.
	HomeRegion string
	// IsOutsider is set if the local region is restricted to other viewers.
	IsOutsider bool
	// Excluded lists edges that failed the viewer, most recent last.
	Excluded []wire.EdgeID
	Reason   wire.JoinReason
	// CurrentEdge serves a viewer that asks with wire.ReasonRebalance.
	CurrentEdge wire.EdgeID
	HasPlayed   bool
	// HasHighestRendition is set if that viewer plays the best rendition that it accepts, so that more capacity gains it nothing.
	HasHighestRendition bool
	// IsReplay prefers the edges below loadreport.ReplayFraction of their slots, because the others refuse a replay.
	IsReplay bool
	// UsesTLS excludes the edges whose certificate is invalid. Place clears it if all local ones are, because some players verify none.
	UsesTLS bool

	// Place sets isFirstAttempt.
	isFirstAttempt bool
}

// Decision is the answer to a Request: candidates, or else a time to retry.
// With neither, a viewer that asked with wire.ReasonRebalance stays where it is.
type Decision struct {
	RetryAfter time.Duration
	// Demand is the rate in bit/s charged to the first candidate; 0 if unknown.
	Demand int64
	// IsRemote is set if the first candidate is in another region.
	IsRemote bool
	// MayBeRefused is set if the estimates show the first candidate's region as nearly full or far above its capacity, or the edge seems to have failed.
	MayBeRefused bool
	// IsRepeat is set if the decision was made for an earlier copy of the request.
	IsRepeat bool

	edgeCount uint8
	edges     [wire.MaxCandidateCount]*edge
}

// HasOnlyUnreachableEdges reports whether there are candidates, and each has failed a probe. It needs the lock of AppendCandidates.
func (d *Decision) HasOnlyUnreachableEdges() bool {
	return d.edgeCount > 0 && !slices.ContainsFunc(d.edges[:d.edgeCount], func(e *edge) bool { return !e.health.isUnreachable })
}

// AppendCandidates appends the chosen edges in order of preference; none for a
// refusal. It reads the Placer's state, so the same lock must guard both.
func (d *Decision) AppendCandidates(candidates []wire.Candidate, viewer netip.Addr) []wire.Candidate {
	for _, e := range d.edges[:d.edgeCount] {
		candidates = append(candidates, e.getCandidate(viewer))
	}
	return candidates
}

func (e *edge) getCandidate(viewer netip.Addr) wire.Candidate {
	candidate := e.candidate
	candidate.Address = e.report.SelectAddress(viewer)
	return candidate
}

func (d *Decision) addEdge(e *edge) {
	d.edges[d.edgeCount] = e
	d.edgeCount++
}

type repeatEntry struct {
	requestID  uint64
	expiryTime time.Duration
	decision   Decision
}

// Place decides request. A repeat gets the same decision and is not counted again.
func (p *Placer) Place(now time.Duration, request *Request) Decision {
	entry := &p.repeats[request.ID%repeatTableSize]
	if entry.requestID == request.ID && now < entry.expiryTime {
		entry.decision.IsRepeat = true
		return entry.decision
	}
	*entry = repeatEntry{requestID: request.ID, expiryTime: now + repeatTimeout}
	request.isFirstAttempt = p.recordAttempt(now, request)
	request.UsesTLS = request.UsesTLS && p.requiresValidCertificates()
	choice := p.newRegionChoice(now, request)
	if request.Reason == wire.ReasonRebalance {
		choice.chooseBetterEdges(&entry.decision)
		return entry.decision
	}
	if len(request.Excluded) > 0 && request.Reason != wire.ReasonLeave && !request.IsOutsider {
		p.recordFailureReport(now, request.Excluded[len(request.Excluded)-1], cmp.Or(request.Client, request.ID))
	}
	if choice.chooseCandidates(&entry.decision); entry.decision.edgeCount == 0 {
		entry.decision.RetryAfter = p.ScheduleRetry(now, request.HasPlayed)
	}
	return entry.decision
}

// requiresValidCertificates is false if no local edge has one, so that only players that verify none can play.
func (p *Placer) requiresValidCertificates() bool {
	return len(p.local.edges) == 0 || slices.ContainsFunc(p.local.edges, func(e *edge) bool { return e.supportsTransport(true) })
}

// ScheduleRetry returns the retry-after time for a viewer that is refused. One that has played does not wait behind the new ones.
func (p *Placer) ScheduleRetry(now time.Duration, hasPlayed bool) time.Duration {
	retries := &p.retries
	if hasPlayed {
		retries = &p.resumeRetries
	}
	return retries.scheduleRetry(now, float64(p.settings.RetryRate), p.random)
}

// chooseCandidates applies the overload order: the best region with spare slots, any
// edge that may have a free slot, and edges that seem to have failed if there are no others.
func (c regionChoice) chooseCandidates(decision *Decision) {
	c.addWorkingCandidates(decision)
	if decision.edgeCount == 0 && c.request.IsReplay {
		c.request.IsReplay = false // The estimates may be too high, so the edges decide.
		c.addWorkingCandidates(decision)
	}
	if decision.edgeCount == 0 {
		c.addUnclaimedSlot(decision)
	}
	if decision.edgeCount == 0 && len(c.request.Excluded) > 0 {
		// An excluded edge that still reports may have restarted, or the viewer's own link failed.
		unrestricted := *c.request
		unrestricted.Excluded = nil
		c.addCandidates(c.now, c.local, &unrestricted, decision, wire.MaxCandidateCount)
	}
	if decision.edgeCount == 0 {
		c.addLastResortCandidates(decision)
	}
	// A viewer that replaces its own session, as after renewing its token, has freed a slot that no report shows yet.
	if e := c.local.edgesByID[c.request.CurrentEdge]; decision.edgeCount == 0 && c.request.Reason == wire.ReasonJoin && e != nil &&
		e.state.isUsable() && e.supportsTransport(c.request.UsesTLS) {
		decision.addEdge(e)
		decision.MayBeRefused = true
	}
	if decision.edgeCount == 0 && c.request.HasPlayed {
		c.addReservedSlot(decision)
	}
}

func (c regionChoice) addWorkingCandidates(decision *Decision) {
	if first := c.choosePool(); first != nil {
		c.addRegionCandidates(first, decision)
	}
	if decision.edgeCount == 0 {
		c.addAnyCandidates(decision)
	}
}

// addUnclaimedSlot keeps requests from outweighing the edges' reports. Only first attempts can take a
// reported slot from a first attempt, and viewers' failure reports cannot close the last edge with room.
func (c regionChoice) addUnclaimedSlot(decision *Decision) {
	tryPool := func(source *pool) {
		drawn := drawWeighted(c.random, source.edges, func(e *edge) float64 {
			switch {
			case slices.Contains(c.request.Excluded, e.candidate.ID), !e.supportsTransport(c.request.UsesTLS):
			case e.contradictsSuspension(&c.progress) && !c.request.isFirstAttempt:
				return e.getTicketLimit(0) - e.pending.total.count
			case e.contradictsSuspension(&c.progress), e.state.isUsable() && c.request.isFirstAttempt:
				return e.getUnclaimedSlots()
			}
			return 0
		})
		if drawn != nil {
			decision.addEdge(drawn)
			c.chargeFirstCandidate(c.now, source, c.request, decision)
		}
	}
	if !c.progress.isCutOff {
		tryPool(c.local)
	}
	for _, r := range c.remotes {
		if pending := r.pool.usable.pending; decision.edgeCount == 0 && c.request.isFirstAttempt && pending.count > pending.firstAttemptCount && c.canServe(r) {
			tryPool(r.pool)
		}
	}
}

// addReservedSlot is for a viewer that has lost its slot. It would otherwise stall for as long as new viewers take each free one.
func (c regionChoice) addReservedSlot(decision *Decision) {
	drawn := drawWeighted(c.random, c.local.edges, func(e *edge) float64 {
		if !e.state.isUsable() || e.report.ReservedSlotCount <= 0 || !e.supportsTransport(c.request.UsesTLS) {
			return 0
		}
		return max(e.getMaxFreeSlots(float64(e.report.ReservedSlotCount)), 0)
	})
	if drawn != nil {
		decision.addEdge(drawn)
		c.chargeFirstCandidate(c.now, c.local, c.request, decision)
	}
}

// addRegionCandidates adds a first candidate in first, and further ones there or in other regions.
func (c regionChoice) addRegionCandidates(first *pool, decision *Decision) {
	pools := c.listCandidatePools(first)
	for index, source := range pools {
		if index+1 < len(pools) && pools[index+1] == source {
			continue // One selection serves both.
		}
		if c.addCandidates(c.now, source, c.request, decision, uint8(index+1)); decision.edgeCount == 0 {
			return
		}
	}
	c.addCandidates(c.now, first, c.request, decision, wire.MaxCandidateCount)
}

// addAnyCandidates is for a fleet that the estimates show as full. They may be too
// high, so it spreads viewers over the slots that this node has not handed out itself.
func (c regionChoice) addAnyCandidates(decision *Decision) {
	if !c.progress.isCutOff && c.local.hasFreeSlotFraction(0) {
		c.addRegionCandidates(c.local, decision)
	}
	if drawn := c.drawRemote((*pool).getMaxFreeSlotCount); drawn != nil && decision.edgeCount == 0 {
		c.addRegionCandidates(drawn, decision)
	}
	if !c.progress.isCutOff && decision.edgeCount == 0 {
		c.addRegionCandidates(c.local, decision)
	}
	for _, r := range c.remotes {
		if decision.edgeCount == 0 && r.wasAvailableAt(c.now) && r.pool.getMaxFreeSlotCount() >= 1 {
			c.addRegionCandidates(r.pool, decision)
		}
	}
}

// addCandidates extends decision to maxCount candidates from pool, and charges the first.
func (p *Placer) addCandidates(now time.Duration, pool *pool, request *Request, decision *Decision, maxCount uint8) {
	if pool.usable.capacity == 0 || decision.edgeCount >= maxCount {
		return
	}
	order, keyShare := pool.rings.recordJoin(p.computeKey(pool, request), request.isFirstAttempt, pool.edges)
	s := selection{pool: pool, random: p.random, order: order, excluded: request.Excluded, usesTLS: request.UsesTLS, isMove: request.Reason == wire.ReasonRebalance}
	s.isReplay = request.IsReplay
	s.setBounds(pool.getReachableTotals(), p.settings.Epsilon)
	isFirstPool := decision.edgeCount == 0
	if p.settings.NetworkQuality {
		p.avoidWorsePaths(now, &s, request.Network, decision)
	}
	// Unused tickets lower keyShare, and pendingScale below 1 hides a surge from the bound. Their fraction may belong to any key.
	ringLength := order.getPrefixLength(max(p.settings.RingFactor*keyShare, 1-pool.pendingScale))
	for decision.edgeCount < maxCount {
		if decision.edgeCount == wire.MaxCandidateCount-1 {
			ringLength = len(order.edges) // The last candidate survives the loss of the whole ring.
		}
		s.chosen = decision.edges[:decision.edgeCount]
		if e := p.selectEdge(&s, ringLength); e != nil {
			decision.addEdge(e)
		} else if !s.relaxFilter() {
			break
		}
	}
	if isFirstPool && decision.edgeCount > 0 {
		p.chargeFirstCandidate(now, pool, request, decision)
	}
}

func (p *Placer) selectEdge(s *selection, ringLength int) *edge {
	if p.settings.Algorithm != config.AlgorithmBoundedRings {
		return s.selectWithBaseline(p.settings.Algorithm, p.settings.Epsilon)
	}
	// The last candidate serves when the others are full. Edges with headroom but few slots fill together.
	if len(s.chosen) == wire.MaxCandidateCount-1 {
		if e := s.selectMostFreeSlots(); e != nil {
			return e
		}
	}
	return s.selectBounded(ringLength)
}

// avoidWorsePaths restricts s to the edges with a good path to network, unless
// those are at capacity. It may add an avoided edge to decision as a probe.
func (p *Placer) avoidWorsePaths(now time.Duration, s *selection, network uint32, decision *Decision) {
	avoided := s.pool.quality.getAvoidance(network)
	if avoided == nil {
		return
	}
	preferred := s.pool.open
	for _, e := range avoided.edges {
		if e.isOpen {
			preferred.addEdge(e, -1)
		}
		if decision.edgeCount == 0 && !s.isMove && e.needsPathProbe(now, network) && s.isEligible(e) {
			e.nextPathProbeTime = now + pathProbeInterval
			decision.addEdge(e)
		}
	}
	if preferred.capacity >= 1 && s.pool.getUtilization(&preferred) < max(1, s.bound) {
		s.avoided = avoided
		s.setBounds(&preferred, p.settings.Epsilon)
	}
}

func (p *Placer) chargeFirstCandidate(now time.Duration, pool *pool, request *Request, decision *Decision) {
	weight := 1.0
	if pool.isDemandKnown {
		if request.Bitrate > 0 {
			weight = min(1, float64(request.Bitrate)/pool.meanDemand)
		}
		decision.Demand = int64(weight * pool.meanDemand)
	}
	decision.IsRemote, decision.MayBeRefused = pool != p.local, !decision.edges[0].isOpen || pool.mayRefuseViewers()
	if request.IsChannelUnknown {
		return
	}
	added := placements{count: 1, weight: weight}
	if request.isFirstAttempt {
		added.firstAttemptCount = 1
	}
	pool.chargePlacement(now, decision.edges[0], added)
	if request.isFirstAttempt && decision.edges[0].health.isMissingArrivals() {
		p.refreshLocal(now)
	}
}

// addLastResortCandidates names edges whose state this node cannot know: local ones that seem to have failed,
// because this node may be the one that is cut off, and those of regions that it no longer reaches.
// A viewer that has tried a whole ticket of them gets none, and so an explicit refusal.
func (c regionChoice) addLastResortCandidates(decision *Decision) {
	hasUsableRegion := c.local.usable.capacity > 0 ||
		c.request.IsOutsider && slices.ContainsFunc(c.remotes, func(r *remoteRegion) bool { return r.wasAvailableAt(c.now) })
	if hasUsableRegion && !c.progress.isCutOff || len(c.request.Excluded) >= wire.MaxCandidateCount {
		return
	}
	addEdgeOf := func(source *pool) {
		s := selection{
			pool: source, random: c.random, order: &ringOrder{edges: source.edges},
			excluded: c.request.Excluded, usesTLS: c.request.UsesTLS, chosen: decision.edges[:decision.edgeCount], isLastResort: true,
		}
		if e := s.drawByCapacity(s.isEligible); e != nil && decision.edgeCount < wire.MaxCandidateCount {
			decision.addEdge(e)
			decision.MayBeRefused = true
		}
	}
	for index := range wire.MaxCandidateCount {
		remote := drawWeighted(c.random, c.remotes, func(r *remoteRegion) float64 {
			if r.wasAvailableAt(c.now) && !c.progress.isCutOff {
				return 0 // Its summary shows it as full.
			}
			return r.pool.usable.capacity
		})
		if remote != nil && (c.progress.isCutOff || index == wire.MaxCandidateCount-1) {
			addEdgeOf(remote.pool)
		} else {
			addEdgeOf(c.local)
		}
	}
}

// computeKey hashes the channel and the requested rendition. A viewer without a
// limit moves through all renditions, so such viewers share one key per channel.
func (p *Placer) computeKey(pool *pool, request *Request) uint64 {
	rendition := uint64(request.Bitrate)
	if rendition == 0 && p.settings.DrawRendition {
		var countSum int
		for index, count := range pool.renditionCounts {
			if countSum += count; count > 0 && p.random.IntN(countSum) < count {
				rendition = uint64(index)
			}
		}
	}
	return xxhash.Sum64String(request.Channel) ^ mixBits(rendition)
}
