// Package lease decides which machine holds a service address, and which machines serve its viewers. It has no I/O and no clock.
//
// Each address has its own Group of voters. A voter promises its vote to one claimant for promiseDuration from the arrival of
// a claim. The claimant holds the address for Duration from the sending of a claim that a quorum has granted. Any two quorums
// share a voter, and a promise outlasts the lease that rests on it, so no two machines hold an address at once.
// journal/service-addresses.md explains the design.
package lease

import "slices"

const (
	// MaxSuccessorCount bounds the work per address. It spreads a load of 90% over edges that are as full.
	MaxSuccessorCount = 12
	// minVoterCount other machines can take an address although one of them has died too.
	minVoterCount = 4
)

// ID identifies a node. No node has the ID 0.
type ID uint64

// Group lists the voters of an address, each on another machine: its owner, the successors that may take it, and witnesses.
type Group struct {
	Members                     [1 + MaxSuccessorCount]ID
	MemberCount, SuccessorCount uint8
}

// NewGroup takes as many of successors and witnesses as it needs. The owner and its successors always form a quorum without the witnesses.
func NewGroup(owner ID, successors, witnesses []ID) Group {
	successors = successors[:min(len(successors), MaxSuccessorCount)]
	witnesses = witnesses[:min(len(witnesses), len(successors), max(0, minVoterCount-len(successors)))]
	group := Group{SuccessorCount: uint8(len(successors))}
	group.MemberCount = uint8(copy(group.Members[:], slices.Concat([]ID{owner}, successors, witnesses)))
	return group
}

// ListMembers returns the owner first.
func (g *Group) ListMembers() []ID { return g.Members[:g.MemberCount] }

func (g *Group) listSuccessors() []ID { return g.Members[1 : 1+g.SuccessorCount] }

// hasQuorum counts a majority of weights. The owner's weight lets it keep its address with a third of the
// other votes, because fencing a healthy edge is worse than leaving a dead one's address without a holder.
func (g *Group) hasQuorum(hasVoted func(ID) bool) bool {
	otherCount := int(g.MemberCount) - 1
	ownerWeight := otherCount + 1 - 2*min(otherCount/2, max(minVoterCount/2, otherCount/3))
	weight := 0
	for index, id := range g.ListMembers() {
		if hasVoted(id) && index == 0 {
			weight += ownerWeight
		} else if hasVoted(id) {
			weight++
		}
	}
	return 2*weight > otherCount+ownerWeight
}

func (g *Group) isEmpty() bool { return g.MemberCount == 0 }
