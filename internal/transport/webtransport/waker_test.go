package webtransport

import (
	"net/netip"
	"testing"

	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/transport/udp"
)

type countingStream struct {
	isIncremental bool
	changeCount   int
}

func (s *countingStream) SetPriority(_ int8, isIncremental bool) {
	if isIncremental != s.isIncremental {
		s.isIncremental, s.changeCount = isIncremental, s.changeCount+1
	}
}

// The library can fall asleep behind any full send queue, of which WriteTo then gets all packets.
func TestEveryFullSendQueueOfABurstWakesTheConnection(t *testing.T) {
	socket := newPacketSocket(testutil.RequireValue(udp.Listen(netip.MustParseAddrPort("127.0.0.1:0"), udp.Options{})))
	defer socket.Close()
	for burstLength := 1; burstLength <= 64; burstLength++ {
		stream, destination := &countingStream{}, &path{remote: socket.socket.GetLocalAddress()}
		destination.expectPackets(burstLength, &sendWaker{stream: stream})
		var changeCounts []int
		for index := range burstLength {
			if changeCounts = append(changeCounts, stream.changeCount); index >= sendQueueLength && stream.changeCount == changeCounts[index-sendQueueLength] {
				t.Fatalf("no wake-up in the %d packets before index %d of %d", sendQueueLength, index, burstLength)
			}
			testutil.RequireValue(socket.WriteTo([]byte{1}, destination))
		}
	}
}
