// Package webtransporttest opens WebTransport sessions as a browser does, for tests and the load generator.
package webtransporttest

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/url"

	"github.com/apernet/quic-go"
	"github.com/apernet/quic-go/http3"

	"github.com/bolero-sports/spillway/internal/transport/webtransport"
)

// packetSize is that of Chromium.
const packetSize = 1250

// Dial opens a session with server over socket. It does not verify the certificate. The connection is closed when ctx is done.
func Dial(ctx context.Context, socket net.PacketConn, server net.Addr) (*http3.RequestStream, error) {
	return DialWithHeader(ctx, socket, server, http.Header{})
}

// DialWithHeader is like Dial, and sends header with the request.
func DialWithHeader(ctx context.Context, socket net.PacketConn, server net.Addr, header http.Header) (*http3.RequestStream, error) {
	connection, err := quic.DialEarly(ctx, socket, server, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{http3.NextProtoH3}},
		&quic.Config{EnableDatagrams: true, InitialPacketSize: packetSize, DisablePathMTUDiscovery: true})
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = connection.CloseWithError(quic.ApplicationErrorCode(http3.ErrCodeNoError), "") })
	stream, err := (&http3.Transport{EnableDatagrams: true}).NewClientConn(connection).OpenRequestStream(ctx)
	if err != nil {
		return nil, err
	}
	if err := stream.SendRequestHeader(&http.Request{
		Method: http.MethodConnect, Proto: "webtransport", Header: header,
		Host: server.String(), URL: &url.URL{Scheme: "https", Host: server.String(), Path: webtransport.Path},
	}); err != nil {
		return nil, err
	}
	response, err := stream.ReadResponse() //nolint:bodyclose // The body is the session.
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("CONNECT to %s: status %s", server, response.Status)
	}
	return stream, err
}
