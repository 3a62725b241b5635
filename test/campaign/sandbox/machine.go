package sandbox

import (
	"fmt"
	"os/exec"

	"github.com/bolero-sports/spillway/test/campaign/record"
)

// beginMachineChange acts as another program on the machine, such as a restart of its network or firewall.
func (n *Node) beginMachineChange(kind record.FaultKind) (undoFunc, error) {
	switch kind {
	case record.FaultCarrierLoss:
		return func() error { return runBatch(exec.Command, "link set "+n.Name+" up") }, runBatch(exec.Command, "link set "+n.Name+" down")
	case record.FaultLinkFlap:
		return undoNothing, runBatch(n.newCommand, "link set eth0 down", enableInterfaceCommands)
	case record.FaultInterfaceRecreation:
		return n.recreateInterface, n.deleteInterface()
	case record.FaultAddressDeletion:
		return undoNothing, runBatch(n.newCommand, "address flush to "+fmt.Sprintf(serviceAddressFormat, 0)+"/24")
	case record.FaultRuleFlush:
		return undoNothing, n.flushRules()
	case record.FaultSupervisorRestart:
		return undoNothing, runSteps(n.kill, n.start)
	default:
		return nil, fmt.Errorf("fault kind %q is no change of a machine", kind)
	}
}

func (n *Node) flushRules() error { return runCommand(n.newCommand("nft", "flush ruleset")) }

func (n *Node) deleteInterface() error {
	n.egress.Lock()
	byteCount, err := n.readEgressCounter()
	n.egress.earlierByteCount, n.egress.isInterfaceDeleted = n.egress.earlierByteCount+byteCount, true
	n.egress.Unlock()
	if err != nil {
		return err
	}
	return runBatch(n.newCommand, "link delete eth0")
}

func (n *Node) recreateInterface() error {
	err := n.createInterface()
	n.egress.Lock()
	defer n.egress.Unlock()
	n.egress.isInterfaceDeleted = err != nil
	return err
}
