package playout

import (
	"math"
	"net/netip"
	"time"
)

// NoDeadline is the result of GetDeadline when no timer is pending.
const NoDeadline time.Duration = math.MaxInt64

// Viewer plays one channel. It is not safe for concurrent use.
type Viewer struct {
	host   Host
	config Config
}

// NewViewer validates config and returns a viewer that is idle until Start.
func NewViewer(config Config, host Host) (*Viewer, error) {
	return &Viewer{host: host, config: config}, nil
}

// Start sends the first join request.
func (v *Viewer) Start(now time.Duration) {}

// HandleDatagram processes a received datagram, which it may modify but does not retain.
func (v *Viewer) HandleDatagram(now time.Duration, from netip.AddrPort, datagram []byte) {}

// HandleTimeout runs the timers that are due. An early call is harmless.
func (v *Viewer) HandleTimeout(now time.Duration) {}

// GetDeadline returns when HandleTimeout is next due.
func (v *Viewer) GetDeadline() time.Duration { return NoDeadline }

// Stop tells the edge that the viewer leaves, and releases all buffers and session IDs.
func (v *Viewer) Stop(now time.Duration) {}
