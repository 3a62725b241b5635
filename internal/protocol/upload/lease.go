package upload

import "time"

// Source says when the source of a numbered Entry produced the end of its media. Live sources of one
// channel produce the same content at the same time, so it shows which candidates the entry covers.
type Source struct {
	// UnixNanos is that time by the publisher's clock. It is compared only with other times of that publisher.
	UnixNanos int64 `json:"unix_nanos,string"`
	// Uncertainty is how much later that time can be, as after a pause of the source.
	Uncertainty time.Duration `json:"uncertainty,omitempty"`
	// Age is the time from then until the upload began. The replica adds the time until it proposes the entry.
	Age time.Duration `json:"age"`
	// The replica sets its ID, and the time of the proposal by its clock.
	ReplicaID         uint64 `json:"replica_id,omitempty"`
	ProposedUnixNanos int64  `json:"proposed_unix_nanos,omitempty,string"`
}

// Lease describes the publisher of a channel's newest entry, even after that entry has expired.
type Lease struct {
	PublisherID uint64 `json:"publisher_id,string"`
	// Remaining is the time for which no other publisher can extend the channel.
	Remaining time.Duration `json:"remaining"`
	// SourceUnixNanos is the entry's Source.UnixNanos, or 0 if it had none.
	SourceUnixNanos int64 `json:"source_unix_nanos,string"`
	// SourceAge is the entry's Source.Age plus the time since its proposal.
	SourceAge time.Duration `json:"source_age"`
	// Duration is that of the entry, or of its predecessor if it ends a stream. It is 0 if that has expired.
	Duration time.Duration `json:"duration,omitempty"`
	// HasEnded is true if the entry ends a stream.
	HasEnded bool `json:"ended,omitempty"`
}

// ChannelReply is a replica's reply at ChannelsPath.
type ChannelReply struct {
	ChannelStatus
	// Lease is nil if the origin has no record of an upload to the channel.
	Lease *Lease `json:"lease,omitempty"`
}
