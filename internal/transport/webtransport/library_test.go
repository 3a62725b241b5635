package webtransport_test

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/apernet/quic-go"
	"github.com/apernet/quic-go/http3"

	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/transport/webtransport/webtransporttest"
)

func dialQUIC(t *testing.T, server *echoServer, config *quic.Config) (*quic.Conn, error) {
	return openQUICTransport(t).Dial(t.Context(), server.address, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{http3.NextProtoH3}}, config)
}

func openQUICTransport(t *testing.T) *quic.Transport {
	transport := &quic.Transport{Conn: testutil.RequireValue(net.ListenUDP("udp", &net.UDPAddr{IP: ipv4Loopback.AsSlice()}))}
	t.Cleanup(func() { _, _ = transport.Close(), transport.Conn.Close() })
	return transport
}

func TestServerOffersOnlyQUICVersion1(t *testing.T) {
	server := startEchoServer(t, ipv4Loopback, time.Minute, true)
	connection := testutil.RequireValue(dialQUIC(t, server, &quic.Config{EnableDatagrams: true, Versions: []quic.Version{quic.Version2, quic.Version1}}))
	if version := connection.ConnectionState().Version; version != quic.Version1 {
		t.Errorf("the connection has %s, expected %s", version, quic.Version1)
	}
}

// Each abandoned path retires one connection ID.
func TestEndlessRetirementOfConnectionIDsEndsTheConnection(t *testing.T) {
	const maxPathCount = 3000
	server := startEchoServer(t, ipv4Loopback, time.Hour, true)
	connection, transport := testutil.RequireValue(dialQUIC(t, server, &quic.Config{EnableDatagrams: true})), openQUICTransport(t)
	startTime := time.Now()
	for pathCount := 0; connection.Context().Err() == nil; pathCount++ {
		if pathCount == maxPathCount {
			t.Fatalf("the server has replaced %d connection IDs in %v", pathCount, time.Since(startTime))
		}
		if path, err := connection.AddPath(transport); err == nil {
			// The datagram keeps the server from taking the packet for an acknowledgement.
			_, _, _ = path.Probe(connection.Context()), path.Close(), connection.SendDatagram(make([]byte, 100))
		}
	}
	if cause, _ := errors.AsType[*quic.TransportError](context.Cause(connection.Context())); cause == nil || !cause.Remote {
		t.Errorf("the connection ended with %v, expected an error from the server", context.Cause(connection.Context()))
	}
}

// A burst that waits for the probe timeout takes over 25 ms. Run about 200,000 on idle cores.
func BenchmarkBurstDelay(b *testing.B) {
	server := startEchoServer(b, ipv4Loopback, time.Minute, true)
	socket := testutil.RequireValue(net.ListenUDP("udp", &net.UDPAddr{IP: ipv4Loopback.AsSlice()}))
	defer socket.Close()
	stream := testutil.RequireValue(webtransporttest.Dial(b.Context(), socket, server.address))
	session, burst, stalledCount := <-server.sessions, slices.Repeat([][]byte{make([]byte, 10)}, 24), 0
	for b.Loop() {
		time.Sleep(200 * time.Microsecond)
		startTime := time.Now()
		testutil.RequireSuccess(b, session.Send(burst...))
		for range burst {
			testutil.RequireValue(stream.ReceiveDatagram(b.Context()))
		}
		if time.Since(startTime) > 20*time.Millisecond {
			stalledCount++
		}
	}
	b.ReportMetric(float64(stalledCount), "stalled-bursts")
}
