package sandbox

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/bolero-sports/spillway/test/campaign/record"
)

const (
	faultLossPercent = 20
	// abandonedTime is two segment durations.
	abandonedTime = 4 * time.Second
)

// clockOffsets straddle the 5 s of a ticket's proof, the 30 s allowed for a token, and the retention.
var clockOffsets = []time.Duration{-3 * time.Hour, -time.Minute, -8 * time.Second, 8 * time.Second, time.Minute, 3 * time.Hour}

// upstreamRoles maps a role to the one from which it receives segments or load reports,
// and downstreamRoles to the one to which it sends segments.
var (
	upstreamRoles   = map[record.Role]record.Role{record.RoleShield: record.RoleOrigin, record.RoleEdge: record.RoleShield, record.RoleSteering: record.RoleEdge}
	downstreamRoles = map[record.Role]record.Role{record.RolePublisher: record.RoleOrigin, record.RoleOrigin: record.RoleShield, record.RoleShield: record.RoleEdge}
)

// undoFunc ends a fault.
type undoFunc func() error

func undoNothing() error { return nil }

// InjectFault applies kind to the node, and ends it after duration. It records the start,
// and returns the fault without its end. random draws the fault's details.
func (n *Node) InjectFault(kind record.FaultKind, duration time.Duration, random *rand.Rand) (record.Fault, error) {
	fault := record.Fault{Kind: kind, Node: n.Name, Role: n.Role, Region: n.Region}
	fault.Start = n.sandbox.recorder.GetTime()
	endTime := time.Now().Add(duration)
	undo, err := n.beginFault(kind, endTime, random)
	if err == nil {
		fault.Applied.Start = n.sandbox.recorder.GetTime()
		time.Sleep(time.Until(endTime))
		fault.Applied.End = n.sandbox.recorder.GetTime()
		err = undo()
	}
	if err != nil {
		return fault, fmt.Errorf("inject %s into %s: %w", kind, n.Name, err)
	}
	return fault, nil
}

func (n *Node) beginFault(kind record.FaultKind, endTime time.Time, random *rand.Rand) (undoFunc, error) {
	switch kind {
	case record.FaultKill:
		return n.start, n.kill()
	case record.FaultTerminate:
		n.terminate()
		return n.start, nil
	case record.FaultPause:
		return func() error { return n.sendSignal(syscall.SIGCONT) }, n.sendSignal(syscall.SIGSTOP)
	case record.FaultPowerLoss:
		return n.beginPowerLoss()
	case record.FaultIsolate:
		return n.dropBothWays(testPrefix, "")
	case record.FaultDropInbound:
		return n.dropInbound(testPrefix, "")
	case record.FaultDropOutbound:
		return n.dropOutbound(testPrefix, "")
	case record.FaultCutUpstream:
		return n.dropBothWays(n.selectUpstream(random), "")
	case record.FaultCutDownstream:
		return n.dropBothWays(n.selectDownstream(), "")
	case record.FaultCutBackbone:
		return n.dropBothWays(joinHosts(slices.DeleteFunc(n.sandbox.ListNodes(), func(peer *Node) bool { return peer.Region == n.Region })), "")
	case record.FaultPacketLoss:
		return n.dropBothWays(testPrefix, formatLoss(faultLossPercent))
	case record.FaultDelay:
		return faultDelay.delayAddresses(strings.Fields(n.Host + " " + n.serviceHost)...)
	case record.FaultAddressChange:
		return translateViewerAddress()
	case record.FaultEncoderEnd:
		restart := n.sandbox.options.StopEncoders()
		return func() error { restart(); return nil }, nil
	case record.FaultCPUOverload:
		return n.overloadProcessor(random)
	case record.FaultClockSkew:
		return func() error { return n.setClockOffset(0) }, n.setClockOffset(clockOffsets[random.IntN(len(clockOffsets))])
	case record.FaultCarrierLoss, record.FaultLinkFlap, record.FaultInterfaceRecreation, record.FaultAddressDeletion, record.FaultRuleFlush, record.FaultSupervisorRestart:
		return n.beginMachineChange(kind)
	case record.FaultRestart, record.FaultDrain, record.FaultDrainedRuleFlush, record.FaultRemoval, record.FaultRefusedReload, record.FaultRevertedReload:
		return n.beginOperatorStep(kind, random)
	default:
		return n.beginDiskFault(kind, endTime, random)
	}
}

