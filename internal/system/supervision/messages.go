// Package supervision is the channel between `spillway cluster` and a node that serves viewers. It carries heartbeats and sockets.
// The two ends can be different versions, so each ignores the fields that it does not know.
package supervision

import (
	"net/netip"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
)

// HeartbeatInterval is the time between two Heartbeats.
const HeartbeatInterval = 100 * time.Millisecond

// TrafficInterval is the time between two values of Notice.SentLength. Each costs both processes a wake-up.
const TrafficInterval = time.Second

// Heartbeat is a node's message. A socket that accompanies one is a listener for the node's next process.
type Heartbeat struct {
	// IsReady is set while the node can take viewers.
	IsReady bool `json:"ready,omitempty"`
	// ReleasesAddress asks the supervisor to leave the node's service addresses to its successors.
	ReleasesAddress bool `json:"releases_address,omitempty"`
	// IsDraining makes other draining nodes divide their successors' headroom with this one.
	IsDraining bool `json:"draining,omitempty"`
	// KeepsShares keeps the node's shares of adopted addresses until ReleasesAddress, although it is not ready.
	KeepsShares bool `json:"keeps_shares,omitempty"`
	// Headroom is the number of further viewers that the node can admit.
	Headroom int `json:"headroom,omitempty"`
	// LeavingCount is the number of viewers that would follow a handover. It is nil if the node does not state it.
	LeavingCount *uint32 `json:"leaving_count,omitempty"`
	// ReloadCount counts the process's attempts to reload its configuration and secrets.
	ReloadCount int64 `json:"reload_count,omitempty"`
	// ConfigVersion is the ReloadCount after the attempt whose result is in effect. A revert lowers it. Earlier releases omit it.
	ConfigVersion *int64 `json:"config_version,omitempty"`
	// UsedAddresses holds the removed service addresses on which viewers have sent a request since the previous Heartbeat.
	UsedAddresses []netip.Addr `json:"used_addresses,omitempty"`
	// A message with ReturnsConnection is no heartbeat. Its socket is from a Notice with MayReturn, and the process accepts no further ones.
	ReturnsConnection bool `json:"returns_connection,omitempty"`
	// A message with Verdict or NeedsSequenceNumbers is no heartbeat. The latter asks for tcprepair.ExposeSequenceNumbers on its socket.
	Verdict              *Verdict `json:"verdict,omitempty"`
	NeedsSequenceNumbers bool     `json:"needs_sequence_numbers,omitempty"`
}

// Notice is the supervisor's message. A socket that accompanies one is a viewer's connection to an adopted address.
type Notice struct {
	// Addresses is nil if the status is unchanged.
	Addresses *loadreport.AddressStatus `json:"addresses,omitempty"`
	// MayReturn allows Heartbeat.ReturnsConnection for the accompanying socket. Earlier releases would take that for a listener.
	MayReturn bool `json:"may_return,omitempty"`
	// ReturnedClient, if valid, has connected to the owner of an adopted address again.
	ReturnedClient netip.Addr `json:"returned_client,omitzero"`
	// Replicas is nil if it is unchanged.
	Replicas Replicas `json:"replicas,omitzero"`
	// SentLength counts the IP bytes that the supervisor has sent for service addresses since its previous Notice.
	SentLength int `json:"sent_length,omitempty"`
	// Orphan asks for a Verdict, unless a socket accompanies it. That is the restored connection.
	Orphan *Orphan `json:"orphan,omitempty"`
}
