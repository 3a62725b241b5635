package gateway

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/client"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/transport/connlimit"
	"github.com/bolero-sports/spillway/internal/viewer"
)

const (
	// maxConnectionCount is several times what one player with all its tracks opens.
	maxConnectionCount = 64
	headerTimeout      = 5 * time.Second
	acceptTimeout      = time.Second
	// idleTimeout releases the edge's session when the player has made no request for this long.
	idleTimeout = 30 * time.Second
	// A player reloads its playlist within a segment's duration plus reloadMargin.
	reloadMargin = 500 * time.Millisecond
)

// Options configures a Gateway.
type Options struct {
	// Stream describes the channel. The parameters of the URL override its position, tracks and
	// MaxBitrate. Its Token may be empty if it has RefreshToken, which then gives the first one too.
	Stream client.Options
	// Address is the loopback address to listen on. The zero value selects a free port of 127.0.0.1.
	Address netip.AddrPort
	// HandleEvent, if not nil, receives the stream's events in order. It must return
	// quickly, and must not call the Gateway or modify a Segment's Data.
	HandleEvent func(client.Event)
	// HandleError, if not nil, receives the error that ends a playback, such as client.ErrExpiredToken,
	// under the same conditions. The player's next request for the URL starts another playback.
	HandleError func(error)
}

// eventStream is the part of client.Stream that a Gateway uses.
type eventStream interface {
	ReadEvent(ctx context.Context) (client.Event, error)
	NotifyNetworkChange()
	Suspend()
	Resume()
	Close()
}

// Gateway serves one playback at a time. Its methods are safe for concurrent use.
type Gateway struct {
	options    Options
	openStream func(context.Context, client.Options) (eventStream, error)
	secret     string
	goroutines sync.WaitGroup
	// accepted holds a token after the server has accepted a connection.
	accepted chan struct{}

	// mutex guards the fields below and those of every playback.
	mutex    sync.Mutex
	server   *http.Server
	playback *playback
	// refusal answers every request while the gateway is suspended or closed, and is nil otherwise.
	refusal *httpError
	// requestCount is the number of the player's requests in progress.
	requestCount int
}

// Start listens, and joins nothing until a player asks. The caller must call Close.
func Start(options Options) (*Gateway, error) {
	return startGateway(options, func(ctx context.Context, options client.Options) (eventStream, error) {
		return client.OpenStream(ctx, options)
	})
}

func startGateway(options Options, openStream func(context.Context, client.Options) (eventStream, error)) (*Gateway, error) {
	options.Address = cmp.Or(options.Address, netip.MustParseAddrPort("127.0.0.1:0"))
	if !options.Address.Addr().IsLoopback() {
		return nil, fmt.Errorf("the gateway's address must be a loopback address, got %s", options.Address)
	}
	if err := media.ValidateChannelName(options.Stream.Channel); err != nil {
		return nil, err
	}
	if options.HandleEvent == nil {
		options.HandleEvent = func(client.Event) {}
	}
	if options.HandleError == nil {
		options.HandleError = func(error) {}
	}
	g := &Gateway{options: options, openStream: openStream, secret: rand.Text(), accepted: make(chan struct{}, 1)}
	if fetchToken := options.Stream.RefreshToken; fetchToken != nil {
		g.options.Stream.RefreshToken = func(ctx context.Context) (string, error) { return g.refreshToken(ctx, fetchToken) }
	}
	if err := g.startServer(); err != nil {
		return nil, err
	}
	return g, nil
}

// GetURL returns the address of the multivariant playlist. It takes the query
// parameters replay, such as 10m, or else sequence, the number of the first segment;
// max_bitrate, such as 2Mbps; audio and subtitles, each a language or a name;
// and overflow, the channel's HLS URL, to which the player is redirected if no edge has room.
func (g *Gateway) GetURL() string {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return fmt.Sprintf("http://%s/%s/%s", g.options.Address, g.secret, multivariantName)
}

