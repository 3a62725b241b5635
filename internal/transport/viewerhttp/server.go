package viewerhttp

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/transport/connlimit"
	"github.com/bolero-sports/spillway/internal/transport/dualstack"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
	"github.com/bolero-sports/spillway/internal/transport/httplimit"
	"github.com/bolero-sports/spillway/internal/transport/httpsconn"
	"github.com/bolero-sports/spillway/internal/transport/overload"
	"github.com/bolero-sports/spillway/internal/transport/tlsserver"
)

const (
	// readTimeout covers a TLS handshake or a request with several retransmissions.
	readTimeout = 10 * time.Second
	// writeTimeout starts again when a handler returns, for the refusal of a blocking reload. Media responses set their own deadline.
	writeTimeout = 30 * time.Second
	// exitHandshakeTimeout covers a round trip with a retransmission. A failed handshake stops ffmpeg.
	exitHandshakeTimeout = 500 * time.Millisecond
	// idleTimeout spans several playlist reloads.
	idleTimeout = 15 * time.Second
	// maxHeaderLength leaves room for a token, client telemetry and cookies.
	maxHeaderLength = 16 << 10
	// maxStreamCount covers a playlist and a segment of each track, and a page's resources.
	maxStreamCount = 16
	// maxUnsentLength bounds the kernel memory of a viewer that stops reading. Meter.SetUnsentLimit raises it, within sendBufferSize.
	maxUnsentLength, sendBufferSize = 512 << 10, 2 << 20
	// minRetransmissionTimeout replaces the kernel's 200 ms, which a lost handshake flight, playlist or
	// end of a segment would wait in full. It stays above the 40 ms for which Linux delays an acknowledgement.
	// A peer that waits longer, such as Apple's for 100 ms, gets kernelRetransmissionTimeout again.
	minRetransmissionTimeout, kernelRetransmissionTimeout = 50 * time.Millisecond, 200 * time.Millisecond
)

// Options configures Serve.
type Options struct {
	TLSConfig *tls.Config
	// GetMaxConnectionCount returns the limit above which a new connection replaces one of the client with the most.
	GetMaxConnectionCount func() int
	// ReceivesJoins offers HTTP/2, so that a player's video and audio share one cold connection, and
	// enables GetHandshakeDelay. HTTP/2 halves the throughput per core (journal/hls-throughput.md).
	ReceivesJoins bool
	// Metrics is optional.
	Metrics prometheus.Registerer
	// Meter is optional. It counts every byte that the connections send.
	Meter *Meter
	// Checkpoints is optional. It requires a Meter, and excludes ReceivesJoins.
	Checkpoints CheckpointOptions
	// RequestGate and GetPriority order the requests that wait for a processor. They are optional, and exclude ReceivesJoins.
	RequestGate *overload.Gate
	GetPriority func(*http.Request) overload.Priority
	Logger      *slog.Logger
}

// NewListenConfig describes a TCP listener whose connections use BBR if the kernel offers it.
func NewListenConfig(logger *slog.Logger) *net.ListenConfig {
	listenConfig := &net.ListenConfig{
		KeepAlive: -1, // every connection has a deadline
		Control: func(_, _ string, connection syscall.RawConn) error {
			return connection.Control(func(descriptor uintptr) { tuneSocket(int(descriptor), logger) })
		},
	}
	listenConfig.SetMultipathTCP(false)
	return listenConfig
}

// Listen opens a TCP listener with NewListenConfig.
func Listen(ctx context.Context, address string, logger *slog.Logger) (net.Listener, error) {
	listener, err := dualstack.ListenTCP(ctx, NewListenConfig(logger), address)
	if err != nil {
		return nil, fmt.Errorf("listen for HTTPS viewers: %w", err)
	}
	return listener, nil
}

// tuneSocket sets options that accepted connections inherit.
func tuneSocket(descriptor int, logger *slog.Logger) {
	if err := unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr"); err != nil {
		logger.Warn("HTTPS viewers on lossy links will be slow without BBR; add bbr to net.ipv4.tcp_allowed_congestion_control", "error", err)
	}
	if err := unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentLength); err != nil {
		logger.Warn("cannot set TCP_NOTSENT_LOWAT", "error", err)
	}
	// SO_SNDBUF ends the kernel's own tuning, which SO_BUF_LOCK restores from Linux 5.15. net.core.wmem_max limits the size.
	unlockBuffer := func() error { return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_BUF_LOCK, 0) }
	if unlockBuffer() == nil {
		_, _ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_SNDBUF, sendBufferSize), unlockBuffer()
	}
	if err := unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(minRetransmissionTimeout.Microseconds())); err != nil {
		logger.Info("HTTPS viewers on lossy links would join faster with TCP_RTO_MIN_US, which needs Linux 6.15", "error", err)
	}
}

