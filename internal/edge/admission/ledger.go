package admission

import (
	"math"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/transport/owners"
	"github.com/bolero-sports/spillway/internal/transport/pacing"
)

const (
	// floorFraction of capacity may be reserved as floors. The rest covers size variation.
	floorFraction = 0.91
	// grantFraction of capacity is shared as renditions. It is below floorFraction
	// because larger segments queue longer, and joins must still find room.
	grantFraction = 0.88
	// overcommitFraction of capacity, granted for one segment, would use up about half of a viewer's buffer.
	overcommitFraction = 1.4
	// overcommitDuration lets every viewer report, so that the last ones step down although the others have ended the excess.
	overcommitDuration = 1500 * time.Millisecond
	// With floors under minCatchUpFloorFraction of the capacity, the lowest rendition would leave the uplink idle while viewers wait.
	minCatchUpFloorFraction = 1.0 / 3
	// floorTolerance covers the change of one rendition's wire rate between two segments.
	floorTolerance = 0.1
	// raiseHysteresis keeps a raised viewer on its rendition while the fair share moves slightly.
	raiseHysteresis = 0.03
	// rebalancedPriorityTime is how long a viewer that moved for a better rendition keeps at least its former one, and is the last to step down to that.
	rebalancedPriorityTime = 10 * time.Second
	// Renditions give way so that the backlog clears within backlogClearTime.
	backlogClearTime = 2 * time.Second
	// maxCutBacklogRatio times backlogClearTime at the capacity bounds the backlog that a cut adds, during which joins are refused.
	maxCutBacklogRatio = 1.5
	// joinBufferSegments is how much more than its rate a new viewer receives at first.
	joinBufferSegments = 2
	// Joins are refused while the backlog would take the whole capacity more than maxBacklogSegments
	// segment durations. At twice that, the last viewer's segment ends after its deadline.
	maxBacklogSegments = 0.5
)

// GetGrant returns the wire rate of the viewer's current rendition.
func (s *Session) GetGrant() float64 { return s.grant }

// GetRendition returns the result of the latest Grant.
func (s *Session) GetRendition() int { return int(s.rendition) }

// IsLimited reports whether the edge's capacity holds the viewer below the rendition that its link carries.
func (s *Session) IsLimited() bool { return s.isMeasured && !s.isIdle && s.grant < s.demand }

// Request describes a viewer that asks for admission.
type Request struct {
	Viewer
	// Floor is the wire rate of the lowest rendition.
	Floor float64
	// Demand is the rate at which the viewer counts until its first Grant.
	Demand float64
	// Rendition is the index of the one that the viewer plays. Only a rebalanced viewer has a claim to it.
	Rendition uint8
	// SegmentDuration is set if the viewer has no buffer yet, and so receives several segments at once.
	SegmentDuration time.Duration
	Replay          bool
}

// Load is a snapshot of a Ledger.
type Load struct {
	Capacity, FloorCapacity float64
	// LinkCapacity is Capacity without the CPU's limit. Pacing follows it, because a slower response frees no CPU time.
	LinkCapacity           float64
	Floor, Demand, Granted float64
	// OfferedFloorCapacity is the FloorCapacity that a viewer from a new address prefix meets.
	OfferedFloorCapacity float64
	// JoinFloor is Floor at the viewers' admission, before repair or a player's fixed rendition raised it.
	JoinFloor float64
	// MeanDemand is the mean over viewers with a measured link; 0 without any.
	MeanDemand              float64
	ViewerCount, MaxViewers int
	RenditionViewerCounts   [media.MaxRenditionCount]int
	// DepartureCount is the number of reservations released so far. TurnoverCount omits those that left
	// no room for another viewer, because the edge was over its limits or had no CPU time for a join.
	DepartureCount, TurnoverCount uint64
	// TransportViewerCounts and TransportGranted divide ViewerCount and Granted by Transport.
	TransportViewerCounts [transportCount]int
	TransportGranted      [transportCount]float64
	// YieldableCount sessions of YieldingSubject would give way to other subjects if the edge were full.
	YieldingSubject string
	YieldableCount  int
	// YieldablePausedCount is how many of those are paused.
	YieldablePausedCount int
}

