// Package campaign injects seeded faults into a deployment of real processes under load, records
// what the clients send and receive, and checks the record. docs/guarantees.md describes its use.
package campaign

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/test/campaign/record"
)

const (
	// A fault's duration straddles the timeouts of the product, from 250 ms to 8 s.
	minFaultDuration = 500 * time.Millisecond
	maxFaultDuration = 9 * time.Second
	// longFaultExtension outlasts every timeout of a connection or session, and the 16 entries that a relay mirrors.
	longFaultExtension = 32 * time.Second
	// maxFaultDelay spreads the faults of a round over more than one segment.
	maxFaultDelay = 3 * time.Second
	// outageExtension makes a fault last until the simultaneous faults of its round have begun.
	outageExtension = maxFaultDelay + segmentDuration
	// maxBacklogDelay makes a fault begin while the backlog of an outage is saved, or before the next regular save.
	maxBacklogDelay = segmentDuration / 2
	// surgeDuration is the time in which the viewers of a surge arrive. Faults begin in its second half.
	surgeDuration = 2 * time.Second
)

var (
	commonFaults = []record.FaultKind{
		record.FaultKill, record.FaultTerminate, record.FaultPause, record.FaultPowerLoss, record.FaultIsolate, record.FaultDropInbound,
		record.FaultDropOutbound, record.FaultCutUpstream, record.FaultCutDownstream, record.FaultPacketLoss, record.FaultDelay, record.FaultClockSkew,
	}
	diskFaults = []record.FaultKind{
		record.FaultOldDisk, record.FaultEmptyDisk, record.FaultSlowDisk, record.FaultHungDisk, record.FaultFullDisk, record.FaultCorruptDisk,
	}
	faultsByRole = map[record.Role][]record.FaultKind{
		record.RolePublisher: slices.Concat(commonFaults, diskFaults),
		record.RoleOrigin:    slices.Concat(commonFaults, diskFaults),
		record.RoleShield:    commonFaults,
		record.RoleSteering:  commonFaults,
		record.RoleEdge:      commonFaults,
	}
	allRoles = []record.Role{record.RoleEdge, record.RoleOrigin, record.RoleShield, record.RoleSteering, record.RolePublisher}
)

// surge is the extra audience of a round.
type surge int

const (
	noSurge surge = iota
	// fittingSurge leaves room for the viewers of a dead edge.
	fittingSurge
	// overloadingSurge exceeds the slots of all edges.
	overloadingSurge
)

// faultShape is one fault of a roundShape. An empty role or kind is drawn at random.
type faultShape struct {
	role record.Role
	kind record.FaultKind
	// isSimultaneous makes the fault begin together with the other such faults of its round, after all the rest have begun.
	isSimultaneous bool
	// followsOutage makes the fault begin within maxBacklogDelay after the first end among the simultaneous faults, which precede it in its roundShape.
	followsOutage bool
	// isRegional makes the fault strike every server in the region of the node that it selects.
	isRegional bool
}

// roundShape is what the rounds of a plan cycle through.
type roundShape struct {
	faults []faultShape
	surge  surge
	// extension is added to the duration of each fault.
	extension time.Duration
}

var (
	anyFault       = faultShape{}
	publisherFault = faultShape{role: record.RolePublisher}
	originFault    = faultShape{role: record.RoleOrigin}
	shieldFault    = faultShape{role: record.RoleShield}
	steeringFault  = faultShape{role: record.RoleSteering}
	edgeFault      = faultShape{role: record.RoleEdge}

	originPowerLoss = faultShape{role: record.RoleOrigin, kind: record.FaultPowerLoss, isSimultaneous: true}
	originDestroy   = faultShape{role: record.RoleOrigin, kind: record.FaultDestroy, isSimultaneous: true}
	originPause     = faultShape{role: record.RoleOrigin, kind: record.FaultPause}
	originHungDisk  = faultShape{role: record.RoleOrigin, kind: record.FaultHungDisk, isSimultaneous: true}

	edgeIsolation      = faultShape{role: record.RoleEdge, kind: record.FaultIsolate}
	edgeWithoutShields = faultShape{role: record.RoleEdge, kind: record.FaultCutUpstream}

	shieldPauseAfterOutage = faultShape{role: record.RoleShield, kind: record.FaultPause, followsOutage: true}
	edgeFaultAfterOutage   = faultShape{role: record.RoleEdge, followsOutage: true}

	regionCutOff    = faultShape{role: record.RoleEdge, kind: record.FaultCutBackbone, isRegional: true}
	regionPowerLoss = faultShape{role: record.RoleEdge, kind: record.FaultPowerLoss, isRegional: true}
	shieldKill      = faultShape{role: record.RoleShield, kind: record.FaultKill}
	shieldPause     = faultShape{role: record.RoleShield, kind: record.FaultPause}

	roundShapes = []roundShape{
		{faults: []faultShape{edgeFault, originFault, shieldFault}, surge: fittingSurge},
		{faults: []faultShape{publisherFault}},
		{faults: []faultShape{originFault, originFault, originFault}},
		{faults: []faultShape{edgeFault}},
		{faults: []faultShape{anyFault, anyFault, anyFault}, extension: longFaultExtension},
		{faults: []faultShape{anyFault}, surge: fittingSurge},
		{faults: []faultShape{edgeFault, steeringFault}, surge: overloadingSurge},
		{faults: []faultShape{originPowerLoss, originPowerLoss, originPowerLoss}},
		{faults: []faultShape{originFault}},
		{faults: []faultShape{publisherFault, anyFault, anyFault, anyFault}, surge: fittingSurge},
		{faults: []faultShape{shieldFault}},
		// The viewers of these edges have nowhere to go, and resume from a stale timeline.
		{faults: []faultShape{edgeIsolation, edgeWithoutShields}, surge: overloadingSurge},
		// The segments that are acknowledged during the pause survive only if both other replicas have synced them.
		{faults: []faultShape{originDestroy, originPowerLoss, originPause}, extension: outageExtension},
		{faults: []faultShape{shieldFault, shieldFault, steeringFault, steeringFault}, surge: fittingSurge},
		{faults: []faultShape{edgeFault, edgeFault, publisherFault}},
		// Both replicas still answer, but neither may confirm a segment.
		{faults: []faultShape{originHungDisk, originHungDisk}},
		{faults: []faultShape{steeringFault}, surge: fittingSurge},
		// The save after a backlog is early, and these faults delay its timeline entry.
		{faults: []faultShape{originHungDisk, originHungDisk, publisherFault, shieldPauseAfterOutage, edgeFaultAfterOutage}, extension: segmentDuration},
		// The viewers of these regions must move to the other one, and return during the rounds that follow.
		{faults: []faultShape{regionCutOff}, extension: outageExtension},
		{faults: []faultShape{shieldPause}},
		{faults: []faultShape{regionPowerLoss}, extension: outageExtension},
		{faults: []faultShape{shieldKill}},
	}
)

