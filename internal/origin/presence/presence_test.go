package presence

import (
	"fmt"
	"net/url"
	"testing"

	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

func TestTableIsBounded(t *testing.T) {
	table := NewTable()
	for id := range uint64(2 * maxKeyCount) {
		table.recordProbe(id, false)
		table.RecordOffer(Offer{Channel: fmt.Sprint(id)})
		table.RecordOffer(Offer{Channel: "match", Offer: upload.Offer{PublisherID: id, Spans: make([]upload.Span, 2*upload.MaxSpanCount)}})
	}
	offers := table.listOffers("match")
	if max(len(table.offers), len(table.connections)) > maxKeyCount || len(offers) > maxOfferCount || len(offers[0].Spans) > upload.MaxSpanCount {
		t.Errorf("the table has %d channels, %d connections and the offers %v", len(table.offers), len(table.connections), offers)
	}
}

func TestInvalidOfferIsRefused(t *testing.T) {
	for channel, document := range map[string]string{"match": "{", "not a name": "{}"} {
		if _, err := NewTable().RecordPoll(channel, url.Values{upload.OfferParameter: {document}}); err == nil {
			t.Errorf("expected an error for channel %q and offer %q", channel, document)
		}
	}
}
