// Package supervision is the channel between `spillway cluster` and a node that serves viewers. It carries heartbeats and sockets.
// The two ends can be different versions, so each ignores the fields that it does not know.
package supervision

import "time"

// HeartbeatInterval is the time between two Heartbeats.
const HeartbeatInterval = 100 * time.Millisecond

// Heartbeat is a node's message. A socket that accompanies one is a listener for the node's next process.
type Heartbeat struct {
	// IsReady is set while the node can take viewers.
	IsReady bool `json:"ready,omitempty"`
}
