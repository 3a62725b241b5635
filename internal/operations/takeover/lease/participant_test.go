package lease

import "testing"

func TestDrainingNodesShareTheHeadroomOfTheirSuccessors(t *testing.T) {
	p := NewParticipant(1, 1, 0, DurableState{})
	p.claim.Membership.Current = NewGroup(1, []ID{2, 3, 4, 5}, nil)
	ready := Health{IsRunning: true, IsReady: true, Headroom: 3}
	for id, health := range map[ID]Health{2: ready, 3: ready, 4: {IsRunning: true, Headroom: 9, HasViewers: true}, 5: {Headroom: 9}} {
		p.peers[id] = &peer{Reply: Reply{Health: health}}
	}
	if headroom, hasViewers := p.summarizeSuccessors(0); headroom != 3 || !hasViewers {
		t.Errorf("got headroom %d and hasViewers %t, expected half of 6 and true", headroom, hasViewers)
	}
}
