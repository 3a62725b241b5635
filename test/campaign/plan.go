// Package campaign injects seeded faults into a deployment of real processes under load, records
// what the clients send and receive, and checks the record. docs/guarantees.md describes its use.
package campaign

import (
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
	// surgeDuration is the time in which the viewers of a surge arrive. Faults begin in its second half.
	surgeDuration = 2 * time.Second
)

var (
	commonFaults = []record.FaultKind{
		record.FaultKill, record.FaultTerminate, record.FaultPause, record.FaultPowerLoss, record.FaultIsolate, record.FaultDropInbound,
		record.FaultDropOutbound, record.FaultCutUpstream, record.FaultCutDownstream, record.FaultPacketLoss, record.FaultClockSkew,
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

// roundShape is what the rounds of a plan cycle through.
type roundShape struct {
	// roles has one entry per fault. An empty role is drawn at random.
	roles []record.Role
	surge surge
	// commonKind, if set, strikes all the targets at the same instant.
	commonKind record.FaultKind
	// isLong adds longFaultExtension to each fault.
	isLong bool
}

var (
	allReplicas = []record.Role{record.RoleOrigin, record.RoleOrigin, record.RoleOrigin}
	roundShapes = []roundShape{
		{roles: []record.Role{record.RoleEdge, record.RoleOrigin, record.RoleShield}, surge: fittingSurge},
		{roles: []record.Role{record.RolePublisher}},
		{roles: allReplicas},
		{roles: []record.Role{record.RoleEdge}},
		{roles: []record.Role{"", "", ""}, isLong: true},
		{roles: []record.Role{""}, surge: fittingSurge},
		{roles: []record.Role{record.RoleEdge, record.RoleSteering}, surge: overloadingSurge},
		{roles: allReplicas, commonKind: record.FaultPowerLoss},
		{roles: []record.Role{record.RoleOrigin}},
		{roles: []record.Role{record.RolePublisher, "", "", ""}},
		{roles: []record.Role{record.RoleShield, record.RoleShield, record.RoleSteering, record.RoleSteering}, surge: fittingSurge},
	}
)

// round is a set of overlapping faults. The deployment recovers between rounds.
type round struct {
	surge  surge
	faults []plannedFault
}

type plannedFault struct {
	role record.Role
	kind record.FaultKind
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
	for _, role := range shape.roles {
		if role == "" {
			role = allRoles[p.random.IntN(len(allRoles))]
		}
		fault := plannedFault{
			role: role, kind: shape.commonKind, seed: p.random.Uint64(),
			delay: drawDuration(p.random, 0, maxFaultDelay), duration: drawDuration(p.random, minFaultDuration, maxFaultDuration),
		}
		if shape.surge != noSurge {
			fault.delay = drawDuration(p.random, surgeDuration/2, surgeDuration)
		}
		if shape.commonKind == "" {
			fault.kind = p.drawKind(role, next.faults)
		} else if len(next.faults) > 0 {
			fault.delay = next.faults[0].delay
		}
		if shape.isLong {
			fault.duration += longFaultExtension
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
