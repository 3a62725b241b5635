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
	// longOutageExtension makes an outage last minutes, but less than the retention.
	longOutageExtension = 2 * time.Minute
	// overloadExtension outlasts the time after which an edge that only just keeps up sends viewers elsewhere.
	overloadExtension = 10 * time.Second
	// endExtension is the time after which ingest ends the channel of an encoder that has stopped cleanly.
	endExtension = 12 * time.Second
	// rebalancingDelay is the time from a recovery until viewers are moved to the recovered edges.
	rebalancingDelay = 4 * time.Second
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
	// The faults that take a core or time to prepare are not in the short form.
	longFormFaultsByRole = map[record.Role][]record.FaultKind{
		record.RolePublisher: {record.FaultCPUOverload},
		record.RoleOrigin:    {record.FaultCPUOverload, record.FaultOtherDeployment, record.FaultOtherTimeline, record.FaultOtherReplica},
		record.RoleShield:    {record.FaultCPUOverload},
		record.RoleSteering:  {record.FaultCPUOverload},
		record.RoleEdge:      {record.FaultCPUOverload},
	}
	allRoles = []record.Role{record.RoleEdge, record.RoleOrigin, record.RoleShield, record.RoleSteering, record.RolePublisher}
)

// surge is the extra audience of a round.
type surge int

const (
	noSurge surge = iota
	// fittingSurge leaves room for the viewers of a dead edge.
	fittingSurge
	// highBitrateSurge is a fittingSurge on the synthetic channels, whose renditions are the largest.
	highBitrateSurge
	// overloadingSurge exceeds the slots of all edges.
	overloadingSurge
)

// round is a set of overlapping faults. The deployment recovers between rounds.
type round struct {
	surge  surge
	faults []plannedFault
	// sequel follows the recovery from faults.
	sequel []plannedFault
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
	random       *rand.Rand
	isLongForm   bool
	unusedFaults map[record.Role][]record.FaultKind
	// pendingShapes is the rest of the current cycle.
	pendingShapes, repeatedShapes []roundShape
}

func newPlanner(seed uint64, isLongForm, hasServiceAddresses bool, roundGroup string) (p *planner, err error) {
	p = &planner{random: newRandom(seed), isLongForm: isLongForm, unusedFaults: map[record.Role][]record.FaultKind{}}
	p.pendingShapes, p.repeatedShapes, err = listRoundShapes(seed, roundGroup, hasServiceAddresses)
	return p, err
}

func newRandom(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 0)) }

func drawDuration(random *rand.Rand, minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(random.Int64N(int64(maximum-minimum)))
}

func (p *planner) drawRound() round {
	if len(p.pendingShapes) == 0 {
		p.pendingShapes = p.repeatedShapes
	}
	shape := p.pendingShapes[0]
	p.pendingShapes = p.pendingShapes[1:]
	next := round{surge: shape.surge, faults: p.drawFaults(shape)}
	if shape.sequel != nil {
		next.sequel = p.drawFaults(*shape.sequel)
	}
	return next
}

func (p *planner) drawFaults(shape roundShape) (faults []plannedFault) {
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
		if len(template.kinds) > 0 {
			fault.kind = template.kinds[p.random.IntN(len(template.kinds))]
		} else if fault.kind == "" {
			fault.kind = p.drawKind(fault.role, faults)
		}
		fault.delay += shape.delay
		faults = append(faults, fault)
	}
	return faults
}

// drawKind keeps a round within the fault model, in which one replica at a time loses its disk.
func (p *planner) drawKind(role record.Role, earlier []plannedFault) record.FaultKind {
	isSecondLoss := role == record.RoleOrigin &&
		slices.ContainsFunc(earlier, func(fault plannedFault) bool { return fault.role == role && fault.kind.LosesData() })
	isAllowed := func(kind record.FaultKind) bool {
		return (!isSecondLoss || !kind.LosesData()) && (p.isLongForm || kind != record.FaultClockSkew)
	}
	unused := p.unusedFaults[role]
	if !slices.ContainsFunc(unused, isAllowed) {
		kinds := faultsByRole[role]
		if p.isLongForm {
			kinds = slices.Concat(kinds, longFormFaultsByRole[role])
		}
		for _, index := range p.random.Perm(len(kinds)) {
			unused = append(unused, kinds[index])
		}
	}
	index := slices.IndexFunc(unused, isAllowed)
	kind := unused[index]
	p.unusedFaults[role] = slices.Delete(unused, index, index+1)
	return kind
}
