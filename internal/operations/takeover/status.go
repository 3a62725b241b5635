package takeover

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
)

// faultLifetime keeps a fault in the status until the next attempt.
const faultLifetime = maxReturnDelay + time.Minute

// The values of faultKey.subject.
const faultKernel, faultCommand = "the kernel refuses", "takeover.command cannot acquire"

type faultKey struct {
	address netip.Addr
	subject string
}

// setFault removes the fault if err is nil.
func (a *Agent) setFault(address netip.Addr, subject string, err error) {
	if key := (faultKey{address, subject}); err != nil {
		a.faults.SetValue(key, fmt.Sprintf("%s service address %s: %.200q", subject, address, err))
	} else if a.faults.HasKey(key) {
		a.faults.SetValue(key, "")
	}
}

// GetStatus returns nil for a node without a service address.
func (a *Agent) GetStatus() *loadreport.AddressStatus {
	current := a.plan.Load()
	if a.link.Load() == nil || current.isRetired {
		return nil
	}
	status := &loadreport.AddressStatus{Holder: a.entry.Name, HasSuccessor: true, Fault: slices.Max(append(a.faults.ListValues(), ""))}
	for _, m := range slices.SortedFunc(slices.Values(a.listMembers()), func(a, b *member) int { return a.address.Compare(b.address) }) {
		duty := m.latestOrder.Load()
		status.Fault = cmp.Or(status.Fault, duty.certificateFault)
		if m.isOwn {
			a.addOwnAddress(status, duty)
		} else if duty.IsServing && duty.owner.Name != "" {
			status.Adopted = append(status.Adopted, loadreport.AdoptedAddress{
				Owner: duty.owner.Name, Address: m.address, IsRemoved: current.owners[m.address].Name == "",
				IsHolder: duty.Holder == a.id, Share: duty.Assignment.ComputeShare(a.id), IsReturning: duty.IsReturning,
			})
		}
	}
	return status
}

func (a *Agent) addOwnAddress(status *loadreport.AddressStatus, duty *order) {
	if duty.Holder != a.id {
		status.Holder = a.plan.Load().nodes[duty.Holder].Name
	} else if time.Since(a.startTime) >= duty.Expiry {
		status.Holder = "" // After a pause of this process, the member may not have run yet.
	}
	status.HasSuccessor = status.HasSuccessor && duty.HasSuccessor
	status.IsReturning = status.IsReturning || duty.IsReturning
	status.HasJustReturned = status.HasJustReturned || duty.IsReturning && time.Since(duty.returnTime) < requestLifetime
	// The value changes with each viewer, and only a node that leaves needs it.
	if !a.node.GetHealth().IsReady && (status.SuccessorHeadroom == nil || duty.SuccessorHeadroom < *status.SuccessorHeadroom) {
		status.SuccessorHeadroom = new(duty.SuccessorHeadroom)
	}
}
