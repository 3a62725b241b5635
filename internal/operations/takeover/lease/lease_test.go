package lease

import (
	"flag"
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

var seedCount = flag.Uint64("seeds", 20, "number of seeds for each simulation")

// distributeFirstMembership restarts the machines that do not vote with the owner's first state, as if they had once voted.
func (s *simulator) distributeFirstMembership() {
	for s.machines[ownerID].savedState.Membership.Step == 0 {
		s.runFor(time.Second)
	}
	for _, m := range s.machines[ownerID+1:] {
		if m.savedState.Membership.Step == 0 {
			m.savedState = s.machines[ownerID].savedState
			s.startMachine(m.id)
		}
	}
}

// runRandomFaults returns an error if the address has had two holders.
func runRandomFaults(seed uint64, breakRule func(*Participant, time.Duration, *Message)) (*simulator, error) {
	const maxFaultDuration = 4 * time.Second
	s := newSimulator(seed, []int{1, 2, 3, 4, MaxSuccessorCount}[seed%5], 5)
	s.lossFraction, s.delayedFraction, s.breakRule = 0.2*s.random.Float64(), 0.05*s.random.Float64(), breakRule
	s.maxSaveDuration = time.Second >> s.random.IntN(8)
	// A first membership that only unreachable machines know cannot be found, so the configuration changes after all have it.
	changesGroup := seed%2 == 0
	if changesGroup {
		s.distributeFirstMembership()
	}
	for range 60 {
		s.runFor(s.drawDuration(time.Second))
		s.injectRandomFault(maxFaultDuration, changesGroup)
	}
	s.lossFraction, s.delayedFraction = 0, 0
	clear(s.staleIDs)
	s.runFor(maxFaultDuration + minTakeoverDuration + 4*time.Second)
	return s, s.violation
}

func TestRandomFaultsNeverGiveTwoHolders(t *testing.T) {
	acquisitionCount := 0
	for seed := range *seedCount {
		s, err := runRandomFaults(seed, nil)
		if err != nil || s.findHolder() != s.group.Members[0] {
			t.Errorf("seed %d: violation %v, and holder %d after the last fault", seed, err, s.findHolder())
		}
		acquisitionCount += s.acquisitionCount
	}
	if t.Logf("%d acquisitions", acquisitionCount); acquisitionCount < 5*int(*seedCount) {
		t.Errorf("%d seeds moved the address only %d times", *seedCount, acquisitionCount)
	}
}

// In these seeds, a former owner probes when the holder releases the address for the new one.
func TestFormerOwnerLeavesAReleasedAddressToTheNewOne(t *testing.T) {
	for _, seed := range []uint64{1108, 3668} {
		if s, err := runRandomFaults(seed, nil); err != nil || s.findHolder() != s.group.Members[0] {
			t.Errorf("seed %d: violation %v, and holder %d instead of %d", seed, err, s.findHolder(), s.group.Members[0])
		}
	}
}

func TestCheckerFindsEachBrokenRule(t *testing.T) {
	testutil.SkipIfShort(t)
	for name, breakRule := range map[string]func(p *Participant, now time.Duration, received *Message){
		"a restarted voter votes at once": func(p *Participant, _ time.Duration, _ *Message) {
			if p.voter.promise.claimant == (claimant{}) {
				p.voter.promise.expiry = never
			}
		},
		"a promise ends 200 ms early": func(p *Participant, now time.Duration, _ *Message) {
			if p.voter.promise.expiry-now < 200*time.Millisecond {
				p.voter.promise.expiry = min(p.voter.promise.expiry, now)
			}
		},
		"a lease begins when the reply arrives": func(_ *Participant, now time.Duration, received *Message) {
			if received != nil && received.Kind == KindReply {
				received.Round = now
			}
		},
		"a reply to an earlier run counts": func(p *Participant, _ time.Duration, received *Message) {
			if received != nil && received.Kind == KindReply {
				received.Incarnation = p.incarnation
			}
		},
		"the owner changes its group in one step": func(p *Participant, _ time.Duration, _ *Message) {
			if p.isOwner() && p.phase == KindRenew && p.voter.Membership.Current != p.ownership.Group {
				p.voter.Membership.Current = p.ownership.Group
				p.voter.Membership.Step++
			}
		},
		"a restart forgets the group": func(p *Participant, now time.Duration, _ *Message) {
			if now == 0 {
				p.voter.DurableState = DurableState{}
			}
		},
		"a voter accepts an earlier group": func(p *Participant, _ time.Duration, received *Message) {
			if received != nil && received.Kind != KindRenew {
				received.Claim.DurableState, received.Reply.DurableState = p.voter.DurableState, p.voter.DurableState
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for index := range uint64(300) {
				// These seeds have 2 successors, which is fastest, and change the group only if the rule concerns that.
				seed := 10*index + 7
				if strings.Contains(name, "group") {
					seed -= 5
				}
				if _, err := runRandomFaults(seed, breakRule); err != nil {
					t.Logf("seed %d: %v", seed, err)
					return
				}
			}
			t.Error("no seed gave two holders")
		})
	}
}

// runScenario calls run for each seed and group size, once the owner holds its address. The first 3 other machines are steering nodes.
func runScenario(t *testing.T, successorCounts []int, run func(s *simulator) error) {
	for seed := range *seedCount {
		successorCount := successorCounts[seed%uint64(len(successorCounts))]
		s := newSimulator(seed, successorCount, 3)
		s.runFor(2*time.Second + s.drawDuration(time.Second))
		s.acquisitionCount, s.vacantTime, s.messageCount = 0, 0, 0
		if err := run(s); err != nil || s.violation != nil {
			t.Errorf("seed %d with %d successors: %v; violation: %v", seed, successorCount, err, s.violation)
		}
	}
}

// checkServers returns an error unless a running machine holds the address, and each bucket has a running server that knows it.
func (s *simulator) checkServers() error {
	holder := s.machines[s.findHolder()]
	if holder.participant == nil || holder.id == ownerID {
		return fmt.Errorf("at %v the holder is %d", s.now, holder.id)
	}
	for bucket := range BucketCount {
		if server := s.machines[holder.duty.Assignment.GetServer(bucket).ID]; server.participant == nil || !server.duty.IsServing {
			return fmt.Errorf("machine %d does not serve its bucket %d", server.id, bucket)
		}
	}
	return nil
}

func TestSuccessorTakesOverWithin2Seconds(t *testing.T) {
	for name, injectFault := range map[string]func(s *simulator){
		"kill":          func(s *simulator) { s.killMachine(ownerID) },
		"pause":         func(s *simulator) { s.machines[ownerID].resumeTime = s.now + time.Hour },
		"dead link":     func(s *simulator) { s.isolateMachine(ownerID, time.Hour, true, true) },
		"lost inbound":  func(s *simulator) { s.isolateMachine(ownerID, time.Hour, true, false) },
		"lost outbound": func(s *simulator) { s.isolateMachine(ownerID, time.Hour, false, true) },
		"dead node":     func(s *simulator) { s.machines[ownerID].health = Health{} },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, []int{1, 2, 3, MaxSuccessorCount}, func(s *simulator) error {
				s.lossFraction = 0.02
				injectFault(s)
				s.runFor(2 * time.Second)
				return s.checkServers()
			})
		})
	}
}

