package viewer

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/viewer/receiver"
)

// PeerID names a steering node or an edge. The host chooses the values, and 0 is none.
type PeerID uint64

// Transport carries a Viewer's datagrams.
type Transport interface {
	// ResolveEdge returns the ID under which the host reaches candidate. It is the same for every ticket that names that edge.
	ResolveEdge(candidate *wire.Candidate) PeerID
	// SendDatagram sends datagram, which is valid only during the call.
	SendDatagram(to PeerID, datagram []byte)
	// AcquireSessionID returns a random ID, and routes datagrams that carry it to
	// the viewer until ReleaseSessionID. A viewer holds two while it changes edges.
	AcquireSessionID() wire.SessionID
	ReleaseSessionID(id wire.SessionID)
}

// Host is the environment of a Viewer. Its methods must not call the Viewer.
type Host interface {
	Transport
	receiver.Buffers
	// HandleEvent receives the viewer's events in order.
	HandleEvent(event Event)
}

// Selection is what a viewer plays.
type Selection struct {
	Channel string
	// A replay starts at segment StartSequence, at StartTime on the channel's wall clock, or ReplayOffset
	// behind the live point. At most one of them is set. Without any, playback is live.
	StartSequence uint64
	StartTime     time.Time
	ReplayOffset  time.Duration
	// RequiresStart makes an expired StartSequence fail with ErrOutsideWindow. Without it, expired segments are skipped.
	RequiresStart bool
	// Tracks selects alternate tracks. It is passed to the edge.
	Tracks string
}

// IsReplay reports whether playback starts behind the live point.
func (s *Selection) IsReplay() bool {
	return s.StartSequence > 0 || s.ReplayOffset > 0 || !s.StartTime.IsZero()
}

// ClearPosition selects live playback.
func (s *Selection) ClearPosition() { *s = Selection{Channel: s.Channel, Tracks: s.Tracks} }

func (s *Selection) validate() error {
	switch {
	case s.ReplayOffset < 0:
		return fmt.Errorf("replay offset must not be negative, got %s", s.ReplayOffset)
	case !s.StartTime.IsZero() && (s.ReplayOffset > 0 || s.StartTime.UnixMilli() <= 0):
		return fmt.Errorf("start time must be after 1970 and have no replay offset, got %s and %s", s.StartTime, s.ReplayOffset)
	case s.StartSequence > math.MaxInt64, s.StartSequence > 0 && (s.ReplayOffset > 0 || !s.StartTime.IsZero()):
		return fmt.Errorf("start sequence must be below 2^63 and have no replay offset or start time, got %d, %s and %s", s.StartSequence, s.ReplayOffset, s.StartTime)
	case len(s.Tracks) > wire.MaxTracksLength:
		return fmt.Errorf("track selection must have at most %d bytes, got %q", wire.MaxTracksLength, s.Tracks)
	}
	return media.ValidateChannelName(s.Channel)
}

// Config describes a viewer. Viewers may share its slices.
type Config struct {
	Selection
	// Token is the playback token, a JWT. With RefreshesToken the host answers EventTokenNeeded.
	Token          string
	RefreshesToken bool
	// Steering lists the steering nodes by region. The first region is tried first
	// and the others when it does not answer, unless ChooseRegionByRTT is set.
	Steering [][]PeerID
	// ChooseRegionByRTT asks every region at once and takes the first ticket.
	ChooseRegionByRTT bool
	// RegionNames, if not empty, names the regions of Steering. That of the region chosen by round-trip time
	// becomes the hint of later requests, so that the viewer returns there after a failover to another.
	RegionNames []string
	// RegionHint and NetworkHint are optional, and are passed to steering.
	RegionHint  string
	NetworkHint string
	// MaxBitrate limits the rendition, in bit/s; 0 means no limit.
	MaxBitrate int64
	// KeepsCodecs excludes the renditions that need other decoders than the lowest.
	KeepsCodecs bool
	// ReplayStartDelay postpones the start of a replay, whose first segment then has the highest rendition that arrives in that time.
	ReplayStartDelay time.Duration
	// IsDownload says that the application takes a replay as fast as it arrives.
	IsDownload bool
	// PlaysParts says that the application plays EventPart, and so can start with a quarter of a segment.
	PlaysParts bool
	// AdjustsSpeed says that it follows Event.Speed, by which a viewer that started at a segment's beginning gains buffer.
	AdjustsSpeed bool
	// ReadsMarks says that the host calls HandleMark, so that edges may use ECN.
	ReadsMarks bool
	// SharesAddress says that the host runs several viewers behind one address and port, and so needs the session
	// ID in every datagram. That doubles an edge's cost. Without it, the host passes on symbols that have none.
	SharesAddress bool
	// ProvesAddress says that the transport has a handshake of its own, after which steering sends a whole first segment.
	ProvesAddress bool
	// Player is the kind of player under which operators see the viewer.
	Player wire.PlayerKind
	// ComputeDigest, if not nil, replaces media.ComputeDigest and must return the same
	// value. A host with many viewers can use it to hash each distinct part once.
	ComputeDigest func(part []byte) media.Digest
}

func (c *Config) validate() error {
	switch {
	case len(c.Steering) == 0 || slices.ContainsFunc(c.Steering, func(nodes []PeerID) bool { return len(nodes) == 0 }):
		return errors.New("steering must list at least one region, and each region at least one address")
	case c.MaxBitrate < 0:
		return fmt.Errorf("maximum bitrate must not be negative, got %d", c.MaxBitrate)
	case c.ReplayStartDelay < 0 || c.ReplayStartDelay > maxDeadline:
		return fmt.Errorf("replay start delay must be between 0 and %s, got %s", maxDeadline, c.ReplayStartDelay)
	case max(len(c.RegionHint), len(c.NetworkHint)) > wire.MaxHintLength:
		return fmt.Errorf("region hint %q and network hint %q must each have at most %d bytes", c.RegionHint, c.NetworkHint, wire.MaxHintLength)
	}
	return c.Selection.validate()
}
