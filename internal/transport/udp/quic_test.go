package udp

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestQUICPacketsAndViewerDatagramsShareAPort(t *testing.T) {
	for _, socketCount := range []int{1, 3} {
		group := testutil.RequireValue(ListenGroup(netip.MustParseAddrPort("127.0.0.1:0"), socketCount, Options{}))
		quicSocket := testutil.RequireValue(ListenForQUIC(group))
		sender := testutil.RequireValue(net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(group[0].GetLocalAddress())))
		deadline := time.Now().Add(time.Minute)
		testutil.RequireSuccess(t, quicSocket.SetReadDeadline(deadline))
		for index, socket := range group {
			for _, firstByte := range []byte{0xc0, 0x40, 0x21} {
				testutil.RequireValue(sender.Write([]byte{firstByte, 0, 0, 0, 0, 0, 0, 0, byte(index)}))
			}
			for buffer := []byte{0}; buffer[0] != 0x40; {
				if testutil.RequireValue(quicSocket.Read(buffer)); buffer[0] == 0x21 {
					t.Fatal("the QUIC socket received a viewer's datagram")
				}
			}
			if messages := testutil.RequireValue(socket.NewReceiver(4, 16).Receive(deadline)); len(messages) != 1 || messages[0].Data[0] != 0x21 {
				t.Errorf("socket %d of %d received %v, expected only the viewer's datagram", index, socketCount, messages)
			}
		}
		for _, socket := range group {
			testutil.RequireSuccess(t, socket.Close())
		}
		testutil.RequireSuccess(t, quicSocket.Close())
		testutil.RequireSuccess(t, sender.Close())
	}
}
