package udp

import (
	"bytes"
	"errors"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestQUICPacketsAndViewerDatagramsShareAPort(t *testing.T) {
	for _, socketCount := range []int{1, 3} {
		group := testutil.RequireValue(ListenGroup(netip.MustParseAddrPort("127.0.0.1:0"), socketCount, Options{}))
		quicSocket := testutil.RequireValue(ListenForQUIC(group, Options{}))
		sender := testutil.RequireValue(net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(group[0].GetLocalAddress())))
		deadline := time.Now().Add(time.Minute)
		for index, socket := range group {
			for _, firstByte := range []byte{0xc0, 0x40, 0x21} {
				testutil.RequireValue(sender.Write([]byte{firstByte, 0, 0, 0, 0, 0, 0, 0, byte(index)}))
			}
			for _, expected := range []byte{0xc0, 0x40} {
				if messages := testutil.RequireValue(quicSocket.NewReceiver(1, 16).Receive(deadline)); len(messages) != 1 || messages[0].Data[0] != expected {
					t.Fatalf("the QUIC socket received %v, expected the packet that begins with %#x", messages, expected)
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

func TestAddSegmentKeepsDatagramBoundaries(t *testing.T) {
	sender, destination := openSocket(t, loopback, Options{}).NewSender(), openSocket(t, loopback, Options{GRO: true})
	var expected [][]byte
	for index, length := range slices.Concat([]int{30, 1220, 1194, 1194, 200, 200, 1194}, slices.Repeat([]int{1194}, 60), slices.Repeat([]int{100}, 140)) {
		expected = append(expected, bytes.Repeat([]byte{byte(index)}, length))
		sender.AddSegment(destination.GetLocalAddress(), expected[index])
	}
	if messageCount := len(sender.slots); messageCount > 10 {
		t.Errorf("%d datagrams take %d messages, expected at most 10", len(expected), messageCount)
	}
	sender.Flush()
	expectDatagrams(t, destination, expected)
}

func TestFloodOfTheSecondaryQueueDisplacesNoOtherDatagram(t *testing.T) {
	const primaryByte, secondaryByte, quicByte = 0x21, 0x22, 0x40
	for _, socketCount := range []int{1, 3} {
		group := testutil.RequireValue(ListenGroup(netip.MustParseAddrPort("127.0.0.1:0"), socketCount, Options{SecondaryBufferSize: 16 << 10, SecondaryFirstByte: secondaryByte}))
		quicSocket := testutil.RequireValue(ListenForQUIC(group, Options{}))
		sender := testutil.RequireValue(net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(group[0].GetLocalAddress())))
		deadline := time.Now().Add(time.Minute)
		for index, socket := range group {
			sendDatagram := func(firstByte byte) {
				testutil.RequireValue(sender.Write([]byte{firstByte, 0, 0, 0, 0, 0, 0, 0, byte(index)}))
			}
			for socket.GetStats().ReceiveDrops == 0 && time.Now().Before(deadline) {
				sendDatagram(secondaryByte)
			}
			if testutil.RequireSuccess(t, socket.Wait(deadline)); !time.Now().Before(deadline) {
				t.Fatal("a full secondary queue caused no drop, or did not end Wait")
			}
			for firstByte, destination := range map[byte]*Socket{primaryByte: socket, quicByte: quicSocket} {
				sendDatagram(firstByte)
				var messages []Message
				for receiver := destination.NewReceiver(4, 16); len(messages) == 0 && time.Now().Before(deadline); {
					messages = testutil.RequireValue(receiver.Receive(deadline))
				}
				if len(messages) != 1 || messages[0].Data[0] != firstByte {
					t.Errorf("socket %d of %d: got %v, expected only the datagram that begins with %#x", index, socketCount, messages, firstByte)
				}
			}
			if messages := testutil.RequireValue(socket.NewSecondaryReceiver(4, 16).PollAtMost(2)); len(messages) != 2 || messages[0].Data[0] != secondaryByte {
				t.Errorf("socket %d of %d: got %v from the secondary queue, expected 2 of its datagrams", index, socketCount, messages)
			}
		}
		for _, socket := range append(group, quicSocket) {
			testutil.RequireSuccess(t, socket.Close())
		}
		testutil.RequireSuccess(t, sender.Close())
		if _, err := group[0].NewSecondaryReceiver(1, 16).Poll(); !errors.Is(err, net.ErrClosed) {
			t.Errorf("the secondary queue returned %v after Close, expected net.ErrClosed", err)
		}
	}
}
