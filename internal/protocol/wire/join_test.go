package wire_test

import (
	"bytes"
	"net/netip"
	"reflect"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

var (
	sampleJoinRequest = wire.JoinRequest{
		Session: 1, Token: []byte("header.claims"), Channel: "final", NetworkHint: "carrier", RegionHint: "north",
		Bitrate: 2_500_000,
		Reason:  wire.ReasonLeave, CurrentEdge: 2, CurrentBitrate: 1e6, NeedsFirstPart: true, AddressProof: []byte("earlier ticket"),
		Excluded: []wire.EdgeID{2, 3}, Tracks: "audio=es",
	}
	sampleJoinReplies = []wire.JoinReply{
		{Session: 1, Status: wire.JoinNoCapacity, RetryAfter: time.Second},
		{Session: 1, Status: wire.JoinAccepted, IsEdgeDown: true, EchoTime: 7, TokenLifetime: time.Hour, FirstPart: []byte("announcement"), Ticket: []byte("ticket"), Candidates: []wire.Candidate{
			{ID: 2, Address: netip.MustParseAddrPort("192.0.2.1:443"), HTTPSHost: "edge-1.example.com:443"},
			{ID: 3, Address: netip.MustParseAddrPort("[2001:db8::1]:8443")},
		}},
	}
)

func TestJoinMessagesRoundTrip(t *testing.T) {
	var request wire.JoinRequest
	trailer, err := request.Parse(append(sampleJoinRequest.Append(nil), "tag"...))
	if err != nil || string(trailer) != "tag" || !reflect.DeepEqual(request, sampleJoinRequest) {
		t.Errorf("got %+v, trailer %q and error %v; expected %+v", request, trailer, err, sampleJoinRequest)
	}
	for _, expected := range sampleJoinReplies {
		var reply wire.JoinReply
		datagram := expected.Append(nil)
		if _, err := reply.Parse(datagram); err != nil || !reflect.DeepEqual(reply, expected) {
			t.Errorf("got %+v and error %v, expected %+v", reply, err, expected)
		}
		for length := range datagram {
			if _, err := reply.Parse(datagram[:length]); err == nil {
				t.Errorf("reply cut to %d of %d bytes is accepted", length, len(datagram))
			}
		}
	}
}

func FuzzParseJoinMessages(f *testing.F) {
	f.Add(sampleJoinRequest.Append(nil))
	for _, reply := range sampleJoinReplies {
		f.Add(reply.Append(nil))
	}
	type message interface {
		Parse([]byte) ([]byte, error)
		Append([]byte) []byte
	}
	f.Fuzz(func(t *testing.T, datagram []byte) {
		for _, parsed := range []message{&wire.JoinRequest{}, &wire.JoinReply{}} {
			if _, err := parsed.Parse(datagram); err != nil {
				continue
			}
			encoded := parsed.Append(nil)
			if _, err := parsed.Parse(encoded); err != nil || !bytes.Equal(parsed.Append(nil), encoded) {
				t.Errorf("%+v does not survive a round trip: %v", parsed, err)
			}
		}
	})
}
