package hlsplayer

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
)

// maxConnectionsPerHost is Chromium's limit for HTTP/1.1.
const maxConnectionsPerHost = 6

// Transport is one browser's connections. It offers HTTP/2, and resumes TLS sessions.
type Transport struct {
	http.Transport
	ctx       context.Context
	dial      func(ctx context.Context, address string) (net.Conn, error)
	tlsConfig *tls.Config

	mutex sync.Mutex
	hosts map[string]*hostState
}

type hostState struct {
	sessions tls.ClientSessionCache
	// preconnected yields the connection that no request has taken yet, or nil if it failed.
	preconnected chan net.Conn
}

// NewTransport returns a Transport whose connections all close when ctx is done.
func NewTransport(ctx context.Context, tlsConfig *tls.Config, dial func(ctx context.Context, address string) (net.Conn, error)) *Transport {
	t := &Transport{ctx: ctx, dial: dial, tlsConfig: tlsConfig, hosts: make(map[string]*hostState)}
	t.DialTLSContext, t.ForceAttemptHTTP2 = t.takeConnection, true
	t.MaxConnsPerHost, t.MaxIdleConnsPerHost = maxConnectionsPerHost, maxConnectionsPerHost
	return t
}

// Preconnect opens a connection to a host that has had none.
func (t *Transport) Preconnect(host string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.hosts[host] != nil {
		return
	}
	sessions, preconnected := tls.NewLRUClientSessionCache(1), make(chan net.Conn, 1)
	t.hosts[host] = &hostState{sessions, preconnected}
	go func() {
		connection, _ := t.openConnection(host, sessions) // After a failure, the first request connects by itself.
		preconnected <- connection
	}()
}

func (t *Transport) takeConnection(_ context.Context, _, host string) (net.Conn, error) {
	t.mutex.Lock()
	if t.hosts[host] == nil {
		t.hosts[host] = &hostState{sessions: tls.NewLRUClientSessionCache(1)}
	}
	state := *t.hosts[host]
	t.hosts[host].preconnected = nil
	t.mutex.Unlock()
	if state.preconnected != nil {
		if connection := <-state.preconnected; connection != nil {
			return connection, nil
		}
	}
	return t.openConnection(host, state.sessions)
}

func (t *Transport) openConnection(host string, sessions tls.ClientSessionCache) (net.Conn, error) {
	socket, err := t.dial(t.ctx, host)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(t.ctx, func() { socket.Close() })
	config := t.tlsConfig.Clone()
	config.NextProtos, config.ClientSessionCache = []string{"h2", "http/1.1"}, sessions
	connection := tls.Client(wrapSocket(socket), config)
	if err := connection.HandshakeContext(t.ctx); err != nil {
		socket.Close()
		return nil, err
	}
	return connection, nil
}
