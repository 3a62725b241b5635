// Package presence holds what publishers have recently told one replica about their spools. It is not replicated,
// and decides no outcome of an upload: publishers use it to choose which of them continues a channel.
package presence

import (
	"slices"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

const (
	// maxOfferCount bounds the publishers of one channel.
	maxOfferCount = 4
	// maxKeyCount bounds the channels with offers, and the connections. A full map is cleared, and the running publishers fill it again.
	maxKeyCount = 2 * feed.MaxChannelCount
	// offerLifetime is the longest outage of a publisher after which others still wait for it.
	offerLifetime = time.Hour
	// maxProbeInterval covers the interval between two health probes of a distant publisher.
	maxProbeInterval = time.Second
)

// Offer is an upload.Offer with its channel.
type Offer struct {
	Channel string
	upload.Offer
	// receiveTime is when Age was measured.
	receiveTime time.Time
}

// UpdateAge returns o with its present Age. o is from a Table.
func (o Offer) UpdateAge() Offer {
	now := time.Now()
	o.Age, o.receiveTime = o.Age+now.Sub(o.receiveTime), now
	return o
}

// Table is safe for concurrent use.
type Table struct {
	mutex sync.Mutex
	// offers holds each channel's offers in order of arrival.
	offers      map[string][]Offer
	connections map[uint64]connection
}

// NewTable returns an empty Table.
func NewTable() *Table {
	return &Table{offers: make(map[string][]Offer), connections: make(map[uint64]connection)}
}

// RecordOffer replaces the previous offer of that publisher and channel, and returns the stored form of offer.
func (t *Table) RecordOffer(offer Offer) Offer {
	offer.receiveTime, offer.Spans = time.Now(), slices.Clone(offer.Spans[:min(len(offer.Spans), upload.MaxSpanCount)])
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.offers) == maxKeyCount && t.offers[offer.Channel] == nil {
		clear(t.offers)
	}
	others := slices.DeleteFunc(t.offers[offer.Channel], func(other Offer) bool { return other.PublisherID == offer.PublisherID })
	t.offers[offer.Channel] = append(others[max(0, len(others)+1-maxOfferCount):], offer)
	return offer
}

// listOffers returns the recent offers for channel.
func (t *Table) listOffers(channel string) (offers []upload.Offer) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, offer := range t.offers[channel] {
		if offer = offer.UpdateAge(); offer.Age <= offerLifetime {
			probes := t.connections[offer.PublisherID]
			offer.IsOutdated = !probes.isOpen() && offer.Age > maxProbeInterval || !probes.isIdle && time.Since(probes.startTime) < upload.ReconnectTimeout
			offers = append(offers, offer.Offer)
		}
	}
	return offers
}

// connection describes the health probes of one publisher.
type connection struct {
	startTime, probeTime time.Time
	isIdle               bool
}

func (c connection) isOpen() bool { return time.Since(c.probeTime) <= maxProbeInterval }

func (t *Table) recordProbe(publisherID uint64, isIdle bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.connections) == maxKeyCount {
		clear(t.connections)
	}
	current := t.connections[publisherID]
	if !current.isOpen() {
		current.startTime = time.Now()
	}
	t.connections[publisherID] = connection{current.startTime, time.Now(), isIdle}
}

// isIdle reports whether publisherID has just stated that its spool is empty.
func (t *Table) isIdle(publisherID uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.connections[publisherID].isOpen() && t.connections[publisherID].isIdle
}
