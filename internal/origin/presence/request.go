package presence

import (
	"encoding/json"
	"fmt"
	"net/url"
	"strconv"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

// RecordProbe takes the query of a request at upload.HealthPath.
func (t *Table) RecordProbe(query url.Values) {
	if publisherID, err := strconv.ParseUint(query.Get(upload.PublisherParameter), 10, 64); err == nil {
		t.recordProbe(publisherID, query.Has(upload.IdleParameter))
	}
}

// RecordPoll takes the query of a request at upload.ChannelsPath, and returns its offer or nil.
func (t *Table) RecordPoll(channel string, query url.Values) (*Offer, error) {
	if !query.Has(upload.OfferParameter) {
		return nil, nil
	}
	if err := media.ValidateChannelName(channel); err != nil {
		return nil, err
	}
	offer := Offer{Channel: channel}
	if err := json.Unmarshal([]byte(query.Get(upload.OfferParameter)), &offer.Offer); err != nil {
		return nil, fmt.Errorf("%s: %w", upload.OfferParameter, err)
	}
	return new(t.RecordOffer(offer)), nil
}

// RecordUpload replaces the offer of the publisher of entry, and returns the new one.
func (t *Table) RecordUpload(entry *upload.Entry) Offer {
	return t.RecordOffer(Offer{Channel: entry.Channel, Offer: entry.GetOffer()})
}

// CompleteReply adds what the Table knows about channel to reply.
func (t *Table) CompleteReply(channel string, reply *upload.ChannelReply) {
	reply.Offers = t.listOffers(channel)
	if lease := reply.Lease; lease != nil && t.isIdle(lease.PublisherID) {
		lease.NeedsReservation = false
	}
}
