package feedtest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"
)

const (
	// chunkLength is the unit of forwarding, and bufferedChunkCount the socket buffer of one direction.
	chunkLength        = 16 << 10
	bufferedChunkCount = 256
	// blockedPollInterval is how soon a blocked link notices that it was unblocked.
	blockedPollInterval = 10 * time.Millisecond
)

// Link is the state of the paths between two hosts.
type Link struct {
	// IsBlocked holds all data without closing connections, like a partition or a paused peer.
	IsBlocked bool
	// ChunkDelay is the time to forward up to 16 KiB.
	ChunkDelay time.Duration
	// Bottleneck, if not nil, also carries the data.
	Bottleneck *Bottleneck
}

// Bottleneck divides BitsPerSecond equally among the connections that have data for it.
type Bottleneck struct {
	BitsPerSecond float64
	mutex         sync.Mutex
	idleTime      time.Time
}

// reserveTime returns the time until length bytes have passed b, which may be nil.
func (b *Bottleneck) reserveTime(length int) time.Duration {
	if b == nil {
		return 0
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	delay := max(time.Until(b.idleTime), 0) + time.Duration(8*float64(length)/b.BitsPerSecond*float64(time.Second))
	b.idleTime = time.Now().Add(delay)
	return delay
}

// Network carries plain HTTP between named hosts in memory, so it works inside testing/synctest.
type Network struct {
	t testing.TB
	// pumps counts the goroutines that forward data.
	pumps sync.WaitGroup

	mutex     sync.Mutex
	listeners map[string]*listener
	links     map[[2]string]Link
	dialCount int
	// isClosed keeps a dial that outlasts the test from adding to pumps during its Wait.
	isClosed bool
}

// NewNetwork returns a Network that is closed at the end of the test.
func NewNetwork(t testing.TB) *Network {
	network := &Network{t: t, listeners: make(map[string]*listener), links: make(map[[2]string]Link)}
	t.Cleanup(func() {
		network.mutex.Lock()
		network.isClosed = true
		network.mutex.Unlock()
		network.pumps.Wait()
	})
	return network
}

// Serve serves handler at http://host until kill is called, which closes all its connections.
func (n *Network) Serve(host string, handler http.Handler) (kill func()) {
	accepting := &listener{connections: make(chan net.Conn), closed: make(chan struct{})}
	n.mutex.Lock()
	n.listeners[host] = accepting
	n.mutex.Unlock()
	server := &http.Server{Handler: handler, ReadHeaderTimeout: time.Minute}
	// Serve returns only after Close, and neither has an error to report.
	go func() { _ = server.Serve(accepting) }()
	kill = func() { _ = server.Close() }
	n.t.Cleanup(kill)
	return kill
}

// NewClient returns a client whose connections come from host.
func (n *Network) NewClient(host string) *http.Client {
	transport := &http.Transport{DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
		return n.connectHosts(ctx, host, strings.TrimSuffix(address, ":80"))
	}}
	n.t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport}
}

// SetLink sets the state of current and future connections from clientHost to serverHost.
func (n *Network) SetLink(clientHost, serverHost string, link Link) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.links[[2]string{clientHost, serverHost}] = link
}

// GetDialCount returns the number of connections that clients have tried to open.
func (n *Network) GetDialCount() int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.dialCount
}

func (n *Network) connectHosts(ctx context.Context, clientHost, serverHost string) (net.Conn, error) {
	n.mutex.Lock()
	accepting := n.listeners[serverHost]
	n.dialCount++
	n.mutex.Unlock()
	if accepting == nil {
		return nil, fmt.Errorf("no server at host %q", serverHost)
	}
	clientEnd, clientInside := net.Pipe()
	serverEnd, serverInside := net.Pipe()
	select {
	case accepting.connections <- serverEnd:
	case <-accepting.closed:
		return nil, fmt.Errorf("connection to host %q refused", serverHost)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	getLink := func() Link {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		return n.links[[2]string{clientHost, serverHost}]
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.isClosed {
		return nil, errors.Join(net.ErrClosed, serverInside.Close())
	}
	n.startPump(clientInside, serverInside, getLink)
	n.startPump(serverInside, clientInside, getLink)
	return clientEnd, nil
}

// startPump forwards source to destination through a buffer, and then closes destination.
func (n *Network) startPump(source, destination net.Conn, getLink func() Link) {
	chunks := make(chan []byte, bufferedChunkCount)
	n.pumps.Go(func() {
		defer close(chunks)
		buffer := make([]byte, chunkLength)
		for {
			length, err := source.Read(buffer)
			if err != nil {
				return
			}
			chunks <- bytes.Clone(buffer[:length])
		}
	})
	waitForLink := func() {
		for getLink().IsBlocked && n.t.Context().Err() == nil {
			time.Sleep(blockedPollInterval)
		}
	}
	n.pumps.Go(func() {
		defer destination.Close()
		defer waitForLink()
		var err error
		for chunk := range chunks {
			waitForLink()
			time.Sleep(getLink().ChunkDelay)
			// After a failed write the loop only drains chunks.
			if err == nil {
				time.Sleep(getLink().Bottleneck.reserveTime(len(chunk)))
				_, err = destination.Write(chunk)
			}
		}
	})
}

type listener struct {
	connections chan net.Conn
	closed      chan struct{}
	closeOnce   sync.Once
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return nil
}

func (l *listener) Addr() net.Addr { return &net.TCPAddr{} }