// Suspend leaves the edge and refuses requests, as an application does before the system freezes it.
// The port stays bound, because any other socket could take it.
func (g *Gateway) Suspend() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.refusal = cmp.Or(g.refusal, errSuspended)
	if g.playback != nil {
		g.playback.suspendStream()
	}
}

// Resume serves the same address again, also if the system has reclaimed the listener. The player's next request continues
// a live playback at the live point, and a replay where it stopped.
func (g *Gateway) Resume() error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.refusal == errClosed {
		return client.ErrClosed
	}
	if !g.isListening() {
		_ = g.server.Close() // The listener is closed even after an error.
		if err := g.startServer(); err != nil {
			return err
		}
	}
	g.refusal = nil
	return nil
}

// isListening reports whether a connection to the address reaches this gateway, and not a program that has taken the port.
func (g *Gateway) isListening() bool {
	select {
	case <-g.accepted:
	default:
	}
	connection, err := net.DialTimeout("tcp", g.options.Address.String(), acceptTimeout)
	if err != nil {
		return false
	}
	defer connection.Close()
	select {
	case <-g.accepted:
		return true
	case <-time.After(acceptTimeout):
		return false
	}
}

func (g *Gateway) startServer() error {
	listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(g.options.Address))
	if err != nil {
		return fmt.Errorf("start the gateway: %w", err)
	}
	g.options.Address = netip.MustParseAddrPort(listener.Addr().String())
	// ReadTimeout also covers a body, which no player sends. A write has no timeout, because a paused player stops reading in mid-segment.
	server := &http.Server{Handler: g.newHandler(), ReadTimeout: headerTimeout, IdleTimeout: idleTimeout}
	server.ConnContext = func(ctx context.Context, connection net.Conn) context.Context {
		select {
		case g.accepted <- struct{}{}:
		default:
		}
		return connlimit.AttachConnection(ctx, connection)
	}
	g.server = server
	limited := connlimit.NewFairListener(listener, func() int { return maxConnectionCount })
	g.goroutines.Go(func() { _ = server.Serve(limited) }) // It ends only by Close.
	return nil
}

// NotifyNetworkChange tells the stream that the device has changed its network.
func (g *Gateway) NotifyNetworkChange() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.playback != nil && g.playback.stream != nil {
		g.playback.stream.NotifyNetworkChange()
	}
}

// Close ends the playback, and waits until no callback runs.
func (g *Gateway) Close() {
	g.mutex.Lock()
	g.refusal = errClosed
	_ = g.server.Close() // The listener is closed even after an error.
	if g.playback != nil {
		g.playback.failPlayback(client.ErrClosed)
	}
	g.mutex.Unlock()
	g.goroutines.Wait()
}

// refreshToken keeps the result of fetchToken for later streams.
func (g *Gateway) refreshToken(ctx context.Context, fetchToken func(context.Context) (string, error)) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, viewer.TokenTimeout)
	defer cancel()
	token, err := fetchToken(ctx)
	if err == nil {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.options.Stream.Token = token
	}
	return token, err
}

// selectPlayback returns the playback for a request of the multivariant playlist. It keeps the current one if that
// is what a new one would play, because many players request the playlist twice. The caller holds the mutex.
func (g *Gateway) selectPlayback(selected selection) *playback {
	previous := g.playback
	if previous != nil && previous.selection == selected && previous.isAtStartPosition() {
		return previous
	}
	g.playback = startPlayback(g, selected)
	if previous != nil {
		g.playback.number = previous.number + 1
		previous.failPlayback(errReplaced)
	}
	return g.playback
}

// waitUntil blocks until isDone returns true, p fails or ends, or ctx ends. The caller holds the mutex.
func (g *Gateway) waitUntil(ctx context.Context, p *playback, isDone func() bool) {
	defer context.AfterFunc(ctx, func() {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		p.changed.Broadcast()
	})()
	for !isDone() && p.err == nil && !p.window.HasEnded() && ctx.Err() == nil {
		p.changed.Wait()
	}
}