func TestSecondDeathMovesOnlyItsOwnBuckets(t *testing.T) {
	for _, delay := range []time.Duration{0, 800 * time.Millisecond, time.Second, 5 * time.Second} {
		runScenario(t, []int{2, 3, MaxSuccessorCount}, func(s *simulator) error {
			s.killMachine(ownerID)
			s.runFor(delay)
			before, victim := s.machines[s.findHolder()].duty.Assignment, ID(2+s.random.IntN(2))
			s.killMachine(victim)
			s.runFor(2 * time.Second)
			after := s.machines[s.findHolder()].duty.Assignment
			for bucket := range BucketCount {
				if server := before.GetServer(bucket); server.ID != 0 && server.ID != victim && server != after.GetServer(bucket) {
					return fmt.Errorf("the death of %d after %v moved bucket %d from %d", victim, delay, bucket, server.ID)
				}
			}
			return s.checkServers()
		})
	}
}

func TestOutageOfOthersDoesNotFenceTheOwner(t *testing.T) {
	for name, listVictims := range map[string]func(successorCount int) []ID{
		"steering":                     func(successorCount int) []ID { return listIDs(2+successorCount, 3) },
		"two thirds of the successors": func(successorCount int) []ID { return listIDs(2, (2*successorCount+2)/3) },
	} {
		runScenario(t, []int{0, 1, 2, 3, MaxSuccessorCount}, func(s *simulator) error {
			for _, id := range listVictims(int(s.group.SuccessorCount)) {
				s.killMachine(id)
			}
			if s.runFor(5 * time.Second); s.acquisitionCount > 0 || s.findHolder() != ownerID {
				return fmt.Errorf("the outage of %s fenced the owner", name)
			}
			return nil
		})
	}
}

func TestOwnerKeepsItsAddressAfterAFaultOfAllMachines(t *testing.T) {
	runScenario(t, []int{1, 2, 3, MaxSuccessorCount}, func(s *simulator) error {
		duration, isPause := s.drawDuration(4*time.Second), s.random.IntN(2) == 0
		for _, m := range s.machines {
			if isPause {
				m.resumeTime = s.now + duration + s.drawDuration(50*time.Millisecond)
			} else {
				s.isolateMachine(m.id, duration, true, true)
			}
		}
		if s.runFor(duration + time.Second); s.findHolder() != ownerID {
			return fmt.Errorf("the holder is %d after %v; pause: %t", s.findHolder(), duration, isPause)
		}
		return nil
	})
}

