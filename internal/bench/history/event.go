// Package history defines what viewers and the publisher observe during a run,
// the file that records it, and the facts that follow from the observations:
// each viewer's playhead and failovers, and each edge's load.
//
// Package checker evaluates these facts and package report measures them. Nothing
// here imports a node or the viewer's state machine. Times are offsets from
// the start of the measurement, so the warm-up is negative.
package history

import (
	"time"

	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/media"
)

// Digest is a SHA-256 hash.
type Digest = media.Digest

// NoEdge is the edge index of a viewer that has none.
const NoEdge = -1

// Kind selects which fields of an Event are set.
type Kind string

// A viewer's first event is KindJoin and its last is KindLeave.
const (
	KindJoin        Kind = "join"
	KindAttached    Kind = "attached"
	KindPart        Kind = "part"
	KindSegment     Kind = "segment"
	KindSkip        Kind = "skip"
	KindJump        Kind = "jump"
	KindRetryAfter  Kind = "retry_after"
	KindStreamLate  Kind = "stream_late"
	KindUnreachable Kind = "unreachable"
	KindFailed      Kind = "failed"
	KindLeave       Kind = "leave"
)

// MoveReason is the reason that a viewer gives for attaching to an edge. It is a claim: see Session.isRebalancing.
type MoveReason string

// The reasons of a KindAttached. A viewer that gives none has the empty string.
const (
	ReasonJoin      MoveReason = "join"
	ReasonFailover  MoveReason = "failover"
	ReasonLeave     MoveReason = "leave"
	ReasonRebalance MoveReason = "rebalance"
)

// Profile is what is known of a viewer when it joins. Region, Link and Channel
// are indexes into the scenario's lists.
type Profile struct {
	Region   int  `json:"region"`
	Link     int  `json:"link"`
	Channel  int  `json:"channel"`
	IsReplay bool `json:"replay,omitempty"`
	// IsHLS is set for a stock HLS player, and clear for a viewer that embeds the client.
	IsHLS bool `json:"hls,omitempty"`
	// IsPlatform is set for an HLS player that is built into a television or phone, and clear for one in a browser.
	IsPlatform bool `json:"platform,omitempty"`
	// PlatformKind is the model of such a player.
	PlatformKind scenario.PlatformKind `json:"platform_kind,omitempty"`
	// JoinFloor is the shortest join time that the viewer's link allows,
	// without the transfer of the first segment.
	JoinFloor time.Duration `json:"join_floor"`
	// Goodput is the link's bandwidth x (1 - loss), in bit/s.
	Goodput float64 `json:"goodput"`
}

// Event is one observation of one viewer. A channel switch starts a new viewer.
type Event struct {
	Kind   Kind          `json:"kind"`
	Viewer uint64        `json:"viewer"`
	Time   time.Duration `json:"time"`
	// Lag is how much later than planned the generator processed the event.
	Lag time.Duration `json:"lag,omitempty"`
	// Edge is the index of the viewer's edge, or NoEdge.
	Edge int `json:"edge"`
	// Reference is the highest rendition that the viewer's link allows, in bit/s.
	Reference int64 `json:"reference"`
	// SentBytes counts the IP bytes that edges, and steering as media, sent to the viewer since its previous event.
	SentBytes int64 `json:"sent_bytes,omitempty"`
	// FollowsLinkLoss is set if the viewer's own link had dropped consecutive
	// packets of its edge when the viewer last began to look for another.
	FollowsLinkLoss bool `json:"follows_link_loss,omitempty"`
	// IsLinkTooSlow is set if the link did not carry the lowest rendition at some time since the viewer's previous event.
	IsLinkTooSlow bool `json:"link_too_slow,omitempty"`

	// Profile is set for KindJoin.
	Profile Profile `json:"profile,omitzero"`
	// Reason is set for KindAttached.
	Reason MoveReason `json:"reason,omitempty"`

	// Sequence is the segment, the first skipped segment, or the target of a jump.
	Sequence uint64 `json:"sequence,omitempty"`
	// StartOffset is the position in segment Sequence at which playback starts or continues.
	StartOffset time.Duration `json:"start_offset,omitempty"`

	// The following are set for KindSegment and KindPart. Length is that of the whole segment. Digest is the hash of
	// the delivered bytes or, for a part that equals its range of a generated segment, the hash of that segment.
	Bitrate int64         `json:"bitrate,omitempty"`
	Length  int           `json:"length,omitempty"`
	Digest  Digest        `json:"digest,omitzero"`
	PlayAt  time.Duration `json:"play_at,omitempty"`
	// Speed is the playback speed, where 0 means 1.
	Speed float64 `json:"speed,omitempty"`

	// PartOffset and PartLength are the byte range of a KindPart. The KindSegment follows a segment's last part.
	PartOffset int `json:"part_offset,omitempty"`
	PartLength int `json:"part_length,omitempty"`

	// The following are set for KindSkip. IsMissing means that the viewer was
	// told that the segments do not exist.
	LastSequence uint64 `json:"last_sequence,omitempty"`
	IsMissing    bool   `json:"missing,omitempty"`

	// IsUnanswered is set for a KindStreamLate that the client raised because no
	// edge answered, unless losses on the viewer's own link can explain that.
	IsUnanswered bool `json:"unanswered,omitempty"`

	// Error is set for KindFailed.
	Error string `json:"error,omitempty"`
}

// Upload is a publisher's observation of one sequence number.
type Upload struct {
	Time     time.Duration `json:"time"`
	Channel  int           `json:"channel"`
	Sequence uint64        `json:"sequence"`
	// IsAcknowledged is false for the start of an upload, whose result is unknown.
	IsAcknowledged bool `json:"acknowledged,omitempty"`
	// StartTime is the Time at which the upload began.
	StartTime time.Duration `json:"start_time"`
	// Digests is indexed by rendition. A zero digest is a rendition that was not uploaded.
	Digests []Digest `json:"digests"`
}

// ReadBack is what the origin returned for one sequence number after the run.
type ReadBack struct {
	Channel  string `json:"channel"`
	Sequence uint64 `json:"sequence"`
	// Digests holds the hashes of the returned bytes, by rendition; zero for a failed read.
	Digests []Digest `json:"digests"`
}

// Copies is what one or more machines found in the data directories of their origin replicas.
type Copies struct {
	// InspectedCount is the number of pairs of a replica and an acknowledged sequence number that were inspected.
	InspectedCount int64         `json:"inspected_count,omitempty"`
	Missing        []MissingCopy `json:"missing,omitempty"`
}

// Merge adds the findings of other.
func (c *Copies) Merge(other *Copies) {
	c.InspectedCount += other.InspectedCount
	c.Missing = append(c.Missing, other.Missing...)
}

// MissingCopy is an acknowledged segment of which one replica had no synced file.
type MissingCopy struct {
	Channel   int    `json:"channel"`
	Sequence  uint64 `json:"sequence"`
	Rendition int    `json:"rendition"`
	// AcknowledgedAt is the time of the acknowledgement, at which the file was missing unless IsAfterRecovery is set.
	AcknowledgedAt  time.Duration `json:"acknowledged_at"`
	IsAfterRecovery bool          `json:"after_recovery,omitempty"`
}
