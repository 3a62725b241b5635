package main

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/testutil/broadcasttest"
)

// startBroadcast starts the key server, which is behind the link too, and returns once enough segments are saved. The caller must call stop.
func (b *benchmark) startBroadcast(ctx context.Context) (stop func(), err error) {
	certificate, certificateErr := b.GetSecrets().ReadViewerCertificate()
	listener, err := net.Listen("tcp", netip.AddrPortFrom(b.pair.Server.Address, 0).String())
	if err := errors.Join(certificateErr, err); err != nil {
		return func() {}, err
	}
	keyServer := &httptest.Server{
		Listener: listener, EnableHTTP2: true, TLS: &tls.Config{Certificates: []tls.Certificate{*certificate}},
		Config: &http.Server{Handler: http.HandlerFunc(broadcasttest.HandleKeyRequest), ReadHeaderTimeout: firstFrameTimeout},
	}
	keyServer.StartTLS()
	options := broadcasttest.Options{
		Method: broadcasttest.Method(*method), IngestURL: b.GetIngestURL(), KeyURL: keyServer.URL, RepositoryRoot: ".", Directory: b.GetDirectory(),
		Renditions: renditions, Duration: 10 * time.Minute,
	}
	if options.Method == broadcasttest.CENC || options.Method == broadcasttest.CBCS {
		b.PageURL += "&clearkey_url=" + keyServer.URL + broadcasttest.LicencePath
	}
	ctx, cancel := context.WithCancelCause(ctx)
	var push sync.WaitGroup
	push.Go(func() { cancel(broadcasttest.PushStream(ctx, options)) })
	for ctx.Err() == nil {
		if entries, _ := b.ListSavedEntries(ctx); len(entries) >= media.MaxLiveLagSegments {
			break
		}
		time.Sleep(100 * time.Millisecond)
	}
	return func() { cancel(nil); push.Wait(); keyServer.Close() }, context.Cause(ctx)
}