// Serve answers requests on listener until ctx is done, and then closes all connections. Those with checkpoints stay open in their stores.
func Serve(ctx context.Context, listener net.Listener, handler http.Handler, options Options) error {
	tlsConfig := options.TLSConfig.Clone()
	tlsConfig.NextProtos = []string{"http/1.1"}
	// Without ML-KEM the server's flight is one packet instead of two. Clients that offer it send an X25519 share too.
	tlsConfig.CurvePreferences = []tls.CurveID{tls.X25519, tls.CurveP256}
	lifetime, endLifetime := context.WithCancel(context.WithoutCancel(ctx))
	defer endLifetime()
	loopOptions := httpsconn.LoopOptions{Handler: httpcall.AllowCrossOrigin(handler), Gate: options.RequestGate, GetPriority: options.GetPriority}
	server := &http.Server{
		Handler:      loopOptions.WaitAtGate(handler),
		ReadTimeout:  readTimeout,
		WriteTimeout: writeTimeout,
		IdleTimeout:  idleTimeout,
		ErrorLog:     slog.NewLogLogger(options.Logger.Handler(), slog.LevelDebug),
		BaseContext:  func(net.Listener) context.Context { return lifetime },
	}
	if options.ReceivesJoins {
		offerHTTP2(server, tlsConfig)
	}
	httplimit.LimitHeaderLength(server, maxHeaderLength)
	httplimit.LimitFinalWrite(server, writeTimeout)
	server.Handler = httpcall.AllowCrossOrigin(server.Handler)
	httpsconn.ConfigureServer(server)
	secure := httpsconn.NewServer(httpsconn.Options{TLSConfig: tlsConfig, ReportFailure: newFailureReporter(options), Stores: options.Checkpoints.Stores, Lifetime: lifetime})
	if options.Checkpoints.Continuations != nil {
		listener = dualstack.MergeListeners(listener, newContinuationListener(options.Checkpoints.Continuations))
	}
	listener = &viewerListener{
		Listener: connlimit.NewFairListener(listener, options.GetMaxConnectionCount), options: options, secure: secure,
		tuning: newTuningMetrics(options.Metrics), continuations: newContinuationCounter(options),
	}
	if !options.ReceivesJoins {
		loop, err := httpsconn.NewLoop(server, listener, loopOptions)
		if err != nil {
			_ = listener.Close() // err is the cause.
			return fmt.Errorf("serve HTTPS viewers: %w", err)
		}
		defer loop.CloseConnections()
		listener = loop
	}
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	err := server.Serve(listener)
	// Further connections wait in the backlog of the supervisor's listener.
	for deadline := time.Now().Add(exitHandshakeTimeout); len(options.Checkpoints.Stores) > 0 && secure.HasHandshakes() && time.Now().Before(deadline); {
		time.Sleep(exitHandshakeTimeout / 100)
	}
	endLifetime()
	if _ = server.Close(); ctx.Err() == nil {
		return fmt.Errorf("serve HTTPS viewers: %w", err)
	}
	return nil
}

// OnReplacement implements httpsconn.Replaceable.
func (c *viewerConnection) OnReplacement(handle func()) {
	c.Conn.(*connlimit.Conn).OnReplacement(handle)
}

// newFailureReporter logs only at the debug level, because failed handshakes are routine on a public port.
func newFailureReporter(options Options) tlsserver.FailureFunc {
	failures := promauto.With(options.Metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "spillway_https_handshake_failures_total", Help: "Viewers' connections that ended before their TLS handshake did.",
	}, []string{"reason"})
	failures.WithLabelValues(tlsserver.ClassifyFailure(io.EOF)) // The metric exists before the first failure.
	return func(client net.Addr, err error) {
		failures.WithLabelValues(tlsserver.ClassifyFailure(err)).Inc()
		options.Logger.Debug("TLS handshake failed", "client", client.String(), "error", err)
	}
}

// offerHTTP2 selects the protocol by its preface, because net/http does not see the TLS inside httpsconn's connections.
func offerHTTP2(server *http.Server, tlsConfig *tls.Config) {
	tlsConfig.NextProtos = []string{"h2", "http/1.1"}
	server.Protocols = new(http.Protocols)
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	// No request has a body, so the buffers have the protocol's least sizes.
	server.HTTP2 = &http.HTTP2Config{
		MaxConcurrentStreams: maxStreamCount, MaxReadFrameSize: 1 << 14, MaxReceiveBufferPerConnection: 1<<16 - 1, WriteByteTimeout: writeTimeout,
	}
}
