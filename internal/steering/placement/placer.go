package placement

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

const (
	// TickInterval is how often the caller must call Placer.Tick.
	TickInterval = 250 * time.Millisecond
	// removalTimeout is how long an unreachable edge that is not in the configuration is remembered.
	removalTimeout = 10 * time.Minute
)

// ErrTooManyEdges is returned for the report of a new edge when the region has MaxEdgeCount.
var ErrTooManyEdges = fmt.Errorf("region already has the maximum of %d edges", MaxEdgeCount)

// Placer is the state of one steering node. It is not safe for concurrent use.
type Placer struct {
	settings Settings
	random   *rand.Rand

	local        *pool
	isConfigured map[wire.EdgeID]bool
	// isRemoved marks the edges that a reload has taken out of the configuration. They get no viewers, and are forgotten once silent.
	isRemoved map[wire.EdgeID]bool
	// massFailureEndTime ends the period in which viewers report most local edges as failed.
	massFailureEndTime time.Duration
	// regions holds all other regions, in the order of compareDistances unless isOrderOutdated is set.
	regions         []*remoteRegion
	isOrderOutdated bool
	regionsByName   map[string]*remoteRegion
	regionsByID     map[wire.RegionID]*remoteRegion
	// unprobedRegions await their first distance probe. No later one is due before nextProbeTime.
	unprobedRegions []*remoteRegion
	nextProbeTime   time.Duration
	// references are asked whether the stream continues when this node loses it.
	references []*remoteRegion
	// interests holds the regions that a request or report has recently named.
	interests []*remoteRegion
	// remotes holds the regions with a summary, in ascending order of RTT.
	remotes []*remoteRegion
	// unrestrictedRemotes has the same order, and restrictedRemotes holds the others by name.
	unrestrictedRemotes []*remoteRegion
	restrictedRemotes   map[string]*remoteRegion
	// emptyPool and choiceRemotes serve newRegionChoice.
	emptyPool     *pool
	choiceRemotes []*remoteRegion
	// searchEndTime ends the search that follows a request from an unknown edge.
	searchEndTime time.Duration
	// feed is this node's own timeline.
	feed     feedState
	progress feedProgress

	retries, resumeRetries retryScheduler
	repeats                []repeatEntry
	clients                []clientEntry
}

// NewPlacer returns a Placer without edges. Equal seeds and inputs give equal decisions.
func NewPlacer(settings Settings, seed uint64) *Placer {
	p := &Placer{
		random:    rand.New(rand.NewPCG(seed, mixBits(seed))),
		repeats:   make([]repeatEntry, repeatTableSize),
		clients:   make([]clientEntry, clientTableSize),
		isRemoved: map[wire.EdgeID]bool{},
	}
	p.local, p.emptyPool = newPool(&p.settings), newPool(&p.settings)
	p.SetSettings(settings)
	return p
}

// SetSettings replaces the settings.
func (p *Placer) SetSettings(settings Settings) {
	if settings.NodeCount != p.settings.NodeCount {
		p.local.pendingScale = float64(settings.NodeCount) // Until reports say otherwise, joins split evenly.
	}
	p.settings = settings
}

// SetConfiguredEdges lists the edges to use before, or without, their reports. Each entry needs Name, HTTPSHost,
// Capacity and MaxViewers. One without a valid Address is used after its report or AddResolvedEdge.
func (p *Placer) SetConfiguredEdges(now time.Duration, edges []loadreport.Report) {
	maps.Copy(p.isRemoved, p.isConfigured)
	p.isConfigured = map[wire.EdgeID]bool{}
	for i := range edges {
		id := wire.ComputeEdgeID(edges[i].Name)
		p.isConfigured[id] = true
		delete(p.isRemoved, id)
		if edges[i].Address.IsValid() {
			p.local.findOrAddEdge(now, &edges[i])
		}
	}
	p.local.removeEdges(func(e *edge) bool { return !e.hasReport && !p.isConfigured[e.candidate.ID] })
	maps.DeleteFunc(p.isRemoved, func(id wire.EdgeID, _ bool) bool { return p.local.edgesByID[id] == nil })
	p.refreshLocal(now)
}

// AddResolvedEdge supplies the Address that an entry of SetConfiguredEdges lacked.
func (p *Placer) AddResolvedEdge(now time.Duration, resolved *loadreport.Report) {
	p.local.findOrAddEdge(now, resolved)
	p.refreshLocal(now)
}

// HandleReport stores the report of a local edge, and returns the reply to it.
func (p *Placer) HandleReport(now time.Duration, report *loadreport.Report) (loadreport.Reply, error) {
	if err := report.Validate(); err != nil {
		return loadreport.Reply{}, err
	}
	reporter := p.local.findOrAddEdge(now, report)
	if reporter == nil {
		return loadreport.Reply{}, ErrTooManyEdges
	}
	p.local.applyReport(now, reporter, report, p.settings.NodeCount)
	p.refreshLocal(now)

	reply := loadreport.Reply{PeersAhead: reporter.isLagging(&p.progress), IsConfigured: p.isConfigured[reporter.candidate.ID], Moves: p.buildMoveOffer(now, reporter)}
	reply.ArePeersFaster = reply.PeersAhead && reporter.health.isSlowerThanPeers
	if p.local.isDemandKnown {
		reply.MeanDemand = int64(p.local.meanDemand)
	}
	return reply, nil
}

// HasLocalEdge reports whether the edge with id is known in this region, and has not been removed.
func (p *Placer) HasLocalEdge(id wire.EdgeID) bool {
	e := p.local.edgesByID[id]
	return e != nil && !p.isEdgeRemoved(e)
}

func (p *Placer) isEdgeRemoved(e *edge) bool {
	return p.isRemoved[e.candidate.ID] || e.report.WasConfigured && !p.isConfigured[e.candidate.ID]
}

func (p *Placer) refreshLocal(now time.Duration) {
	p.local.mayHaveLostEdge = false
	for _, e := range p.local.edges {
		e.report.Draining = e.report.Draining || p.isEdgeRemoved(e)
		p.progress.includeNode(&e.feed)
		p.local.mayHaveLostEdge = p.local.mayHaveLostEdge || e.isOverdue(now)
	}
	p.progress.isCutOff = p.detectCutOff(now)
	p.local.refreshStates(now, reportTimeout, &p.progress)
}

// Tasks is the I/O that a Tick asks for.
type Tasks struct {
	// ProbeEdges names local edges whose readiness to check, for HandleProbe.
	ProbeEdges []string
	// ProbeRegions names regions whose RTT to measure, for HandleDistance.
	ProbeRegions []string
	// FetchSummaries each need one call of HandleSummary or HandleSummaryFailure.
	FetchSummaries []SummaryRequest
}

// Tick applies timeouts and compares network quality.
func (p *Placer) Tick(now time.Duration) Tasks {
	p.local.removeEdges(func(e *edge) bool {
		if p.isEdgeRemoved(e) {
			return e.isSilent(now, reportTimeout)
		}
		return e.health.isUnreachable && now-e.receiveTime > removalTimeout && !p.isConfigured[e.candidate.ID]
	})
	p.local.assumeMeanLoad(now)
	p.refreshLocal(now)
	p.local.quality.rebuildAvoidances(p.local.edges)
	return Tasks{ProbeEdges: p.listDueProbes(now), ProbeRegions: p.listDueDistanceProbes(now), FetchSummaries: p.listDueSummaries(now)}
}
