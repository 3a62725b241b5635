package campaign

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/test/campaign/record"
)

const operatorGroup = "operator"

// faultShape is one fault of a roundShape. An empty role or kind is drawn at random.
type faultShape struct {
	role record.Role
	kind record.FaultKind
	// kinds, if set, limits the draw of an empty kind.
	kinds []record.FaultKind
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
	// extension is added to the duration of each fault, and delay to its delay.
	extension, delay time.Duration
	// sequel, if set, has faults that follow the recovery, while the surge stays.
	sequel *roundShape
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
	originAbandon   = faultShape{role: record.RoleOrigin, kind: record.FaultAbandon, isSimultaneous: true}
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

	originIsolation = faultShape{role: record.RoleOrigin, kind: record.FaultIsolate, isSimultaneous: true}
	publisherKill   = faultShape{role: record.RolePublisher, kind: record.FaultKill}
	publisherCutOff = faultShape{role: record.RolePublisher, kind: record.FaultCutDownstream}

	otherDeploymentDisk = faultShape{role: record.RoleOrigin, kind: record.FaultOtherDeployment}
	otherTimelineDisk   = faultShape{role: record.RoleOrigin, kind: record.FaultOtherTimeline}

	edgeOverload     = faultShape{role: record.RoleEdge, kind: record.FaultCPUOverload}
	originOverload   = faultShape{role: record.RoleOrigin, kind: record.FaultCPUOverload}
	shieldOverload   = faultShape{role: record.RoleShield, kind: record.FaultCPUOverload}
	steeringOverload = faultShape{role: record.RoleSteering, kind: record.FaultCPUOverload}

	edgeKillDuringReturn           = roundShape{faults: []faultShape{{role: record.RoleEdge, kind: record.FaultKill}}, delay: rebalancingDelay, extension: outageExtension}
	steeringFaultDuringRebalancing = roundShape{faults: []faultShape{steeringFault}, delay: rebalancingDelay}

	machineChanges = []record.FaultKind{
		record.FaultCarrierLoss, record.FaultLinkFlap, record.FaultInterfaceRecreation, record.FaultAddressDeletion, record.FaultRuleFlush,
		record.FaultSupervisorRestart, record.FaultTerminate, record.FaultRestart,
	}
	machineStops          = []record.FaultKind{record.FaultCarrierLoss, record.FaultInterfaceRecreation, record.FaultPowerLoss}
	edgeMachineChange     = faultShape{role: record.RoleEdge, kinds: machineChanges}
	steeringMachineChange = faultShape{role: record.RoleSteering, kinds: machineChanges}
	changedMachines       = roundShape{faults: []faultShape{edgeMachineChange, steeringMachineChange}}
	// stoppedMachines needs two takeovers, and so shows whether an earlier step has left the voters intact.
	stoppedMachines = roundShape{faults: []faultShape{{role: record.RoleEdge, kinds: machineStops}, {role: record.RoleSteering, kinds: machineStops}}}

	// shortRounds are the whole short form.
	shortRounds = []roundShape{
		{faults: []faultShape{edgeFault, originFault, shieldFault}, surge: fittingSurge},
		{faults: []faultShape{publisherFault}},
	}
	mixedRounds = []roundShape{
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
	// serverRounds have the most faults under which failover and progress are promised.
	serverRounds = []roundShape{
		{faults: []faultShape{edgeFault, originFault, shieldFault, steeringFault}},
		{faults: []faultShape{edgeFault, originFault, shieldFault, steeringFault}, surge: fittingSurge},
	}
	// machineRounds strike only the machines that can have a service address.
	machineRounds = []roundShape{
		{faults: []faultShape{edgeFault}, surge: fittingSurge},
		{faults: []faultShape{edgeFault, steeringFault}, surge: fittingSurge},
		{faults: []faultShape{edgeFault, edgeFault, edgeFault, steeringFault, steeringFault}},
	}
	// operatorRounds need service addresses. With at most one edge and one steering node at a time, no check excuses a viewer.
	// A step that changes the file is alone, because a node that restarted would read it.
	operatorRounds = []roundShape{
		{faults: []faultShape{{role: record.RoleEdge, kind: record.FaultRefusedReload}}, sequel: &stoppedMachines},
		{faults: []faultShape{{role: record.RoleEdge, kind: record.FaultDrainedRuleFlush}, steeringMachineChange}, extension: outageExtension},
		{faults: changedMachines.faults, surge: fittingSurge, sequel: &changedMachines},
		{faults: []faultShape{{role: record.RoleEdge, kind: record.FaultRevertedReload}}, sequel: &stoppedMachines},
		{faults: []faultShape{{role: record.RoleEdge, kind: record.FaultRemoval}}, extension: overloadExtension, sequel: &changedMachines},
		{faults: []faultShape{{role: record.RoleEdge, kind: record.FaultDrain}, steeringMachineChange}, surge: fittingSurge, sequel: &changedMachines},
		{faults: changedMachines.faults, sequel: &changedMachines},
	}
	publisherRounds = []roundShape{{faults: []faultShape{publisherFault, publisherFault, originFault, edgeFault}}}
	foreignRounds   = []roundShape{
		// No running replica vouches for the current log.
		{faults: []faultShape{otherTimelineDisk, originPowerLoss, originPowerLoss}, extension: segmentDuration},
		{faults: []faultShape{otherDeploymentDisk}},
		// Both remaining disks are intact, so the recovery must lose nothing.
		{faults: []faultShape{originAbandon, originPowerLoss, originPowerLoss}},
	}
	cpuRounds = []roundShape{
		{faults: []faultShape{edgeOverload}, surge: fittingSurge, extension: overloadExtension},
		{faults: []faultShape{edgeOverload, originOverload, shieldOverload, steeringOverload}, surge: fittingSurge},
	}
	rebalancingRounds = []roundShape{
		// The demand exceeds the capacity of four edges, and then the other two return empty.
		{faults: []faultShape{edgeIsolation, edgeIsolation}, surge: highBitrateSurge, extension: outageExtension, sequel: &steeringFaultDuringRebalancing},
		// An edge dies while viewers return from its region to their own.
		{faults: []faultShape{regionCutOff}, extension: outageExtension, sequel: &edgeKillDuringReturn},
	}
	externalRounds = []roundShape{
		{faults: []faultShape{{role: record.RolePublisher, kind: record.FaultEncoderEnd}}, extension: endExtension},
		{faults: []faultShape{{role: record.RoleViewer, kind: record.FaultAddressChange}}, extension: outageExtension},
	}
	outageRounds = []roundShape{
		{faults: []faultShape{originPowerLoss, originPowerLoss}, extension: longOutageExtension},
		{faults: []faultShape{regionPowerLoss}, extension: longOutageExtension},
		{faults: []faultShape{publisherKill, publisherKill}, extension: longOutageExtension},
		{faults: []faultShape{originIsolation, originIsolation}, extension: longOutageExtension},
		{faults: []faultShape{regionCutOff}, extension: longOutageExtension},
		{faults: []faultShape{publisherCutOff, publisherCutOff}, extension: longOutageExtension},
	}

	roundGroups = map[string][]roundShape{
		"outage": outageRounds, "cpu": cpuRounds, "foreign": foreignRounds, "rebalancing": rebalancingRounds, "server": serverRounds, "publisher": publisherRounds,
		"external": externalRounds, "machine": machineRounds, operatorGroup: operatorRounds,
	}
)

// listRoundShapes returns the first cycle of a plan, and the one that it then repeats.
// A run has time for one outage of minutes, and three consecutive seeds have one of the origin, a region and the publishers.
// The seed also selects the first of operatorRounds, because a deployment that does not recover from one ends the run.
func listRoundShapes(seed uint64, group string, hasServiceAddresses bool) (first, repeated []roundShape, err error) {
	if group == operatorGroup {
		if !hasServiceAddresses {
			return nil, nil, fmt.Errorf("the group of rounds %q needs service addresses", group)
		}
		return operatorRounds[seed%uint64(len(operatorRounds)):], operatorRounds, nil
	}
	if group == "" {
		repeated = slices.Concat(shortRounds, foreignRounds, externalRounds, mixedRounds, cpuRounds, rebalancingRounds,
			slices.Repeat(serverRounds, 2), slices.Repeat(publisherRounds, 3))
		if hasServiceAddresses {
			repeated = append(repeated, operatorRounds...)
		}
		return append(slices.Clone(repeated), outageRounds[seed%uint64(len(outageRounds))]), repeated, nil
	}
	if roundGroups[group] == nil {
		return nil, nil, fmt.Errorf("unknown group of rounds %q, expected one of %v", group, slices.Sorted(maps.Keys(roundGroups)))
	}
	return nil, roundGroups[group], nil
}
