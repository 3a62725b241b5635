// The nodes that these tests start run only on Linux.
//go:build linux

package client

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"log/slog"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/distribution/relay/relaytest"
	"github.com/bolero-sports/spillway/internal/edge"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/node/nodetest"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/steering"
)

const (
	testChannel         = "final"
	testSegmentDuration = 250 * time.Millisecond
	testSegmentLength   = 30_000
	historyLength       = 400
	// testTimeout ends a test that would otherwise hang. No test measures speed.
	testTimeout = time.Minute
)

// testCluster is a real steering node and two real edges, above an in-memory origin.
type testCluster struct {
	t        *testing.T
	source   *feedtest.Source
	edges    map[netip.AddrPort]*nodetest.Node
	options  Options
	tokenKey []byte
}

// startCluster returns options for a replay, which never skips however slow the machine is.
func startCluster(t *testing.T) *testCluster {
	t.Parallel()
	return startSerialCluster(t)
}

// startSerialCluster is for a test that does not retry a refusal. An edge counts the CPU time of all tests in its process as its own.
func startSerialCluster(t *testing.T) *testCluster {
	c := &testCluster{t: t, source: feedtest.NewSource(), edges: map[netip.AddrPort]*nodetest.Node{}}
	for range historyLength {
		c.publishSegment()
	}
	var publisher sync.WaitGroup
	t.Cleanup(publisher.Wait)
	publisher.Go(func() { c.source.SendHeartbeats(t.Context()) })
	publisher.Go(func() {
		for ticks := time.Tick(testSegmentDuration); t.Context().Err() == nil; <-ticks {
			c.publishSegment()
		}
	})
	deployment := nodetest.NewDeployment(t, nodetest.Layout{ShieldCount: 1, SteeringCount: 1, EdgeCount: 2})
	deployment.Start("shield-1", relaytest.ServeSource(c.source))
	steeringNode := deployment.Start("steering-1", steering.Run)
	for _, name := range []string{"edge-1", "edge-2"} {
		node := deployment.Start(name, edge.Run).WaitUntilReady()
		c.edges[netip.MustParseAddrPort(node.GetNode().ViewerAddress)] = node
	}
	steeringNode.WaitUntilReady()
	c.tokenKey = steeringNode.GetTokenKeys()[0]
	token, err := auth.MintToken(c.tokenKey, auth.Claims{
		Audience: auth.AudienceUDP, Channels: []string{testChannel}, ExpiresAt: time.Now().Add(time.Hour),
	})
	if err != nil {
		t.Fatal(err)
	}
	authorities, err := deployment.Secrets.ReadTrustedAuthorities()
	if err != nil {
		t.Fatal(err)
	}
	c.options = Options{
		Token: token, Channel: testChannel, Regions: []Region{{Steering: []string{steeringNode.GetNode().ViewerAddress}}},
		ReplayOffset: time.Minute, TLSConfig: &tls.Config{RootCAs: authorities}, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
	}
	return c
}

func (c *testCluster) publishSegment() {
	segment := make([]byte, testSegmentLength)
	_, _ = rand.Read(segment)
	c.source.Append(media.Entry{
		Channel: testChannel, Duration: testSegmentDuration, TargetDuration: testSegmentDuration,
		Renditions: []media.Rendition{{Bitrate: testSegmentLength * 8 * int64(time.Second/testSegmentDuration)}},
	}, segment)
}

// testViewer reads a stream, and checks the order and bytes of everything that it reads.
type testViewer struct {
	*Stream
	cluster      *testCluster
	socket       *faultySocket
	events       []Event
	nextSequence uint64
}

func (c *testCluster) openViewer(filter datagramFilter) *testViewer {
	v := &testViewer{cluster: c, socket: &faultySocket{filter: filter}}
	var err error
	if v.Stream, err = openStream(c.t.Context(), c.options, v.socket.openSocket, false); err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(v.Close)
	return v
}