// Ledger is the authority on one edge's cap. It is safe for concurrent use.
type Ledger struct {
	// IsRevoked must not block. It can be replaced until the first use of the Ledger.
	IsRevoked func(subject string, now time.Time) bool

	mutex          sync.Mutex
	load           Load
	measuredDemand float64
	measuredCount  int
	admittedCount  uint64
	// uncutCapacity is 0 without a cut. bypassGranted is the sum of the grants that bypass it, which load leaves out.
	uncutCapacity, bypassGranted float64
	prefixes                     prefixTable
	// playingCount sessions have asked for media, and are neither paused nor idle.
	playingCount int
	transfers    transferBudget
	// elapsedTime is the sum of the intervals of AdvanceTime.
	elapsedTime time.Duration
	// backlogBits is what is due beyond the grants, and for which no spare capacity has passed yet.
	backlogBits     float64
	joins           repeatedJoins
	isOvercommitted atomic.Bool
	// overcommitEndTime is a value of elapsedTime.
	overcommitEndTime time.Duration
	// extraDemands holds each viewer's demand above its floor. A viewer with a keptRendition counts in keptExtraGrants instead.
	extraDemands    demandHistogram
	keptExtraGrants float64
	sessions        []*Session
	subjects        owners.Index[*Session]
	// pausedSubjects holds those sessions of subjects that take no media.
	pausedSubjects owners.Index[*Session]
	endedSessions  endedSessions
	// isSaturated is that of the latest Limits.
	isSaturated bool
	// moveIndex is the index in sessions at which RequestMoves last stopped.
	moveIndex int

	observationMutex sync.Mutex
	// observedSessions have a sample in the current interval.
	observedSessions []*Session
	controlByteCount atomic.Int64
	evictionCount    atomic.Uint64
	// hlsShare and hasRoomForAll change only under mutex, and clearSummaries resets them.
	hlsShare      atomic.Pointer[HLSShare]
	hasRoomForAll atomic.Bool
	// hasEndedSessions is set once endedSessions has a key.
	hasEndedSessions atomic.Bool
	// deliveredTime is a time.Duration.
	deliveredTime atomic.Int64
}

// NewLedger returns an empty Ledger.
func NewLedger(capacity float64, maxViewers int) *Ledger {
	ledger := &Ledger{prefixes: prefixTable{states: map[netip.Prefix]*prefixState{}}, joins: repeatedJoins{counts: map[string]int{}}}
	ledger.IsRevoked = func(string, time.Time) bool { return false }
	ledger.SetLimits(capacity, maxViewers)
	return ledger
}

// SetLimits changes the cap. Viewers that no longer fit keep their sessions; see GetExcess.
func (l *Ledger) SetLimits(capacity float64, maxViewers int) {
	l.SetProcessorLimits(capacity, Limits{Capacity: capacity, MaxViewers: maxViewers})
}

// SetProcessorLimits is SetLimits for limits that the CPU may have lowered from linkCapacity.
func (l *Ledger) SetProcessorLimits(linkCapacity float64, limits Limits) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.load.LinkCapacity, l.load.MaxViewers, l.isSaturated = linkCapacity, limits.MaxViewers, limits.IsSaturated
	l.setCapacity(limits.Capacity)
}

// SetUncutCapacity sets the configured capacity while the uplink's estimate is the limit, and otherwise 0.
func (l *Ledger) SetUncutCapacity(capacity float64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.uncutCapacity = capacity
}

func (l *Ledger) setCapacity(capacity float64) {
	l.clearSummaries()
	l.load.Capacity = capacity
	l.load.FloorCapacity = l.computeFloorCapacity(capacity)
	if l.load.Granted > overcommitFraction*capacity {
		l.overcommitEndTime = l.elapsedTime + overcommitDuration
	}
	l.isOvercommitted.Store(l.elapsedTime < l.overcommitEndTime)
}

// IsOvercommitted reports whether, within overcommitDuration, the grants were so far
// above the capacity that viewers should not finish their current segments. It takes no lock.
func (l *Ledger) IsOvercommitted() bool { return l.isOvercommitted.Load() }

// RecordDelivery counts media time that was sent to a viewer. It takes no lock.
func (l *Ledger) RecordDelivery(duration time.Duration) { l.deliveredTime.Add(int64(duration)) }

// AdvanceTime lets the capacity that is not granted clear the backlog for interval.
// It returns the media time that all viewers have played in it, and what they have received.
func (l *Ledger) AdvanceTime(interval time.Duration) (dueTime, deliveredTime time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.elapsedTime += interval
	l.joins.decayCounts(l.elapsedTime)
	l.backlogBits = max(l.backlogBits-max(pacing.PacedFraction*l.load.Capacity-l.load.Granted, 0)*interval.Seconds(), 0)
	l.advanceTransfers(interval)
	return interval * time.Duration(l.playingCount), time.Duration(l.deliveredTime.Swap(0))
}

// AddBacklog records that a segment which no lower rendition can replace has
// excessBits more than its viewer's grant covers. It is negative for a small segment.
func (l *Ledger) AddBacklog(excessBits float64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.addBacklog(excessBits)
}

func (l *Ledger) addBacklog(bitCount float64) {
	l.backlogBits = max(l.backlogBits+bitCount, 0)
	l.clearSummaries()
}

