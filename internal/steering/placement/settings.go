// Package placement decides which edges a joining viewer is sent to.
//
// It is a state machine without I/O, clocks or goroutines. Methods take now, a
// non-negative reading of any one monotonic clock, and all randomness comes from
// the seed. docs/reference/steering.md describes the algorithm.
package placement

import "github.com/bolero-sports/spillway/internal/config"

// Settings tunes a Placer.
type Settings struct {
	config.SteeringSettings
	// NodeCount is the number of steering nodes in the local region, at least 1.
	NodeCount int
	// HasParents is set if the upstream regions supply the stream through their shields.
	HasParents bool
}
