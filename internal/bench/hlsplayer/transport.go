package hlsplayer

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxConnectionsPerHost is Chromium's limit for HTTP/1.1.
	maxConnectionsPerHost = 6
	// backupDialDelay is when Chromium makes a second attempt at a host's only connection, if a request waits for it.
	backupDialDelay = 250 * time.Millisecond
)

// DialFunc opens a TCP connection.
type DialFunc func(ctx context.Context, address string) (net.Conn, error)

// Transport is one device's connections. It offers HTTP/2, and resumes TLS sessions.
type Transport struct {
	// audio is a built-in player's second connection to a host without HTTP/2.
	main, audio http.Transport
	ctx         context.Context
	dial        DialFunc
	tlsConfig   *tls.Config
	isPlatform  bool

	mutex sync.Mutex
	hosts map[string]*hostState
}

type hostState struct {
	sessions tls.ClientSessionCache
	// preconnected yields the connection that no request has taken yet, or nil if it failed.
	preconnected atomic.Pointer[chan net.Conn]
	// connectionCount includes those that are being opened.
	connectionCount atomic.Int32
	hasHTTP2        atomic.Bool
}

type audioMarkKey struct{}

func withAudioMark(ctx context.Context) context.Context {
	return context.WithValue(ctx, audioMarkKey{}, true)
}

// NewTransport returns the Transport of a browser, or of a built-in player if isPlatform is set. Its connections all close when ctx is done.
func NewTransport(ctx context.Context, tlsConfig *tls.Config, dial DialFunc, isPlatform bool) *Transport {
	t := &Transport{ctx: ctx, dial: dial, tlsConfig: tlsConfig, isPlatform: isPlatform, hosts: make(map[string]*hostState)}
	for _, pool := range []*http.Transport{&t.main, &t.audio} {
		pool.DialTLSContext, pool.ForceAttemptHTTP2 = t.takeConnection, true
		pool.MaxConnsPerHost, pool.MaxIdleConnsPerHost = maxConnectionsPerHost, maxConnectionsPerHost
	}
	return t
}

// RoundTrip implements http.RoundTripper.
func (t *Transport) RoundTrip(request *http.Request) (*http.Response, error) {
	if t.isPlatform && request.Context().Value(audioMarkKey{}) != nil && !t.getHost(request.URL.Host).hasHTTP2.Load() {
		return t.audio.RoundTrip(request)
	}
	return t.main.RoundTrip(request)
}

func (t *Transport) getHost(host string) *hostState {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.hosts[host] == nil {
		t.hosts[host] = &hostState{sessions: tls.NewLRUClientSessionCache(1)}
	}
	return t.hosts[host]
}

// Preconnect opens a connection to a host that has none.
func (t *Transport) Preconnect(host string) {
	state, preconnected := t.getHost(host), make(chan net.Conn, 1)
	if state.connectionCount.Load() == 0 && state.preconnected.CompareAndSwap(nil, &preconnected) {
		go func() {
			connection, _ := t.openConnection(host, state) // After a failure, the first request connects by itself.
			preconnected <- connection
		}()
	}
}

func (t *Transport) takeConnection(_ context.Context, _, host string) (net.Conn, error) {
	state := t.getHost(host)
	if preconnected := state.preconnected.Swap(nil); preconnected != nil {
		if connection := <-*preconnected; connection != nil {
			return connection, nil
		}
	}
	return t.openConnection(host, state)
}

func (t *Transport) openConnection(host string, state *hostState) (net.Conn, error) {
	isOnly := state.connectionCount.Add(1) == 1
	countClose := sync.OnceFunc(func() { state.connectionCount.Add(-1) })
	socket, err := t.dialWithBackup(host, func() bool { return isOnly && !t.isPlatform && state.preconnected.Load() == nil })
	if err != nil {
		countClose()
		return nil, err
	}
	context.AfterFunc(t.ctx, func() { socket.Close() })
	config := t.tlsConfig.Clone()
	if config.ServerName == "" {
		config.ServerName, _, _ = net.SplitHostPort(host) // A dialed host has a port.
	}
	config.NextProtos, config.ClientSessionCache = []string{"h2", "http/1.1"}, state.sessions
	connection := tls.Client(countedSocket{wrapSocket(socket), countClose}, config)
	if err := connection.HandshakeContext(t.ctx); err != nil {
		connection.NetConn().Close()
		return nil, err
	}
	state.hasHTTP2.Store(connection.ConnectionState().NegotiatedProtocol == "h2")
	return connection, nil
}

// dialWithBackup returns the result of the attempt that ends first. There is a second if shouldDialAgain says so after backupDialDelay.
func (t *Transport) dialWithBackup(host string, shouldDialAgain func() bool) (net.Conn, error) {
	ctx, cancel := context.WithCancel(t.ctx)
	defer cancel()
	type dialResult struct {
		socket net.Conn
		err    error
	}
	results := make(chan dialResult)
	dialOnce := func() {
		socket, err := t.dial(ctx, host)
		select {
		case results <- dialResult{socket, err}:
		case <-ctx.Done():
			if err == nil {
				socket.Close()
			}
		}
	}
	go dialOnce()
	for timeout := time.After(backupDialDelay); ; {
		select {
		case result := <-results:
			return result.socket, result.err
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-timeout:
			if shouldDialAgain() {
				go dialOnce()
			}
		}
	}
}

type countedSocket struct {
	net.Conn
	countClose func()
}

func (s countedSocket) Close() error {
	s.countClose()
	return s.Conn.Close()
}
