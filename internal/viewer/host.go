// Package viewer is the viewer's state machine: it joins, assembles and verifies
// segments, keeps the playhead within the live lag limit and changes edges.
//
// It has no I/O, clock or goroutine. The host passes the time, as a duration on
// any monotonic clock, to every method, and reads GetDeadline after each call.
// A datagram may be passed with its arrival time, even if a timeout has run since.
package viewer

import (
	"net/netip"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// Host is the environment of a Viewer. Its methods must not call the Viewer.
type Host interface {
	// SendDatagram sends datagram, which is valid only during the call.
	SendDatagram(to netip.AddrPort, datagram []byte)
	// HandleEvent receives the viewer's events in order.
	HandleEvent(event Event)
	// AcquireBuffer returns a buffer of at least length bytes with arbitrary contents.
	AcquireBuffer(length int) []byte
	// ReleaseBuffer returns a buffer that was not handed over in an EventSegment.
	ReleaseBuffer(buffer []byte)
	// AcquireSessionID returns a random ID, and routes datagrams that carry it to
	// the viewer until ReleaseSessionID. A viewer holds two while it changes edges.
	AcquireSessionID() wire.SessionID
	ReleaseSessionID(id wire.SessionID)
}

// Config describes what a viewer plays. Viewers may share its slices.
type Config struct {
	// Token is the playback token, a JWT.
	Token   string
	Channel string
	// Steering lists the steering nodes by region. The first region is tried first
	// and the others when it does not answer, unless ChooseRegionByRTT is set.
	Steering [][]netip.AddrPort
	// ChooseRegionByRTT asks every region at once and takes the first ticket.
	ChooseRegionByRTT bool
	// RegionHint and NetworkHint are optional, and are passed to steering.
	RegionHint  string
	NetworkHint string
	// ReplayOffset is how far behind the live point playback starts; 0 plays live.
	ReplayOffset time.Duration
	// MaxBitrate limits the rendition, in bit/s; 0 means no limit.
	MaxBitrate int64
	// ComputeDigest, if not nil, replaces media.ComputeDigest and must return the same
	// value. A host with many viewers can use it to hash each distinct segment once.
	ComputeDigest func(segment []byte) media.Digest
}
