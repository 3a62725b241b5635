package webtransport

import (
	"bytes"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"sync"
	"testing"
	"time"

	"github.com/apernet/quic-go"
	"github.com/apernet/quic-go/http3"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// startEchoServer returns a function that connects to a server that accepts one connection.
func startEchoServer(t *testing.T, idleTimeout time.Duration, hasRoom func() bool) (dial func() (*quic.Conn, error)) {
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	socket := testutil.RequireValue(net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	var server sync.WaitGroup
	t.Cleanup(server.Wait)
	server.Go(func() {
		if err := Serve(t.Context(), socket, Options{
			TLSConfig: certificateSource.TLS, MaxConnectionCount: 1, IdleTimeout: idleTimeout, HasRoom: hasRoom,
			ServeSession: func(session *Session) {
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
	return func() (*quic.Conn, error) {
		return quic.DialAddr(t.Context(), socket.LocalAddr().String(), &tls.Config{InsecureSkipVerify: true, NextProtos: []string{http3.NextProtoH3}},
			&quic.Config{EnableDatagrams: true, KeepAlivePeriod: idleTimeout / 4})
	}
}

func TestSessionCarriesLargestDatagram(t *testing.T) {
	connection := testutil.RequireValue(startEchoServer(t, time.Minute, func() bool { return true })())
	stream := testutil.RequireValue((&http3.Transport{EnableDatagrams: true}).NewClientConn(connection).OpenRequestStream(t.Context()))
	testutil.RequireSuccess(t, stream.SendRequestHeader(&http.Request{
		Method: http.MethodConnect, Proto: "webtransport", Host: "edge", URL: &url.URL{Scheme: "https", Host: "edge", Path: Path}, Header: http.Header{},
	}))
	if status := testutil.RequireValue(stream.ReadResponse()).StatusCode; status != http.StatusOK {
		t.Fatalf("the request has status %d", status)
	}
	expected := bytes.Repeat([]byte{7}, wire.MaxDatagramSize)
	testutil.RequireSuccess(t, stream.SendDatagram(make([]byte, wire.MaxDatagramSize+1)))
	testutil.RequireSuccess(t, stream.SendDatagram(expected))
	if actual := testutil.RequireValue(stream.ReceiveDatagram(t.Context())); !bytes.Equal(actual, expected) {
		t.Errorf("the echo has %d bytes, expected the %d of the valid datagram", len(actual), len(expected))
	}
}

func TestConnectionsAreRefusedWithoutRoomAndClosedWhenUnused(t *testing.T) {
	if _, err := startEchoServer(t, 2*time.Second, func() bool { return false })(); err == nil {
		t.Fatal("a server without room accepted a connection")
	}
	// This is a second server, because a late packet of the refused handshake could take the only slot.
	dial := startEchoServer(t, 2*time.Second, func() bool { return true })
	first := testutil.RequireValue(dial())
	if _, err := dial(); err == nil && first.Context().Err() == nil {
		t.Fatal("the server exceeded its connection limit")
	}
	testutil.WaitUntil(t, "the server closes a connection that only sends keep-alives", func() bool { return first.Context().Err() != nil })
	testutil.WaitUntil(t, "the server accepts another connection", func() bool {
		_, err := dial()
		return err == nil
	})
}
