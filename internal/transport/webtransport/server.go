// Package webtransport carries the viewer protocol's datagrams to and from browsers.
//
// It implements only what that needs of WebTransport over HTTP/3: one extended CONNECT
// request per connection, whose HTTP datagrams are the viewer's datagrams. It has no streams.
// See journal/browser-player.md for the choice of the QUIC library.
package webtransport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/apernet/quic-go"
	"github.com/apernet/quic-go/http3"
	"github.com/apernet/quic-go/quicvarint"

	"github.com/bolero-sports/spillway/internal/transport/udp"
)

// Path is the path of the CONNECT request, on the viewer port of steering nodes and edges.
const Path = "/webtransport"

// DatagramOverhead is the bytes that QUIC adds to a datagram for a browser, whose connection IDs are empty.
const DatagramOverhead = 24

const (
	// Packets of these sizes fit a path with an MTU of 1,280 bytes. They hold datagrams of 1,214 and 1,194 bytes.
	ipv4PacketSize, ipv6PacketSize = 1252, 1232
	handshakeTimeout               = 5 * time.Second
	maxHeaderLength                = 8 << 10
	// receiveWindow is for the request and the control streams.
	receiveWindow = 32 << 10
	// controlStreamCount covers the control stream, the two of QPACK, and one that a browser reserves.
	controlStreamCount = 4
	// Firefox keeps only 10 of the datagrams that it reads from its socket at once. It gets bursts of half that, at up to 24 Mbit/s.
	firefoxBurstSize, firefoxBurstInterval = 5, 2 * time.Millisecond
)

// settings enable WebTransport in the drafts that browsers implement: 02 to 06, 14, and 15 on.
var settings = map[uint64]uint64{0x2b603742: 1, 0x14e9cd29: 1, 0x2c7cf000: 1}

var errBusy = errors.New("the node accepts no more WebTransport connections")

// Options configures Serve.
type Options struct {
	TLSConfig             *tls.Config
	GetMaxConnectionCount func() int
	// IdleTimeout closes a connection on which the node has sent no datagram for this long.
	IdleTimeout time.Duration
	// HasRoom is asked before each handshake.
	HasRoom func() bool
	// ServeSession runs a session, which ends when it returns.
	ServeSession func(*Session)
}

// Serve accepts sessions on socket, which it closes, until ctx is cancelled.
func Serve(ctx context.Context, socket *udp.Socket, options Options) error {
	defer socket.Close()
	transport := newTransport(socket, &options)
	var connections sync.WaitGroup
	defer connections.Wait()
	defer transport.Close()
	// An early listener sends the settings with its first flight. The browser waits for them before its request.
	listener, err := transport.ListenEarly(http3.ConfigureTLSConfig(options.TLSConfig), &quic.Config{
		GetConfigForClient: options.configureConnection,
		Versions:           []quic.Version{quic.Version1}, // The library's key update is wrong for version 2.
	})
	if err != nil {
		return err
	}
	for {
		connection, err := listener.Accept(ctx)
		if ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		connections.Go(func() { serveConnection(connection, &options) })
	}
}

func (o *Options) configureConnection(client *quic.ClientInfo) (*quic.Config, error) {
	config := &quic.Config{
		EnableDatagrams: true, EnableStreamResetPartialDelivery: true, InitialPacketSize: ipv4PacketSize, DisablePathMTUDiscovery: true,
		HandshakeIdleTimeout: handshakeTimeout, MaxIdleTimeout: o.IdleTimeout, MaxIncomingStreams: 1, MaxIncomingUniStreams: controlStreamCount,
		InitialStreamReceiveWindow: receiveWindow, MaxStreamReceiveWindow: receiveWindow,
		InitialConnectionReceiveWindow: receiveWindow, MaxConnectionReceiveWindow: receiveWindow,
	}
	if client.RemoteAddr.(*path).remote.Addr().Is6() {
		config.InitialPacketSize = ipv6PacketSize
	}
	return config, nil
}

func newTransport(socket *udp.Socket, options *Options) *quic.Transport {
	limits, ids := newLimits(options.GetMaxConnectionCount), newConnectionIDGenerator()
	return &quic.Transport{
		Conn: newPacketSocket(socket), ConnectionIDGenerator: ids,
		VerifySourceAddress: func(net.Addr) bool {
			ids.reserveIDs(1) // for a Retry
			return limits.needsProof(time.Now())
		},
		ConnContext: func(ctx context.Context, client *quic.ClientInfo) (context.Context, error) {
			if !options.HasRoom() {
				return nil, errBusy
			}
			startTime := time.Now()
			release := limits.acquireConnection(startTime, client.RemoteAddr.(*path).remote.Addr(), client.AddrVerified)
			if release == nil {
				return nil, errBusy
			}
			ids.reserveIDs(initialIDCount)
			release = sync.OnceFunc(release)
			context.AfterFunc(ctx, func() { time.AfterFunc(minHoldDuration-time.Since(startTime), release) })
			// The library never cancels ctx if the connection gets no first ID.
			return context.WithValue(ctx, acceptTimerKey{}, time.AfterFunc(2*handshakeTimeout, release)), nil
		},
	}
}