func TestGroupChangeDoesNotFenceTheOwner(t *testing.T) {
	runScenario(t, []int{0, 2, MaxSuccessorCount}, func(s *simulator) error {
		added := listIDs(len(s.machines), 4)
		for _, id := range added {
			s.machines = append(s.machines, &machine{id: id, clockRate: 1, health: s.machines[ownerID].health})
		}
		s.group = NewGroup(ownerID, added, nil)
		s.runFor(3 * time.Second)
		for _, id := range added {
			s.startMachine(id)
		}
		s.runFor(3 * time.Second)
		for id := ownerID + 1; id < added[0]; id++ {
			s.killMachine(id)
		}
		if s.runFor(3 * time.Second); s.acquisitionCount > 0 || s.findHolder() != ownerID {
			return fmt.Errorf("%d acquisitions, and the holder is %d", s.acquisitionCount, s.findHolder())
		}
		s.killMachine(ownerID)
		s.runFor(2 * time.Second)
		return s.checkServers()
	})
}

func TestOwnerReturnsWithoutInterruption(t *testing.T) {
	runScenario(t, []int{1, 2, 3, MaxSuccessorCount}, func(s *simulator) error {
		s.killMachine(ownerID)
		s.runFor(minTakeoverDuration)
		assignment := s.machines[s.findHolder()].duty.Assignment
		s.acquisitionCount, s.vacantTime = 0, 0
		s.startMachine(ownerID)
		for range 3000 {
			s.runFor(time.Millisecond)
			if slices.ContainsFunc(assignment.Servers[:], func(server Server) bool { return server.ID != 0 && !s.machines[server.ID].duty.IsServing }) {
				return fmt.Errorf("a server stopped at %v", s.now)
			}
		}
		duty := s.machines[ownerID].duty
		if duty.Holder != ownerID || !duty.IsReturning || duty.Assignment != assignment || s.acquisitionCount != 1 || s.vacantTime > 50*time.Millisecond {
			return fmt.Errorf("holder %d after %d acquisitions and %v without one; returning: %t", duty.Holder, s.acquisitionCount, s.vacantTime, duty.IsReturning)
		}
		for _, m := range s.machines {
			m.health.HasViewers = false
		}
		if s.runFor(time.Second); slices.ContainsFunc(s.machines[ownerID+1:], func(m *machine) bool { return m.duty.IsServing }) {
			return fmt.Errorf("a successor still serves at %v", s.now)
		}
		return nil
	})
}

func TestMessageRateIsIndependentOfTheFleet(t *testing.T) {
	runScenario(t, []int{60, 180}, func(s *simulator) error {
		if s.runFor(time.Second); s.messageCount > 2*MaxSuccessorCount*5 {
			return fmt.Errorf("%d messages in 1 s", s.messageCount)
		}
		return nil
	})
}

func TestAnyTwoQuorumsShareAVoter(t *testing.T) {
	for successorCount := range MaxSuccessorCount + 1 {
		for witnessCount := range 3 {
			group := NewGroup(ownerID, listIDs(2, successorCount), listIDs(2+successorCount, witnessCount))
			hasQuorum := func(mask uint) bool { return group.hasQuorum(func(id ID) bool { return mask>>(id-1)&1 != 0 }) }
			for mask := range uint(1) << group.MemberCount {
				if hasQuorum(mask) == hasQuorum(^mask) {
					t.Fatalf("of %d members, the %d in %b and the others both have or lack a quorum", group.MemberCount, bits.OnesCount(mask), mask)
				}
			}
			if canReplaceOwner := hasQuorum(^uint(1)); canReplaceOwner != (group.MemberCount >= 3) {
				t.Errorf("a quorum without the owner exists among %d members: %t", group.MemberCount, canReplaceOwner)
			}
		}
	}
}

func TestBucketsFollowHeadroom(t *testing.T) {
	for _, test := range []struct{ headrooms, expectedCounts []int }{
		{[]int{300, 100, 0}, []int{192, 64, 0}},
		{[]int{0, 1}, []int{0, 256}},
		{[]int{0, 0}, []int{128, 128}},
	} {
		var offers []offer
		for index, headroom := range test.headrooms {
			offers = append(offers, offer{Server{ID: ID(1 + index)}, headroom})
		}
		assignment, counts := new(Assignment).reassign(offers, true), make([]int, len(offers))
		for bucket := range BucketCount {
			counts[assignment.GetServer(bucket).ID-1]++
		}
		if !slices.Equal(counts, test.expectedCounts) {
			t.Errorf("headrooms %v got %v buckets, expected %v", test.headrooms, counts, test.expectedCounts)
		}
	}
}

func FuzzParseMessage(f *testing.F) {
	group := NewGroup(ownerID, listIDs(2, 3), nil)
	for kind := KindProbe; kind <= KindReply; kind++ {
		f.Add((&Message{Header: Header{Kind: kind, Sender: ownerID}, Claim: Claim{DurableState: DurableState{Membership: Membership{Step: 1, Current: group}}}}).AppendTo(nil))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		message, err := ParseMessage(data)
		if err != nil {
			return
		}
		if again, err := ParseMessage(message.AppendTo(nil)); err != nil || *again != *message {
			t.Fatalf("%+v was parsed again as %+v, with error %v", message, again, err)
		}
		p := NewParticipant(2, 1, 0, DurableState{})
		p.SetHealth(Health{IsRunning: true, IsReady: true})
		p.HandleMessage(time.Second, message)
		p.Advance(10 * time.Second)
	})
}
