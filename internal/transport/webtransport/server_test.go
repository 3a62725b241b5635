package webtransport_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/apernet/quic-go"
	"github.com/apernet/quic-go/http3"

	"github.com/bolero-sports/spillway/internal/protocol/fec"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/transport/udp"
	"github.com/bolero-sports/spillway/internal/transport/webtransport"
	"github.com/bolero-sports/spillway/internal/transport/webtransport/webtransporttest"
)

const maxSymbolDatagramSize = wire.HeaderSize + wire.SymbolOverhead + fec.MaxSymbolSize

var ipv4Loopback = netip.MustParseAddr("127.0.0.1")

// echoServer accepts one connection, and passes its session to sessions.
type echoServer struct {
	address  *net.UDPAddr
	sessions chan *webtransport.Session
}

func startEchoServer(t testing.TB, address netip.Addr, idleTimeout time.Duration, hasRoom bool) *echoServer {
	t.Helper()
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	socket, err := udp.Listen(netip.AddrPortFrom(address, 0), udp.Options{LocalAddresses: true})
	if err != nil && address.Is6() {
		testutil.SkipOutsideCI(t, fmt.Sprintf("IPv6 is not available: %v", err))
	}
	testutil.RequireSuccess(t, err)
	server := &echoServer{address: net.UDPAddrFromAddrPort(socket.GetLocalAddress()), sessions: make(chan *webtransport.Session, 1)}
	var goroutines sync.WaitGroup
	t.Cleanup(goroutines.Wait)
	goroutines.Go(func() {
		if err := webtransport.Serve(t.Context(), socket, webtransport.Options{
			TLSConfig: certificateSource.TLS, GetMaxConnectionCount: func() int { return 1 }, IdleTimeout: idleTimeout, HasRoom: func() bool { return hasRoom },
			ServeSession: func(session *webtransport.Session) {
				server.sessions <- session
				for buffer := make([]byte, wire.MaxDatagramSize); ; {
					if datagram, err := session.Receive(buffer); err != nil || session.Send(datagram) != nil {
						return
					}
				}
			},
		}); err != nil {
			t.Error(err)
		}
	})
	return server
}

// testPath is a browser's path through a NAT, with an MTU of 1,280 bytes. The NAT forwards packets only for its current port.
type testPath struct {
	net.PacketConn // nil; QUIC calls only the methods below
	sockets        [2]*udp.Socket
	socketIndex    atomic.Int32
	dropsUpstream  atomic.Bool
	packets        chan udp.Message
	// receivedCounts holds the packets for each socket, and messageCount the GSO messages for both.
	receivedCounts [2]atomic.Int64
	messageCount   atomic.Int64
	ctx            context.Context
	cancel         context.CancelFunc
}

func openPath(t *testing.T, address netip.Addr) *testPath {
	p, maxLength := &testPath{packets: make(chan udp.Message, 4096)}, 1280-28
	p.ctx, p.cancel = context.WithCancel(t.Context())
	if address.Is6() {
		maxLength = 1280 - 48
	}
	for index := range p.sockets {
		socket := testutil.RequireValue(udp.Listen(netip.AddrPortFrom(address, 0), udp.Options{GRO: true}))
		t.Cleanup(func() { _ = socket.Close() })
		p.sockets[index] = socket
		go func() {
			receiver := socket.NewReceiver(1, udp.MaxMessageLength)
			for messages, err := receiver.Poll(); err == nil; messages, err = receiver.Receive(time.Time{}) {
				for _, message := range messages {
					p.messageCount.Add(1)
					for packet := range message.SplitDatagrams() {
						if p.receivedCounts[index].Add(1); len(packet) <= maxLength && index == int(p.socketIndex.Load()) {
							p.packets <- udp.Message{From: message.From, Data: slices.Clone(packet)}
						}
					}
				}
			}
		}()
	}
	return p
}

func (p *testPath) ReadFrom(buffer []byte) (int, net.Addr, error) {
	select {
	case packet := <-p.packets:
		return copy(buffer, packet.Data), net.UDPAddrFromAddrPort(packet.From), nil
	case <-p.ctx.Done():
		return 0, nil, net.ErrClosed
	}
}

func (p *testPath) WriteTo(packet []byte, address net.Addr) (int, error) {
	if !p.dropsUpstream.Load() {
		p.sockets[p.socketIndex.Load()].Send(address.(*net.UDPAddr).AddrPort(), packet)
	}
	return len(packet), nil
}

func (p *testPath) LocalAddr() net.Addr {
	return net.UDPAddrFromAddrPort(p.sockets[0].GetLocalAddress())
}

// SetReadDeadline is called only to interrupt ReadFrom, once the connection is closed.
func (p *testPath) SetReadDeadline(time.Time) error {
	p.cancel()
	return nil
}