func (n *Node) beginPowerLoss() (undoFunc, error) {
	reconnect, err := n.dropBothWays(testPrefix, "")
	if err != nil {
		return nil, err
	}
	return func() error { return runSteps(n.resetConnections, reconnect, n.start) }, n.cutPower()
}

func (n *Node) beginDiskFault(kind record.FaultKind, endTime time.Time, random *rand.Rand) (undoFunc, error) {
	switch kind {
	case record.FaultOldDisk, record.FaultOtherReplica:
		return n.start, runSteps(n.kill, n.disk.restoreBackup, n.disk.sync)
	case record.FaultOtherDeployment, record.FaultOtherTimeline:
		replaceData := func() error { return replaceDirectory(n.sandbox.getForeignDirectory(kind), n.disk.getDataDirectory()) }
		return n.start, runSteps(n.kill, replaceData, n.disk.sync)
	case record.FaultEmptyDisk:
		n.emptyDiskCount++
		return n.start, runSteps(n.kill, n.disk.erase, n.disk.sync)
	case record.FaultCorruptDisk:
		return n.start, runSteps(n.kill, func() error { return n.disk.corrupt(random) }, n.disk.sync)
	case record.FaultDestroy:
		restorePower, err := n.beginPowerLoss()
		return func() error { return runSteps(n.disk.erase, n.disk.sync, restorePower) }, err
	case record.FaultAbandon:
		restorePower, err := n.beginPowerLoss()
		return func() error { return runSteps(n.abandon, restorePower) }, err
	case record.FaultFullDisk:
		return n.disk.fill()
	case record.FaultHungDisk:
		return n.disk.freeze()
	case record.FaultSlowDisk:
		return undoNothing, n.disk.throttleUntil(endTime)
	default:
		return nil, fmt.Errorf("unknown fault kind %q", kind)
	}
}

// abandon lets the other replicas, once both run, save segments without this one.
func (n *Node) abandon() (err error) {
	for deadline := time.Now().Add(readinessTimeout); time.Now().Before(deadline); time.Sleep(time.Second) {
		if err = n.sandbox.runSpillway("recover", "--without", n.Name, "--accept-loss"); err == nil {
			time.Sleep(abandonedTime)
			break
		}
	}
	return err
}

// resetConnections destroys the sockets that are still closing, so that peers do not learn of a power loss from them.
func (n *Node) resetConnections() error {
	return runCommand(n.newCommand("ss", "--kill", "--tcp", "state", "connected"))
}

// selectUpstream returns the hosts of the node's upstream role, or one random replica for a replica or a publisher.
func (n *Node) selectUpstream(random *rand.Rand) string {
	if role, hasUpstreamRole := upstreamRoles[n.Role]; hasUpstreamRole {
		return joinHosts(n.sandbox.ListNodes(role))
	}
	replicas := slices.DeleteFunc(n.sandbox.ListNodes(record.RoleOrigin), func(replica *Node) bool { return replica == n })
	return replicas[random.IntN(len(replicas))].Host
}

// selectDownstream returns the hosts of the node's downstream role, or the viewers for an edge or a steering node.
func (n *Node) selectDownstream() string {
	if role, hasDownstreamRole := downstreamRoles[n.Role]; hasDownstreamRole {
		return joinHosts(n.sandbox.ListNodes(role))
	}
	return viewerPrefix
}

func joinHosts(nodes []*Node) string {
	var hosts []string
	for _, node := range nodes {
		hosts = append(hosts, node.Host)
	}
	return strings.Join(hosts, ", ")
}