// RecordUplinkCut adds to the backlog what HLS viewers were granted beyond their part of capacity, if that is far too low.
// They fetch the segments that their playlists have listed, so only later segments can make room for those.
func (l *Ledger) RecordUplinkCut(capacity float64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.load.Granted > overcommitFraction*capacity {
		excessRate := l.load.TransportGranted[TransportHLS] * (1 - grantFraction*capacity/l.load.Granted)
		l.backlogBits = max(l.backlogBits, min(excessRate, maxCutBacklogRatio*capacity)*backlogClearTime.Seconds())
		l.clearSummaries()
	}
}

// hasRoom reports whether a viewer slot and request.Floor are free.
func (l *Ledger) hasRoom(request *Request) bool {
	fraction := 1.0
	if request.Replay {
		fraction = loadreport.ReplayFraction
	}
	return float64(l.load.ViewerCount) < fraction*float64(l.load.MaxViewers) && l.load.Floor+request.Floor <= fraction*l.load.FloorCapacity
}

// isBacklogged reports whether a viewer without a buffer would wait too long for its first segments.
func (l *Ledger) isBacklogged(request *Request) bool {
	limit := maxBacklogSegments * request.SegmentDuration.Seconds() * l.load.Capacity
	if !l.joins.isRepeating(request.Subject) {
		limit += min(l.joins.backlogFraction*l.backlogBits, maxExemptBacklogFraction*limit)
	}
	return request.SegmentDuration > 0 && l.backlogBits > limit
}

