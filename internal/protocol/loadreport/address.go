package loadreport

import (
	"net/netip"
	"slices"
)

// AddressStatus is a node's part in the region's service addresses.
type AddressStatus struct {
	// Holder is the node that holds this node's service addresses. It is empty if none is known.
	Holder string `json:"holder"`
	// HasSuccessor is set while this node holds them, and enough other machines answer to take them over.
	HasSuccessor bool `json:"has_successor"`
	// SuccessorHeadroom is the number of further viewers that those machines can admit. It is nil while this node is ready.
	SuccessorHeadroom *int `json:"successor_headroom,omitempty"`
	// Fault, if not empty, is why this machine could not hold or take over an address.
	Fault string `json:"fault,omitempty"`
	// IsReturning is set while other nodes serve viewers that this node had before a takeover.
	IsReturning bool `json:"returning,omitempty"`
	// HasJustReturned is set while the node may have sessions of viewers that other nodes serve since a takeover.
	HasJustReturned bool             `json:"just_returned"`
	Adopted         []AdoptedAddress `json:"adopted,omitempty"`
}

// FindAdopted returns the element of Adopted with address, or nil. s may be nil.
func (s *AddressStatus) FindAdopted(address netip.Addr) *AdoptedAddress {
	for index := 0; s != nil && index < len(s.Adopted); index++ {
		if s.Adopted[index].Address == address {
			return &s.Adopted[index]
		}
	}
	return nil
}

// ListAdoptedNodes returns one element of Adopted for each owner, if possible one that this node holds.
func (s *AddressStatus) ListAdoptedNodes() (nodes []AdoptedAddress) {
	for _, adopted := range s.Adopted {
		if index := slices.IndexFunc(nodes, func(other AdoptedAddress) bool { return other.Owner == adopted.Owner }); index < 0 {
			nodes = append(nodes, adopted)
		} else if adopted.IsHolder {
			nodes[index] = adopted
		}
	}
	return nodes
}

// AdoptedAddress describes another node's service address, on which this node serves viewers.
type AdoptedAddress struct {
	Owner    string     `json:"owner"`
	Address  netip.Addr `json:"address"`
	IsHolder bool       `json:"holding"`
	// Share is this node's fraction of the viewers.
	Share float64 `json:"share"`
	// IsReturning is set once the owner takes the new connections again.
	IsReturning bool `json:"returning"`
	// IsRemoved is set if the configuration lacks Address, which then stays only while viewers use it.
	IsRemoved bool `json:"removed,omitempty"`
}