func TestSessionCarriesLargestDatagramAtMinimumMTU(t *testing.T) {
	for address, length := range map[netip.Addr]int{ipv4Loopback: wire.MaxDatagramSize, netip.IPv6Loopback(): maxSymbolDatagramSize} {
		t.Run(address.String(), func(t *testing.T) {
			server := startEchoServer(t, address, time.Minute, true)
			stream := testutil.RequireValue(webtransporttest.Dial(t.Context(), openPath(t, address), server.address))
			expected := bytes.Repeat([]byte{7}, length)
			testutil.RequireSuccess(t, stream.SendDatagram(make([]byte, wire.MaxDatagramSize+1)))
			testutil.RequireSuccess(t, stream.SendDatagram(expected))
			if actual := testutil.RequireValue(stream.ReceiveDatagram(t.Context())); !bytes.Equal(actual, expected) {
				t.Errorf("the echo has %d bytes, expected the %d of the valid datagram", len(actual), len(expected))
			}
		})
	}
}

func TestWildcardSocketRepliesFromTheRequestedAddress(t *testing.T) {
	server, path := startEchoServer(t, netip.IPv4Unspecified(), time.Minute, true), openPath(t, ipv4Loopback)
	expected := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.9"), server.address.AddrPort().Port())
	// An unknown version gets a Version Negotiation packet.
	path.sockets[0].Send(expected, append([]byte{0xc0, 0x1a, 0x1a, 0x1a, 0x1a}, make([]byte, 1200)...))
	if source := (<-path.packets).From; source != expected {
		t.Errorf("the reply came from %s, expected %s", source, expected)
	}
}

// Reno would stop at its initial window of 32 packets.
func TestPortChangeKeepsTheWindowAndTheBursts(t *testing.T) {
	const burstCount, burstLength = 10, 50
	server, path := startEchoServer(t, ipv4Loopback, time.Minute, true), openPath(t, ipv4Loopback)
	stream := testutil.RequireValue(webtransporttest.Dial(t.Context(), path, server.address))
	path.socketIndex.Store(1)
	testutil.WaitUntil(t, "echoes arrive at the new port", func() bool {
		// The server would take a datagram that is shorter than any viewer's for an acknowledgement.
		testutil.RequireSuccess(t, stream.SendDatagram(make([]byte, 100)))
		return path.receivedCounts[1].Load() >= 20
	})
	path.dropsUpstream.Store(true)
	session, expectedCount, firstMessageCount := <-server.sessions, path.receivedCounts[1].Load(), path.messageCount.Load()
	for range burstCount {
		go func() { _ = session.Send(slices.Repeat([][]byte{make([]byte, maxSymbolDatagramSize)}, burstLength)...) }()
		expectedCount += burstLength
		testutil.WaitUntil(t, "the burst arrives without an acknowledgement", func() bool { return path.receivedCounts[1].Load() >= expectedCount })
	}
	if messageCount := path.messageCount.Load() - firstMessageCount; messageCount > burstCount*burstLength/4 {
		t.Errorf("%d bursts of %d packets took %d messages", burstCount, burstLength, messageCount)
	}
}

func TestConnectionsAreRefusedWithoutRoomAndClosedWhenUnused(t *testing.T) {
	const idleTimeout = 2 * time.Second
	dial := func(server *echoServer) (*quic.Conn, error) {
		return quic.DialAddr(t.Context(), server.address.String(), &tls.Config{InsecureSkipVerify: true, NextProtos: []string{http3.NextProtoH3}},
			&quic.Config{EnableDatagrams: true, KeepAlivePeriod: idleTimeout / 4})
	}
	if _, err := dial(startEchoServer(t, ipv4Loopback, idleTimeout, false)); err == nil {
		t.Fatal("a server without room accepted a connection")
	}
	// This is a second server, because a late packet of the refused handshake could take the only slot.
	server := startEchoServer(t, ipv4Loopback, idleTimeout, true)
	first := testutil.RequireValue(dial(server))
	if _, err := dial(server); err == nil && first.Context().Err() == nil {
		t.Fatal("the server exceeded its connection limit")
	}
	testutil.WaitUntil(t, "the server closes a connection that only sends keep-alives", func() bool { return first.Context().Err() != nil })
	testutil.WaitUntil(t, "the server accepts another connection", func() bool {
		_, err := dial(server)
		return err == nil
	})
}

func TestFirefoxGetsBurstsThatFitItsQueue(t *testing.T) {
	const datagramCount, queueLength = 100, 10
	server, path := startEchoServer(t, ipv4Loopback, time.Minute, true), openPath(t, ipv4Loopback)
	testutil.RequireValue(webtransporttest.DialWithHeader(t.Context(), path, server.address, http.Header{"User-Agent": {"Mozilla/5.0 Gecko/20100101 Firefox/140.0"}}))
	path.dropsUpstream.Store(true)
	session, expectedCount, firstMessageCount, startTime := <-server.sessions, path.receivedCounts[0].Load()+datagramCount, path.messageCount.Load(), time.Now()
	testutil.RequireSuccess(t, session.Send(slices.Repeat([][]byte{make([]byte, maxSymbolDatagramSize)}, datagramCount)...))
	duration := time.Since(startTime)
	testutil.WaitUntil(t, "the datagrams arrive", func() bool { return path.receivedCounts[0].Load() >= expectedCount })
	if messageCount := path.messageCount.Load() - firstMessageCount; messageCount < datagramCount/queueLength || duration < datagramCount/queueLength*time.Millisecond {
		t.Errorf("%d datagrams took %d messages and %s, expected at most %d per message and millisecond", datagramCount, messageCount, duration, queueLength)
	}
}
