package lease

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestDrainingNodesShareTheHeadroomOfTheirSuccessors(t *testing.T) {
	p := NewParticipant(1, 1, 0, DurableState{})
	p.claim.Membership.Current = NewGroup(1, []ID{2, 3, 4, 5}, nil)
	ready := Health{IsRunning: true, IsReady: true, Headroom: 3}
	for id, health := range map[ID]Health{2: ready, 3: ready, 4: {IsRunning: true, IsDraining: true, LeavingCount: 6, Headroom: 9, HasViewers: true}, 5: {Headroom: 9}} {
		p.peers[id] = &peer{Reply: Reply{Health: health}}
	}
	if headroom, hasViewers := p.summarizeSuccessors(0); headroom != 3 || !hasViewers {
		t.Errorf("got headroom %d and hasViewers %t, expected half of 6 and true", headroom, hasViewers)
	}
}

func TestOnlyADrainingSuccessorDividesTheHeadroom(t *testing.T) {
	for health, expected := range map[Health]int{
		{IsRunning: true}:  12,
		{IsDraining: true}: 12,
		{IsRunning: true, IsReady: true, IsDraining: true, LeavingCount: 8}: 6,
		{IsRunning: true, IsDraining: true, LeavingCount: math.MaxUint32}:   6,
		{IsRunning: true, IsDraining: true, LeavingCount: 2}:                10,
	} {
		p := NewParticipant(1, 1, 0, DurableState{})
		p.claim.Membership.Current = NewGroup(1, []ID{2, 3}, nil)
		p.peers[2] = &peer{Reply: Reply{Health: Health{IsRunning: true, IsReady: true, Headroom: 12}}}
		p.peers[3] = &peer{Reply: Reply{Health: health}}
		if headroom, _ := p.summarizeSuccessors(0); headroom != expected {
			t.Errorf("%+v: got headroom %d, expected %d", health, headroom, expected)
		}
	}
}

func TestReplyOfThePreviousVersionStatesNoDrain(t *testing.T) {
	expected := Message{Header: Header{Kind: KindReply}, Reply: Reply{Health: Health{HasViewers: true, IsDraining: true, LeavingCount: 7}}}
	data := expected.AppendTo(nil)
	for omittedLength, health := range map[int]Health{
		0: expected.Reply.Health, 4: {HasViewers: true, IsDraining: true, LeavingCount: math.MaxUint32}, 5: {HasViewers: true, LeavingCount: math.MaxUint32},
	} {
		expected.Reply.Health = health
		if message, err := ParseMessage(data[:len(data)-omittedLength]); err != nil || *message != expected {
			t.Errorf("without %d bytes: got %+v and error %v", omittedLength, message, err)
		}
	}
	if _, err := ParseMessage(data[:len(data)-6]); err == nil {
		t.Error("a truncated reply was accepted")
	}
}

func TestServerCanFailOverOnlyIfTheOthersAreAQuorum(t *testing.T) {
	for name, testCase := range map[string]struct {
		successorCount, witnessCount int
		deadID                       ID
		expected                     bool
	}{
		"two machines":              {1, 0, 0, false},
		"three machines":            {2, 0, 0, true},
		"one successor and a voter": {1, 1, 0, true},
		"dead successor among four": {3, 0, 4, false},
		"dead successor among five": {4, 0, 4, true},
		"dead owner among four":     {3, 0, ownerID, false},
		"dead owner among five":     {4, 0, ownerID, true},
		"dead owner among three":    {2, 0, ownerID, false},
	} {
		s := newSimulator(1, testCase.successorCount, testCase.witnessCount)
		s.runFor(10 * time.Second)
		if testCase.deadID != 0 {
			s.killMachine(testCase.deadID)
		}
		s.runFor(3 * time.Second)
		servingCount := 0
		for _, m := range s.machines {
			if m.participant == nil || !m.duty.IsServing {
				continue
			}
			if servingCount++; m.duty.CanFailOver != testCase.expected {
				t.Errorf("%s: machine %d has CanFailOver %t, and the holder is %d", name, m.id, m.duty.CanFailOver, m.duty.Holder)
			}
		}
		if servingCount == 0 {
			t.Errorf("%s: no machine serves the address", name)
		}
	}
}

func TestServerOfAShareCanFailOverWithVotersThatAreNoCandidates(t *testing.T) {
	for name, testCase := range map[string]struct {
		witnessCount int
		removeOwner  func(s *simulator)
	}{
		"drained owner":            {0, func(s *simulator) { s.machines[ownerID].health = Health{} }},
		"dead owner and a witness": {1, func(s *simulator) { s.killMachine(ownerID) }},
	} {
		s := newSimulator(1, 3, testCase.witnessCount)
		s.runFor(10 * time.Second)
		testCase.removeOwner(s)
		s.runFor(10 * time.Second)
		testutil.ExpectFailure(t, "share-server-resets-backlog", "has a share without CanFailOver", func() error {
			for _, m := range s.machines {
				if m.participant != nil && m.duty.IsServing && m.duty.Holder != m.id && !m.duty.CanFailOver {
					return fmt.Errorf("%s: machine %d has a share without CanFailOver, although three other voters answer", name, m.id)
				}
			}
			return nil
		})
	}
}
