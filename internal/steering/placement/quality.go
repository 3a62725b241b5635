package placement

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
)

const (
	// minSampleViewerCount is the fewest viewers whose mean can mark a path as
	// worse. One or two lossy viewers say nothing about the edge.
	minSampleViewerCount = 3
	// sampleTimeout is how long a path's last measurement stands without a new one.
	sampleTimeout = time.Minute
	// maxSampleCount bounds the networks remembered per edge.
	maxSampleCount = 4 * loadreport.MaxNetworkCount
	// pathProbeInterval is the time between joins sent over an avoided path that has too few viewers to measure it.
	pathProbeInterval = loadreport.Interval

	// A path is worse when it exceeds its peers by these margins, which are about
	// the least that shows in join time or in repair overhead.
	minExcessRTT  = 20 * time.Millisecond
	minExcessLoss = 0.03
	// relativeMargin adds to the margins in proportion to the peers' value.
	relativeMargin = 0.25

	// An edge is degraded if its viewers on worse paths outnumber those on other compared paths
	// by degradedFraction of all its viewers, and by minDegradedViewerCount. Chance does not cause that.
	degradedFraction       = 0.25
	minDegradedViewerCount = 20
)

// networkSample is the last measurement of the path between one edge and one client network.
type networkSample struct {
	loadreport.NetworkQuality
	time time.Duration
	// confirmedRTT and confirmedLoss are the values that comparePaths uses.
	confirmedRTT  time.Duration
	confirmedLoss float64
}

// newNetworkSample confirms a sample only as far as previous agrees, so a path
// turns worse after two reports and recovers after one. With one, a change that
// affects all edges would count against the first edge to report it.
func newNetworkSample(now time.Duration, quality loadreport.NetworkQuality, previous *networkSample) networkSample {
	return networkSample{
		NetworkQuality: quality, time: now,
		confirmedRTT: min(quality.RTT, previous.RTT), confirmedLoss: min(quality.Loss, previous.Loss),
	}
}

// isWorseThan allows for sampling error by assuming that single viewers vary by as much as the peers' mean.
func (s *networkSample) isWorseThan(peerRTT time.Duration, peerLoss float64) bool {
	factor := 1 + relativeMargin + 1/math.Sqrt(float64(s.ViewerCount))
	return s.confirmedRTT > time.Duration(factor*float64(peerRTT))+minExcessRTT || s.confirmedLoss > factor*peerLoss+minExcessLoss
}

// avoidance is the set of edges to avoid for one client network. nil is the empty set.
type avoidance struct {
	edges []*edge
	// isAvoided is indexed by edge.index.
	isAvoided []bool
}

func (a *avoidance) containsEdge(e *edge) bool { return a != nil && a.isAvoided[e.index] }

func newAvoidance(edges []*edge, shouldAvoid func(*edge) bool) *avoidance {
	avoided := slices.DeleteFunc(slices.Clone(edges), func(e *edge) bool { return !shouldAvoid(e) })
	if len(avoided) == 0 {
		return nil
	}
	result := &avoidance{edges: avoided, isAvoided: make([]bool, len(edges))}
	for _, e := range avoided {
		result.isAvoided[e.index] = true
	}
	return result
}

// qualityTable knows which edges are worse than their peers, per client network.
type qualityTable struct {
	byNetwork map[uint32]*avoidance
	// general applies to networks without measurements: the edges that are worse
	// for most of their viewers.
	general *avoidance
	isStale bool
}

// invalidate discards the sets, whose indexes a change of membership breaks.
func (t *qualityTable) invalidate() { *t = qualityTable{isStale: true} }

func (t *qualityTable) getAvoidance(network uint32) *avoidance {
	if avoided, isMeasured := t.byNetwork[network]; isMeasured {
		return avoided
	}
	return t.general
}

func (t *qualityTable) recordSamples(now time.Duration, e *edge, networks []loadreport.NetworkQuality) {
	t.isStale = t.isStale || len(networks)+len(e.samples) > 0
	maps.DeleteFunc(e.samples, func(_ uint32, sample networkSample) bool { return now-sample.time > sampleTimeout })
	if e.samples == nil {
		e.samples = map[uint32]networkSample{}
	}
	for _, quality := range networks {
		previous, isKnown := e.samples[quality.Network]
		if quality.ViewerCount >= minSampleViewerCount && (isKnown || len(e.samples) < maxSampleCount) {
			e.samples[quality.Network] = newNetworkSample(now, quality, &previous)
		}
	}
}

// pathKey names the path between an edge and a client network.
type pathKey struct {
	edge    *edge
	network uint32
}

// rebuildAvoidances recomputes the sets if a sample changed.
func (t *qualityTable) rebuildAvoidances(edges []*edge) {
	if !t.isStale {
		return
	}
	isWorse := comparePaths(edges)
	// worseMargins is, per edge, its viewers on worse paths minus its other compared viewers.
	worseMargins := make([]int, len(edges))
	worseNetworkCounts := make([]int, len(edges))
	*t = qualityTable{byNetwork: map[uint32]*avoidance{}}
	for path, isWorsePath := range isWorse {
		t.byNetwork[path.network] = nil
		viewerCount := path.edge.samples[path.network].ViewerCount
		if isWorsePath {
			worseMargins[path.edge.index] += viewerCount
			worseNetworkCounts[path.edge.index]++
		} else {
			worseMargins[path.edge.index] -= viewerCount
		}
	}
	// One bad network may be one bad peering link, which says nothing about other networks.
	t.general = newAvoidance(edges, func(e *edge) bool { return worseMargins[e.index] > 0 && worseNetworkCounts[e.index] > 1 })
	for _, e := range edges {
		e.isDegraded = t.general.containsEdge(e) &&
			float64(worseMargins[e.index]) >= max(minDegradedViewerCount, degradedFraction*float64(e.report.ViewerCount))
	}
	for network := range t.byNetwork {
		t.byNetwork[network] = newAvoidance(edges, func(e *edge) bool {
			isWorsePath, isCompared := isWorse[pathKey{e, network}]
			return isWorsePath || !isCompared && t.general.containsEdge(e)
		})
	}
}

// comparePaths classifies every path whose network has measurements from at least
// two edges. The reference is the lower quartile, so that it holds when most edges degrade.
func comparePaths(edges []*edge) map[pathKey]bool {
	edgesByNetwork := map[uint32][]*edge{}
	for _, e := range edges {
		for network := range e.samples {
			edgesByNetwork[network] = append(edgesByNetwork[network], e)
		}
	}
	isWorse := map[pathKey]bool{}
	for network, peers := range edgesByNetwork {
		if len(peers) < 2 {
			continue
		}
		rtts, losses := make([]time.Duration, len(peers)), make([]float64, len(peers))
		for i, e := range peers {
			rtts[i], losses[i] = e.samples[network].RTT, e.samples[network].Loss
		}
		slices.Sort(rtts)
		slices.Sort(losses)
		quartileIndex := (len(peers) - 1) / 4
		for _, e := range peers {
			sample := e.samples[network]
			isWorse[pathKey{e, network}] = sample.isWorseThan(rtts[quartileIndex], losses[quartileIndex])
		}
	}
	return isWorse
}

// needsPathProbe reports whether e, which is avoided for network, should get a
// viewer anyway because its last report did not measure that path.
func (e *edge) needsPathProbe(now time.Duration, network uint32) bool {
	sample, isKnown := e.samples[network]
	return isKnown && sample.time < e.receiveTime && now >= e.nextPathProbeTime
}