// Grant returns the index of the highest rendition that the viewer may receive
// next. wireRates is ascending and not empty, includes the viewer's repair, and
// ends at the highest rendition that its link carries.
func (l *Ledger) Grant(s *Session, wireRates []float64) int {
	if l.isGrantUnchanged(s, wireRates) {
		return len(wireRates) - 1
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if s.isReleased {
		return 0
	}
	rendition := l.computeGrant(s, wireRates)
	l.recordFullGrant(s, wireRates)
	return rendition
}

// getBudget returns the rate that the renditions share.
func (l *Ledger) getBudget() float64 {
	return grantFraction*l.load.Capacity - l.backlogBits/backlogClearTime.Seconds()
}

func (l *Ledger) computeGrant(s *Session, wireRates []float64) int {
	l.accountSession(s, -1)
	previousRendition := int(s.rendition)
	s.floor, s.demand, s.isMeasured = wireRates[0], wireRates[len(wireRates)-1], true

	budget := l.getBudget()
	hasPriority := s.IsRebalanced && l.elapsedTime < s.admissionTime+rebalancedPriorityTime
	// The other viewers' floors come before a kept rendition, so that it causes no refusal.
	available := budget - l.load.Floor - l.keptExtraGrants
	rendition := len(wireRates) - 1
	for s.keptRendition > 0 && (!hasPriority || int(s.keptRendition) > rendition || wireRates[s.keptRendition] > available) {
		s.keptRendition--
	}
	share := s.getLinkShare()
	if s.BypassesCut() {
		for rendition > 0 && wireRates[rendition] > min(share, l.getBypassRoom()) {
			rendition--
		}
	} else if isFull := l.load.Demand+s.demand > budget; isFull || share < s.demand {
		// The time before a deep cut is lost, and only the lowest rendition makes up for it.
		if l.uncutCapacity > 0 && l.IsOvercommitted() && l.load.Floor > minCatchUpFloorFraction*l.load.Capacity {
			share = 0
		} else if isFull {
			share = min(share, s.floor+l.extraDemands.computeFairShare(available-s.floor, s.demand-s.floor))
		}
		// The rank orders viewers for the remainder that raises some of them one step.
		// Multiples of the golden ratio are spread more evenly over [0, 1) than random draws.
		_, rank := math.Modf(float64(s.admissionNumber) * math.Phi)
		if hasPriority {
			rank = 0
		}
		rendition = max(roundShare(share, wireRates, rank, previousRendition), int(s.keptRendition))
		// Raising must also wait until the viewers above their share have stepped down.
		for rendition > previousRendition && l.load.Granted+wireRates[rendition] > floorFraction*l.load.Capacity {
			rendition--
		}
	}
	s.grant, s.rendition = wireRates[rendition], uint8(rendition)
	if s.getLinkShare() < s.demand { // Another edge could give it no more.
		s.demand = s.grant
	}
	l.accountSession(s, 1)
	return rendition
}

// SetIdle records whether s has stopped taking media, because it or its channel has paused. An idle session counts only at its floor.
func (l *Ledger) SetIdle(s *Session, isIdle bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if s.isReleased || s.isIdle == isIdle {
		return
	}
	l.accountSession(s, -1)
	if s.isIdle = isIdle; !isIdle && l.load.Granted+s.grant > floorFraction*l.load.Capacity {
		s.grant, s.rendition = s.floor, 0
	}
	l.accountSession(s, 1)
}

// RecordMediaRequest records that the HLS viewer of s has asked for a segment. Until then, no media time is due to it.
func (l *Ledger) RecordMediaRequest(s *Session) {
	if s.hasRequestedMedia.Load() {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !s.isReleased {
		l.accountSession(s, -1)
		s.hasRequestedMedia.Store(true)
		l.accountSession(s, 1)
	}
}

// RaiseFloor reserves floor for s until its next Grant, and returns false if the floors would then exceed their capacity.
func (l *Ledger) RaiseFloor(s *Session, floor float64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if s.isReleased || floor > (1+floorTolerance)*s.floor && l.load.Floor-s.floor+floor > l.load.FloorCapacity {
		return false
	}
	l.accountSession(s, -1)
	s.floor, s.demand, s.grant = floor, max(s.demand, floor), max(s.grant, floor)
	l.accountSession(s, 1)
	return true
}

// roundShare returns the rendition just below share, or the one just above it
// for the fraction of ranks that makes the mean rate equal share.
func roundShare(share float64, wireRates []float64, rank float64, previousRendition int) int {
	for rendition := len(wireRates) - 1; rendition > 0; rendition-- {
		lower, upper := wireRates[rendition-1], wireRates[rendition]
		threshold := rank
		if rendition <= previousRendition {
			threshold -= raiseHysteresis / 2
		} else {
			threshold += raiseHysteresis / 2
		}
		if share >= lower+min(max(threshold, 0), 1)*(upper-lower) && share > lower {
			return rendition
		}
	}
	return 0
}

// GetLoad returns the current totals.
func (l *Ledger) GetLoad() Load {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	load := l.load
	load.OfferedFloorCapacity = load.FloorCapacity
	if t := &l.prefixes; l.uncutCapacity > 0 && t.countFreeTrials() > 0 {
		// Among many prefixes of which none is spared, a new one is unlikely to be.
		room := l.getBypassRoom()
		if t.activeCount >= representativeCount && t.sparedCount == 0 {
			room = min(room, trialFraction*load.Floor)
		}
		load.OfferedFloorCapacity = max(load.FloorCapacity, load.Floor+room)
	}
	if l.measuredCount > 0 {
		load.MeanDemand = l.measuredDemand / float64(l.measuredCount)
	}
	if largest := l.subjects.GetLargest(); l.countYieldable(largest) > 0 {
		load.YieldingSubject, load.YieldableCount = largest.Owner, l.countYieldable(largest)
		load.YieldablePausedCount = min(load.YieldableCount, l.pausedSubjects.GetCount(largest.Owner))
	}
	return load
}

// GetEvictionCount returns the number of evictions so far. It takes no lock.
func (l *Ledger) GetEvictionCount() uint64 { return l.evictionCount.Load() }

// GetExcess returns the fraction of the viewers that must leave, because the
// limits fell or repair grew until their floors or their number no longer fit.
func (l *Ledger) GetExcess() float64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return 1 - min(1, l.getSessionCapacity()/l.load.Floor, float64(l.load.MaxViewers)/float64(l.load.ViewerCount))
}

// accountSession adds s to the totals if sign is 1, and removes it if sign is -1.
func (l *Ledger) accountSession(s *Session, sign int) {
	l.clearSummaries()
	s.fullGrant.renditionCount.Store(0)
	if s.isVacant {
		return
	}
	// Whole numbers keep the sums exact, so they return to zero with the last viewer.
	factor := float64(sign)
	floor, demand, grant := math.Round(s.floor), math.Round(s.demand), math.Round(s.grant)
	if s.isIdle {
		demand, grant = floor, floor
	} else if !s.isPaused && (s.Transport != TransportHLS || s.hasRequestedMedia.Load()) {
		l.playingCount += sign
	}
	l.load.ViewerCount += sign
	l.load.RenditionViewerCounts[s.rendition] += sign
	l.load.TransportViewerCounts[s.Transport] += sign
	s.prefixState.sessionCount += sign
	s.prefixState.idleCount += sign * countIf(s.isIdle)
	s.prefixState.floor += factor * floor
	s.prefixState.granted += factor * grant
	if s.BypassesCut() {
		l.bypassGranted += factor * grant
		return
	}
	l.load.Floor += factor * floor
	l.load.JoinFloor += factor * math.Round(s.joinFloor)
	l.load.Demand += factor * demand
	l.load.Granted += factor * grant
	l.load.TransportGranted[s.Transport] += factor * grant
	if s.isMeasured {
		l.measuredCount += sign
		l.measuredDemand += factor * math.Round(s.demand)
	}
	if s.keptRendition > 0 {
		l.keptExtraGrants += factor * (grant - floor)
	} else {
		l.extraDemands.addDemand(demand-floor, sign)
	}
}
