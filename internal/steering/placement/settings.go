package placement

import "github.com/bolero-sports/spillway/internal/config"

// Settings tunes a Placer.
type Settings struct {
	config.SteeringSettings
	// NodeCount is the number of steering nodes in the local region, at least 1.
	NodeCount int
	// HasParents is set if the upstream regions supply the feed through their shields.
	HasParents bool
}