// acceptTimerKey is the context key of the timer that releases the slot of a connection that is never accepted.
type acceptTimerKey struct{}

func serveConnection(connection *quic.Conn, options *Options) {
	connection.Context().Value(acceptTimerKey{}).(*time.Timer).Stop()
	connection.SetCongestionControl(fixedWindow{})
	session := &Session{connection: connection, idleTimeout: options.IdleTimeout}
	session.idleTimer = time.AfterFunc(options.IdleTimeout, func() { _ = session.Close() })
	defer session.idleTimer.Stop()
	defer session.Close()
	// Any page may connect, because the viewer protocol authenticates each datagram.
	handleRequest := func(writer http.ResponseWriter, request *http.Request) {
		isWebTransport := request.Proto == "webtransport" || request.Proto == "webtransport-h3"
		if request.Method != http.MethodConnect || !isWebTransport || request.URL.Path != Path {
			http.Error(writer, "this port serves only WebTransport at "+Path, http.StatusNotFound)
			return
		}
		writer.WriteHeader(http.StatusOK)
		session.Request, session.stream = request, writer.(http3.HTTPStreamer).HTTPStream()
		session.isFirefox = strings.Contains(request.UserAgent(), "Firefox/")
		options.ServeSession(session)
		_ = session.Close()
	}
	server := http3.Server{Handler: http.HandlerFunc(handleRequest), EnableDatagrams: true, AdditionalSettings: settings, MaxHeaderBytes: maxHeaderLength}
	requests, err := server.NewRawServerConn(connection)
	if err != nil {
		return
	}
	go serveControlStreams(connection, requests)
	for {
		stream, err := connection.AcceptStream(connection.Context())
		if err != nil {
			return
		}
		session.waker = &sendWaker{stream: stream}
		requests.HandleRequestStream(stream)
	}
}

func serveControlStreams(connection *quic.Conn, requests *http3.RawServerConn) {
	for {
		stream, err := connection.AcceptUniStream(connection.Context())
		if err != nil {
			return
		}
		go requests.HandleUnidirectionalStream(stream)
	}
}

// Session is one browser's session. Send may be called concurrently with everything; Receive by one goroutine.
type Session struct {
	// Request has opened the session.
	Request *http.Request

	connection  *quic.Conn
	stream      *http3.Stream
	waker       *sendWaker
	idleTimer   *time.Timer
	idleTimeout time.Duration
	isFirefox   bool

	sendMutex sync.Mutex
	// path is that of the latest Send, and payload its scratch space.
	path    *path
	payload []byte
	// nextBurstTime is the earliest time of the next burst to Firefox.
	nextBurstTime time.Time
}

// GetRemoteAddress returns the browser's address, which the handshake has proven.
func (s *Session) GetRemoteAddress() netip.Addr {
	return s.connection.RemoteAddr().(*path).remote.Addr()
}

// Send queues datagrams. It blocks while the browser acknowledges nothing.
func (s *Session) Send(datagrams ...[]byte) error {
	s.sendMutex.Lock()
	defer s.sendMutex.Unlock()
	if current := s.connection.RemoteAddr().(*path); current != s.path {
		s.path = current
		current.movedConnection.Store(s.connection)
	}
	if !s.isFirefox {
		return s.sendBurst(datagrams)
	}
	for burst := range slices.Chunk(datagrams, firefoxBurstSize) {
		time.Sleep(time.Until(s.nextBurstTime))
		if err := s.sendBurst(burst); err != nil {
			return err
		}
		s.nextBurstTime = time.Now().Add(firefoxBurstInterval * time.Duration(len(burst)) / firefoxBurstSize)
	}
	return nil
}

func (s *Session) sendBurst(datagrams [][]byte) error {
	s.path.expectPackets(len(datagrams), s.waker)
	for _, datagram := range datagrams {
		// This is the framing of RFC 9297. The stream's own method would allocate a copy for it.
		s.payload = append(quicvarint.Append(s.payload[:0], uint64(s.stream.StreamID()/4)), datagram...)
		if err := s.connection.SendDatagram(s.payload); err != nil {
			return err
		}
	}
	s.idleTimer.Reset(s.idleTimeout)
	return nil
}

// Receive reads the next datagram that buffer can hold.
func (s *Session) Receive(buffer []byte) ([]byte, error) {
	for {
		datagram, err := s.stream.ReceiveDatagram(s.connection.Context())
		if err != nil || len(datagram) <= len(buffer) {
			return buffer[:copy(buffer, datagram)], err
		}
	}
}

// Close ends the connection, and unblocks Send and Receive.
func (s *Session) Close() error {
	return s.connection.CloseWithError(quic.ApplicationErrorCode(http3.ErrCodeNoError), "")
}