// readUntil returns the next event of type T.
func readUntil[T Event](v *testViewer) T {
	t := v.cluster.t
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	for {
		event, err := v.ReadEvent(ctx)
		if err != nil {
			t.Fatalf("waiting for %T: %v", *new(T), err)
		}
		v.checkEvent(event)
		if result, isMatch := event.(T); isMatch {
			return result
		}
	}
}

func (v *testViewer) checkEvent(event Event) {
	t, source := v.cluster.t, v.cluster.source
	v.events = append(v.events, event)
	covered, isSkip := event.(Skip)
	if segment, isSegment := event.(Segment); isSegment {
		entries, err := source.ListEntries(t.Context(), testChannel, segment.Sequence, 1)
		if err != nil || !bytes.Equal(segment.Data, source.GetSegment(entries[0].Renditions[0].Digest)) {
			t.Fatalf("segment %d differs from the saved one; error %v", segment.Sequence, err)
		}
		covered = Skip{First: segment.Sequence, Last: segment.Sequence}
	} else if _, isPart := event.(Part); isPart {
		return
	} else if t.Logf("%T%+v", event, event); !isSkip {
		return
	}
	if v.nextSequence != 0 && covered.First != v.nextSequence {
		t.Fatalf("got sequence %d, expected %d", covered.First, v.nextSequence)
	}
	v.nextSequence = covered.Last + 1
}

func (v *testViewer) readSegments(count int) {
	v.cluster.t.Helper()
	for range count {
		readUntil[Segment](v)
	}
}

func expectEventCount[T Event](v *testViewer, expected int) {
	v.cluster.t.Helper()
	count := 0
	for _, event := range v.events {
		if _, isMatch := event.(T); isMatch {
			count++
		}
	}
	if count != expected {
		v.cluster.t.Errorf("got %d events of type %T, expected %d", count, *new(T), expected)
	}
}

// datagramFilter sees both directions. It may modify a datagram, and drops it by returning false.
type datagramFilter func(peer netip.AddrPort, datagram []byte) bool

func passAll(netip.AddrPort, []byte) bool { return true }
func dropAll(netip.AddrPort, []byte) bool { return false }

// faultySocket filters a real socket, and can change its port as a NAT would.
type faultySocket struct {
	mutex      sync.Mutex
	filter     datagramFilter
	current    socket
	closeCount int
}

func (s *faultySocket) openSocket(address netip.Addr, logger *slog.Logger) (socket, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var err error
	s.current, err = openSocket(address, logger)
	return openedSocket{s, s.closeCount}, err
}

// openedSocket is a faultySocket from one openSocket to the next close.
type openedSocket struct {
	*faultySocket
	initialCloseCount int
}

func (s *faultySocket) setFilter(filter datagramFilter) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.filter = filter
}

// rebindPort must be called from a filter.
func (s *faultySocket) rebindPort(t *testing.T) {
	next, err := openPortableSocket(netip.Addr{}, slog.Default())
	if err != nil {
		t.Error(err)
		return
	}
	s.current.close()
	s.current = next
}

func (s *faultySocket) sendDatagram(to netip.AddrPort, datagram []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.filter(to, datagram) {
		s.current.sendDatagram(to, datagram)
	}
}

func (s openedSocket) receiveDatagrams(handle datagramHandler) {
	for {
		s.mutex.Lock()
		current, isClosed := s.current, s.closeCount > s.initialCloseCount
		s.mutex.Unlock()
		if isClosed {
			return
		}
		current.receiveDatagrams(s.wrapHandler(current, handle))
	}
}

func (s *faultySocket) drainDatagrams(handle datagramHandler) int {
	s.mutex.Lock()
	current := s.current
	s.mutex.Unlock()
	return current.drainDatagrams(s.wrapHandler(current, handle))
}

func (s *faultySocket) wrapHandler(source socket, handle datagramHandler) datagramHandler {
	return func(at time.Time, from netip.AddrPort, datagram []byte, isMarked bool) {
		s.mutex.Lock()
		isPassed := source == s.current && s.filter(from, datagram)
		s.mutex.Unlock()
		if isPassed {
			handle(at, from, datagram, isMarked)
		}
	}
}

func (s *faultySocket) close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.closeCount++
	s.current.close()
}