// round is a set of overlapping faults. The deployment recovers between rounds.
type round struct {
	surge  surge
	faults []plannedFault
}

type plannedFault struct {
	role       record.Role
	kind       record.FaultKind
	isRegional bool
	// seed draws the target and the details.
	seed            uint64
	delay, duration time.Duration
}

// planner draws rounds. It uses every fault of a role before it repeats one.
type planner struct {
	random        *rand.Rand
	withClockSkew bool
	unusedFaults  map[record.Role][]record.FaultKind
	roundCount    int
}

func newPlanner(seed uint64, withClockSkew bool) *planner {
	return &planner{random: newRandom(seed), withClockSkew: withClockSkew, unusedFaults: map[record.Role][]record.FaultKind{}}
}

func newRandom(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 0)) }

func drawDuration(random *rand.Rand, minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(random.Int64N(int64(maximum-minimum)))
}

func (p *planner) drawRound() round {
	shape := roundShapes[p.roundCount%len(roundShapes)]
	p.roundCount++
	next := round{surge: shape.surge}
	simultaneousDelay := maxFaultDelay + drawDuration(p.random, 0, segmentDuration)
	outageEnd := time.Duration(math.MaxInt64)
	for _, template := range shape.faults {
		fault := plannedFault{
			role: cmp.Or(template.role, allRoles[p.random.IntN(len(allRoles))]), kind: template.kind, isRegional: template.isRegional, seed: p.random.Uint64(),
			delay: drawDuration(p.random, 0, maxFaultDelay), duration: shape.extension + drawDuration(p.random, minFaultDuration, maxFaultDuration),
		}
		switch {
		case template.isSimultaneous:
			fault.delay, outageEnd = simultaneousDelay, min(outageEnd, simultaneousDelay+fault.duration)
		case template.followsOutage:
			fault.delay = outageEnd + drawDuration(p.random, 0, maxBacklogDelay)
		case shape.surge != noSurge:
			fault.delay = drawDuration(p.random, surgeDuration/2, surgeDuration)
		}
		if fault.kind == "" {
			fault.kind = p.drawKind(fault.role, next.faults)
		}
		next.faults = append(next.faults, fault)
	}
	return next
}

// drawKind keeps a round within the fault model, in which one replica at a time loses its disk.
func (p *planner) drawKind(role record.Role, earlier []plannedFault) record.FaultKind {
	isSecondLoss := role == record.RoleOrigin &&
		slices.ContainsFunc(earlier, func(fault plannedFault) bool { return fault.role == role && fault.kind.LosesData() })
	isAllowed := func(kind record.FaultKind) bool {
		return (!isSecondLoss || !kind.LosesData()) && (p.withClockSkew || kind != record.FaultClockSkew)
	}
	unused := p.unusedFaults[role]
	if !slices.ContainsFunc(unused, isAllowed) {
		for _, index := range p.random.Perm(len(faultsByRole[role])) {
			unused = append(unused, faultsByRole[role][index])
		}
	}
	index := slices.IndexFunc(unused, isAllowed)
	kind := unused[index]
	p.unusedFaults[role] = slices.Delete(unused, index, index+1)
	return kind
}
