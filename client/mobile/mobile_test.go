package mobile

import (
	"net/netip"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/client"
)

func TestEventsHaveSeekDistanceMoveReasonAndPlayTime(t *testing.T) {
	for source, expected := range map[client.Event]Event{
		client.Jump{Sequence: 9, Offset: time.Second, Distance: 15 * time.Second, SeekDistance: 300 * time.Millisecond}: {
			Kind: KindJump, Sequence: 9, OffsetMillis: 1000, DurationMillis: 300,
		},
		client.EdgeChange{Edge: netip.MustParseAddrPort("192.0.2.1:443"), Reason: client.MoveLeave}: {Kind: KindEdge, Detail: "192.0.2.1:443", Reason: "leave"},
		client.End{Sequence: 9, PlayAt: time.UnixMilli(5000)}:                                       {Kind: KindEnd, Sequence: 9, PlayAtMillis: 5000},
	} {
		if actual := *convertEvent(source); actual != expected {
			t.Errorf("%+v became %+v, expected %+v", source, actual, expected)
		}
	}
}
