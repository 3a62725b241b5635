package upload

import (
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
)

// A timeline grows only at its end. So before a publisher passes over a time for which it has no
// media, it must know whether another one holds that time. See journal/bug-late-standby-discards-backlog.md.

const (
	// OfferParameter is the optional query parameter at ChannelsPath that holds the JSON of the caller's Offer.
	OfferParameter = "offer"
	// PublisherParameter is the optional query parameter at HealthPath that holds the caller's ID.
	PublisherParameter = "publisher"
	// IdleParameter accompanies it if the spool is empty.
	IdleParameter = "idle"
	// ReconnectTimeout bounds the time from the end of an outage until a publisher uploads or polls again.
	ReconnectTimeout = 5 * time.Second
	// MaxSpanCount bounds Offer.Spans.
	MaxSpanCount = 4
	// MaxReservedDuration bounds the time of a Reservation.
	MaxReservedDuration = 10 * time.Minute
	// MaxReservedCount bounds its gaps.
	MaxReservedCount = 4096
)

// Offer states the source times of the segments that a standby holds. The replicas keep offers only in memory.
type Offer struct {
	PublisherID uint64 `json:"publisher_id,string"`
	// Age is the time since the standby has sent the Offer.
	Age   time.Duration `json:"age,omitempty"`
	Spans []Span        `json:"spans,omitempty"`
	// IsOutdated is set by the replica if the publisher is disconnected, or has only just returned with a backlog.
	IsOutdated bool `json:"outdated,omitempty"`
}

// HasRendition reports whether some rendition of e is not a gap.
func (e *Entry) HasRendition() bool {
	return slices.ContainsFunc(e.Renditions, func(rendition media.Rendition) bool { return !rendition.IsGap() })
}

// GetOffer returns the Offer that an upload of e implies.
func (e *Entry) GetOffer() Offer {
	if e.IsLate || e.Source.UnixNanos == 0 || !e.HasRendition() {
		return Offer{PublisherID: e.PublisherID}
	}
	return Offer{PublisherID: e.PublisherID, Spans: []Span{{-e.Source.Age - e.Duration, -e.Source.Age}}}
}

// Span is an interval of source time, relative to when its Offer was sent.
type Span struct {
	Start time.Duration `json:"start"`
	End   time.Duration `json:"end"`
}

// Reservation asks for gaps before the first entry of a takeover, which the previous publisher can fill from its backlog.
type Reservation struct {
	Count uint64 `json:"count"`
	// Duration is that of each gap.
	Duration time.Duration `json:"duration"`
}

// IsValid reports whether r has gaps, and is within the limits.
func (r Reservation) IsValid() bool {
	return r.Count > 0 && r.Count <= MaxReservedCount && r.Duration > 0 && r.Duration <= MaxReservedDuration/time.Duration(r.Count)
}
