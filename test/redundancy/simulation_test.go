package redundancy

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/origin/timeline"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
	"github.com/bolero-sports/spillway/internal/publisher"
	"github.com/bolero-sports/spillway/internal/publisher/continuity"
	"github.com/bolero-sports/spillway/internal/publisher/ingest"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// simulatedOrigin applies uploads to the production timeline, in simulated time.
type simulatedOrigin struct {
	mutex     sync.Mutex
	state     *timeline.State
	startTime time.Time
	// restoreClock is when the state is replaced by its snapshot.
	restoreClock time.Duration
	files        map[media.Digest]savedFile
	// trace gets a line for each uploaded candidate.
	trace io.Writer
}

// savedFile is a segment with the time of its first upload.
type savedFile struct {
	data     []byte
	saveTime time.Duration
}

func (o *simulatedOrigin) advanceClock() {
	for o.state.Clock+timeline.ClockStep <= time.Since(o.startTime) {
		o.state.Apply(new(timeline.NewClockStep(1, time.Hour, o.startTime.Add(o.state.Clock+timeline.ClockStep))))
		if o.state.Clock == o.restoreClock {
			o.state = testutil.RequireValue(timeline.Decode(testutil.RequireValue(o.state.Encode())))
		}
	}
}

func (o *simulatedOrigin) findLabel(renditions []media.Rendition) (label []byte) {
	for _, rendition := range renditions {
		label = append(label, labelPattern.Find(o.files[rendition.Digest].data)...)
	}
	return label
}

func (o *simulatedOrigin) saveUpload(body io.Reader) upload.Result {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.advanceClock()
	// An upload follows a step of the clock that has the same time.
	now := time.Since(o.startTime) + time.Nanosecond
	entries := testutil.RequireValue(upload.ReadManifest(body))
	for _, segment := range upload.ListSegments(entries) {
		data := testutil.RequireValue(io.ReadAll(io.LimitReader(body, int64(segment.Length))))
		if _, isSaved := o.files[segment.Digest]; !isSaved {
			o.files[segment.Digest] = savedFile{data, now}
		}
	}
	for _, entry := range entries {
		candidate := entry.Candidate
		fmt.Fprintf(o.trace, "%.2f: session %04x, kind %d, late %t, %s ends in %v, lag %v\n", now.Seconds(), uint16(candidate.Session), candidate.Kind, entry.IsLate,
			o.findLabel(entry.Renditions), interval{now - candidate.MaxEndAge, now - candidate.MinEndAge}, candidate.Lag)
	}
	command := timeline.NewCommand(1, entries, time.Hour)
	command.SavedAt = o.startTime.Add(now)
	return o.state.Apply(&command).Result
}

// simulatedUplink connects a publisher to the origin, except during its outages. It loses every tenth acknowledgement.
type simulatedUplink struct {
	origin      *simulatedOrigin
	outages     []interval
	uploadCount atomic.Int64
}

func (u *simulatedUplink) RoundTrip(request *http.Request) (*http.Response, error) {
	now, recorder := time.Since(u.origin.startTime), httptest.NewRecorder()
	if slices.ContainsFunc(u.outages, func(outage interval) bool { return now >= outage.start && now < outage.end }) {
		return nil, io.ErrClosedPipe
	}
	if request.URL.Path == upload.CandidatesPath {
		if err := json.NewEncoder(recorder).Encode(u.origin.saveUpload(request.Body)); err != nil || u.uploadCount.Add(1)%10 == 0 {
			return nil, errors.Join(err, io.ErrUnexpectedEOF)
		}
	}
	return recorder.Result(), nil
}

// pipeListener accepts connections in memory.
type pipeListener struct {
	connections chan net.Conn
	ctx         context.Context
	cancel      context.CancelFunc
}

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) Close() error {
	l.cancel()
	return nil
}

func (l *pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

// simulatedPublisher is `spillway publish --listen`.
type simulatedPublisher struct {
	t              *testing.T
	uplink         *simulatedUplink
	spoolDirectory string
	isLocked       bool
	listener       atomic.Pointer[pipeListener]
	stop           func()
}

func (p *simulatedPublisher) start() {
	logger := slog.New(slog.DiscardHandler)
	spool := testutil.RequireValue(publisher.Open(publisher.Options{
		SpoolDirectory: p.spoolDirectory, OriginAddresses: []string{"origin"}, HTTPClient: &http.Client{Transport: p.uplink}, Logger: logger,
	}))
	sink := continuity.Open(spool, filepath.Join(p.spoolDirectory, "continuity"), logger)
	options := ingest.Options{
		Sink: sink, Token: ingestToken, StateDirectory: filepath.Join(p.spoolDirectory, "ingest"), SegmentDuration: segmentDuration,
		RenditionDeadline: ingest.DefaultRenditionDeadline, EndDelay: ingest.DefaultEndDelay, HasSharedTimestamps: p.isLocked, Logger: logger,
	}
	listener := &pipeListener{connections: make(chan net.Conn)}
	listener.ctx, listener.cancel = context.WithCancel(context.Background())
	p.listener.Store(listener)
	ctx, cancel := context.WithCancel(p.t.Context())
	result := make(chan error)
	go func() {
		result <- spool.RunSource(ctx, func(ctx context.Context) error {
			defer sink.Close()
			return ingest.Serve(ctx, listener, options)
		})
	}()
	p.stop = func() {
		cancel()
		testutil.RequireSuccess(p.t, errors.Join(<-result, spool.Close()))
	}
}

func (p *simulatedPublisher) dialIngest(context.Context, string, string) (net.Conn, error) {
	client, server := net.Pipe()
	select {
	case p.listener.Load().connections <- server:
		return client, nil
	case <-p.listener.Load().ctx.Done():
		return nil, net.ErrClosed
	}
}
