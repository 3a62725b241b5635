package hls

import (
	"compress/gzip"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/distribution/relay/relaytest"
	"github.com/bolero-sports/spillway/internal/edge/admission"
	"github.com/bolero-sports/spillway/internal/edge/audience"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/node/clientmap"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/overflow"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/transport/pacing"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

const (
	testChannel                   = "final"
	primaryID, backupID           = wire.EdgeID(1), wire.EdgeID(2)
	ampleCapacity, testMaxViewers = 1e9, 100
	unknownEdgeID                 = wire.EdgeID(99)
	testReplayWindow              = 2 * time.Minute
)

var spareEdge = wire.Candidate{ID: 3, HTTPSHost: "spare.test:443"}

var testBitrates = []int64{100_000, 200_000, 800_000}

// testEdge is a Handler over a real relay. Its tests run in a synctest bubble.
type testEdge struct {
	audience audience.Collector
	*Handler
	t            *testing.T
	startTime    time.Time
	cipher       *auth.TicketCipher
	pacer        *pacing.Pacer
	isDraining   atomic.Bool
	failedEdge   atomic.Uint64
	arrivalCount atomic.Int64
	sentBytes    atomic.Int64
	unsentLimit  atomic.Int64
	pathObserver atomic.Pointer[viewerhttp.PathObserver]
	// hasObserver is false once pathObserver has been removed.
	hasObserver atomic.Bool
	// peer is another edge, and placement is the answer of steering.
	peer                      *testEdge
	placement                 []wire.Candidate
	isRevoked                 bool
	otherEdges, remoteEdges   []wire.Candidate
	hasInvalidPeerCertificate bool
	cdn                       *overflow.CDN
	clients                   *clientmap.Map
	namedCDNs                 overflow.List
	// retransmittedLength is what TCP retransmits for each write.
	retransmittedLength int
}

func (e *testEdge) GetTicketCipher() *auth.TicketCipher          { return e.cipher }
func (e *testEdge) GetClientMap() *clientmap.Map                 { return e.clients }
func (e *testEdge) GetAudience() *audience.Collector             { return &e.audience }
func (e *testEdge) GetTime() time.Duration                       { return time.Since(e.startTime) }
func (e *testEdge) ShouldViewersMove() bool                      { return e.isDraining.Load() }
func (e *testEdge) RecordArrival()                               { e.arrivalCount.Add(1) }
func (e *testEdge) RecordEgress(byteCount int)                   { e.sentBytes.Add(int64(byteCount)) }
func (e *testEdge) RecordQuality(uint32, time.Duration, float64) {}
func (e *testEdge) ListPeers(wire.EdgeID) (outside, inside []wire.Candidate) {
	return e.remoteEdges, e.otherEdges
}

// ListCDNs returns e.cdn with weight 1, and e.namedCDNs.
func (e *testEdge) ListCDNs() overflow.List {
	if e.cdn == nil {
		return e.namedCDNs
	}
	return append(overflow.List{{Address: e.cdn.Address, PullKey: e.cdn.PullKey, Weight: 1}}, e.namedCDNs...)
}

// SharesRegion puts the edges up to spareEdge in one region, and all others in a second.
func (e *testEdge) SharesRegion(id wire.EdgeID) bool {
	return (id <= spareEdge.ID) == (e.options.ID <= spareEdge.ID)
}

func (e *testEdge) GetViewerAddress(id wire.EdgeID) string {
	if id == unknownEdgeID {
		return ""
	}
	return fmt.Sprintf("edge-%d.test:443", id)
}
func (e *testEdge) RequestPlacement(context.Context, wire.EdgeID, hlsformat.MoveRequest) ([]wire.Candidate, bool) {
	return e.placement, e.isRevoked
}

// FetchStatus lets the edges up to failedEdge time out.
func (e *testEdge) FetchStatus(ctx context.Context, id wire.EdgeID) (Status, error) {
	if uint64(id) <= e.failedEdge.Load() {
		<-ctx.Done()
		return Status{}, ctx.Err()
	}
	if e.peer != nil && id == e.peer.options.ID {
		status := e.peer.GetStatus()
		status.HasInvalidCertificate = e.hasInvalidPeerCertificate
		return status, nil
	}
	return Status{}, nil
}

func (e *testEdge) SetPathObserver(_ *http.Request, observer viewerhttp.PathObserver) {
	if e.hasObserver.Store(observer != nil); observer != nil {
		e.pathObserver.Store(&observer)
	}
}
func (e *testEdge) SetUnsentLimit(_ *http.Request, length int) { e.unsentLimit.Store(int64(length)) }
func (e *testEdge) GetMaxWriteLength() int                     { return e.pacer.GetMaxBurstSize() }
func (e *testEdge) WaitUntilWritable(*http.Request) error      { return nil }
func (e *testEdge) WaitToWrite(_ *http.Request, wireLength int, _ time.Time) error {
	time.Sleep(e.pacer.Charge(e.GetTime(), wireLength) - e.GetTime())
	(*e.pathObserver.Load()).ObservePath(viewerhttp.PathMeasurement{RetransmittedLength: e.retransmittedLength, PacketLength: 1500})
	return nil
}

func newTestCipher(t testing.TB) *auth.TicketCipher {
	cipher, err := auth.NewTicketCipher([][]byte{make([]byte, 32)})
	if err != nil {
		t.Fatal(err)
	}
	return cipher
}

func startTestEdge(t *testing.T, source *feedtest.Source, capacity float64) *testEdge {
	return startEdgeWithID(t, source, capacity, primaryID)
}

func startEdgeWithID(t *testing.T, source *feedtest.Source, capacity float64, id wire.EdgeID) *testEdge {
	edge := &testEdge{t: t, startTime: time.Now(), cipher: newTestCipher(t), pacer: pacing.NewPacer(capacity), otherEdges: []wire.Candidate{spareEdge}}
	edge.Handler = NewHandler(Options{
		ID: id, Edge: edge, Timeline: relaytest.Start(t, source), GetRetention: func(string) time.Duration { return testReplayWindow },
		Ledger: admission.NewLedger(capacity, testMaxViewers), Meter: edge, Metrics: prometheus.NewRegistry(),
	})
	go edge.Run(t.Context())
	return edge
}

// newTestSource returns an origin with entryCount entries, of which the newest was just saved.
func newTestSource(entryCount int, container media.Container) *feedtest.Source {
	source := feedtest.NewSource()
	for index := range entryCount {
		if index > 0 {
			time.Sleep(feedtest.SegmentDuration)
		}
		appendEntry(source, container, 0)
	}
	return source
}

func formatInitSection(renditionIndex int, discontinuity uint32) string {
	return fmt.Sprintf("init %d %d", renditionIndex, discontinuity)
}

func appendEntry(source *feedtest.Source, container media.Container, discontinuity uint32, gapIndices ...int) *media.Entry {
	entry := media.Entry{
		Channel: testChannel, Duration: feedtest.SegmentDuration, TargetDuration: feedtest.SegmentDuration,
		Container: container, Discontinuity: discontinuity,
	}
	segments := make([][]byte, len(testBitrates))
	for index, bitrate := range testBitrates {
		rendition := media.Rendition{Bitrate: bitrate}
		if !slices.Contains(gapIndices, index) {
			initSection := formatInitSection(index, discontinuity)
			segments[index] = make([]byte, bitrate/4)
			copy(segments[index], fmt.Sprint(initSection, time.Now(), source.GetWindow().GetStatus().Position))
			if container == media.ContainerFMP4 {
				rendition.InitLength = len(initSection)
			}
		}
		entry.Renditions = append(entry.Renditions, rendition)
	}
	return source.Append(entry, segments...)
}

func (e *testEdge) issueTicket() string {
	ticket := &auth.Ticket{Session: wire.SessionID(rand.Uint64()), Channel: testChannel, IssuedAt: time.Now(), Candidates: []wire.EdgeID{primaryID, backupID}}
	ticket.ExpiresAt = time.Now().Add(time.Hour)
	return hlsformat.SealTicket(e.cipher, ticket, ticket.ExpiresAt)
}

// sendRequest sends what a browser would. fields holds pairs of a name and a value.
func (e *testEdge) sendRequest(ticket, target string, fields ...string) *httptest.ResponseRecorder {
	recorder := httptest.NewRecorder()
	request := httptest.NewRequest(http.MethodGet, hlsformat.PathPrefix+ticket+"/"+target, nil)
	request.Header.Set("Accept-Encoding", "gzip")
	request.Header.Set("Origin", "https://page.test")
	for index := 0; index < len(fields); index += 2 {
		request.Header.Set(fields[index], fields[index+1])
	}
	e.ServeHTTP(recorder, request)
	return recorder
}

func (e *testEdge) expectStatus(ticket, target string, expected int, fields ...string) *httptest.ResponseRecorder {
	e.t.Helper()
	response := e.sendRequest(ticket, target, fields...)
	if response.Code != expected {
		e.t.Errorf("GET %s: status %d, expected %d; body %.80q", target, response.Code, expected, response.Body)
	}
	if expected >= http.StatusTooManyRequests && response.Header().Get("Retry-After") == "" {
		e.t.Errorf("GET %s: the refusal has no Retry-After", target)
	}
	return response
}

func (e *testEdge) getText(ticket, target string, fields ...string) string {
	e.t.Helper()
	response := e.expectStatus(ticket, target, http.StatusOK, fields...)
	if response.Header().Get("Content-Encoding") != "gzip" {
		return response.Body.String()
	}
	reader, err := gzip.NewReader(response.Body)
	if err != nil {
		e.t.Fatal(err)
	}
	text, err := io.ReadAll(reader)
	if err != nil {
		e.t.Fatal(err)
	}
	return string(text)
}
