package loadreport

import "net/netip"

// AddressStatus is a node's part in the region's service addresses.
type AddressStatus struct {
	// Holder is the node that holds this node's service addresses. It is empty if none is known.
	Holder string `json:"holder"`
	// HasSuccessor is set while this node holds them, and enough other machines answer to take them over.
	HasSuccessor bool `json:"has_successor"`
	// HasJustReturned is set while the node may have sessions of viewers that other nodes serve since a takeover.
	HasJustReturned bool             `json:"just_returned"`
	Adopted         []AdoptedAddress `json:"adopted,omitempty"`
}

// AdoptedAddress describes another node's service addresses, on which this node serves viewers.
type AdoptedAddress struct {
	Owner     string       `json:"owner"`
	Addresses []netip.Addr `json:"addresses"`
	IsHolder  bool         `json:"holding"`
	// Share is this node's fraction of the viewers.
	Share float64 `json:"share"`
	// IsReturning is set once the owner takes the new connections again.
	IsReturning bool `json:"returning"`
}
