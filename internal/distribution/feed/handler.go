package feed

import (
	"io"
	"math"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/transport/httpsconn"
)

const (
	// ProgressInterval is the period of "102 Processing" responses while a
	// segment is on its way. They tell a slow upstream path from a hung node.
	ProgressInterval = 100 * time.Millisecond
	// healthyAge is the oldest confirmation that passes a health check. It is below StaleAge, so that
	// a client that has just become stale does not move to a node that lost the origin at the same time.
	healthyAge = 2 * HeartbeatInterval
	// writeTimeout frees the resources of a client that has stopped reading.
	writeTimeout = 20 * time.Second
	// All edges ask for a segment at once, so a wait of transferSpread is no sign of overload. Refusals then begin as the next segment is saved.
	transferSpread = 1400 * time.Millisecond
	// maxReplayResponses bounds the replay segments that a node sends at one time.
	maxReplayResponses = 64
)

// copyBuffers lets a segment that is read from a file fill whole batches.
var copyBuffers = sync.Pool{New: func() any { return new([httpsconn.MaxLength]byte) }}

type handler struct {
	source        Source
	replayLimiter *ReplayLimiter
	segmentCount  *prometheus.CounterVec
	segmentBytes  *prometheus.CounterVec
	feedCount     prometheus.Gauge
}

// NewHandler serves source under PathPrefix. A timeline stream lasts until its request's context is done.
func NewHandler(source Source, registerer prometheus.Registerer) http.Handler {
	factory := promauto.With(registerer)
	h := &handler{
		source:        source,
		replayLimiter: NewReplayLimiter(maxReplayResponses),
		segmentCount: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "spillway_feed_segments_served_total", Help: "Complete segments sent to downstream nodes.",
		}, []string{"priority"}),
		segmentBytes: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "spillway_feed_segment_bytes_served_total", Help: "Segment bytes sent to downstream nodes.",
		}, []string{"priority"}),
		feedCount: factory.NewGauge(prometheus.GaugeOpts{
			Name: "spillway_feed_timeline_streams", Help: "Open timeline streams to downstream nodes.",
		}),
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+healthPath, h.serveHealth)
	mux.HandleFunc("GET "+timelinePath, h.serveTimeline)
	mux.HandleFunc("GET "+entriesPath, h.serveEntries)
	mux.HandleFunc("GET "+findPath, h.serveFind)
	mux.HandleFunc("GET "+SegmentsPath+"{digest}", h.serveSegment)
	mux.HandleFunc("GET "+upcomingPath, h.serveUpcoming)
	return mux
}

func (h *handler) serveHealth(writer http.ResponseWriter, _ *http.Request) {
	if time.Since(h.source.GetWindow().GetStatus().ConfirmedTime) > healthyAge {
		writeError(writer, ErrUnavailable)
	}
}

// serveTimeline sends what the client lacks, then every change, and a heartbeat
// when idle. It keeps a position, not a queue, so a slow client costs no memory.
func (h *handler) serveTimeline(writer http.ResponseWriter, request *http.Request) {
	query := queryParser{values: request.URL.Query()}
	known := Status{
		TimelineID: query.parseInteger("timeline_id", math.MaxUint64),
		Position:   query.parseInteger("position", math.MaxUint64),
	}
	if query.err != nil {
		http.Error(writer, query.err.Error(), http.StatusBadRequest)
		return
	}
	h.feedCount.Inc()
	defer h.feedCount.Dec()
	window, startTime := h.source.GetWindow(), time.Now()
	heartbeat := time.NewTimer(HeartbeatInterval)
	defer heartbeat.Stop()
	for isFirst := true; ; isFirst = false {
		changed := window.WatchChanges()
		update := window.GetUpdate(known)
		if !isFirst && update.TimelineID != known.TimelineID {
			return
		}
		now := time.Now()
		if writeFrame(writer, request, appendUpdateFrame(nil, update, now, now.Sub(startTime))) != nil {
			return
		}
		known = update.Status
		heartbeat.Reset(HeartbeatInterval)
		if !h.waitForUpdate(request, changed, heartbeat.C, known.ConfirmedTime) {
			return
		}
	}
}

func (h *handler) serveEntries(writer http.ResponseWriter, request *http.Request) {
	query := queryParser{values: request.URL.Query()}
	channel, from, count := query.parseChannel(), query.parseInteger("from", MaxSequence), query.parseInteger("count", MaxListCount)
	answerLookup(writer, request, query.err, func() ([]*media.Entry, error) {
		if source, ok := h.source.(QuorumSource); ok && query.values.Get("unconfirmed") == "true" {
			return source.ListUnconfirmedEntries(request.Context(), channel, from, int(count))
		}
		return h.source.ListEntries(request.Context(), channel, from, int(count))
	})
}

func (h *handler) serveFind(writer http.ResponseWriter, request *http.Request) {
	query := queryParser{values: request.URL.Query()}
	channel, offset := query.parseChannel(), query.parseInteger("offset_ns", math.MaxInt64)
	answerLookup(writer, request, query.err, func() ([]*media.Entry, error) {
		entry, err := h.source.FindEntry(request.Context(), channel, time.Duration(offset))
		return []*media.Entry{entry}, err
	})
}

func answerLookup(writer http.ResponseWriter, request *http.Request, queryErr error, lookUp func() ([]*media.Entry, error)) {
	if queryErr != nil {
		http.Error(writer, queryErr.Error(), http.StatusBadRequest)
		return
	}
	entries, err := lookUp()
	if err != nil {
		writeError(writer, err)
		return
	}
	// A client that fails to receive the answer asks again.
	_ = writeFrame(writer, request, encodeEntriesFrame(entries))
}

func (h *handler) serveSegment(writer http.ResponseWriter, request *http.Request) {
	segmentRequest, err := parseSegmentRequest(request)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	if segmentRequest.Priority == Replay {
		if err := h.replayLimiter.AcquireSlot(request.Context(), segmentRequest.Length); err != nil {
			writeError(writer, err)
			return
		}
		defer h.replayLimiter.ReleaseSlot(segmentRequest.Length)
	}
	if gate, isGated := h.source.(GatedSource); isGated && !gate.Admit(time.Now().Add(transferSpread)) {
		writeError(writer, ErrOverloaded)
		return
	}
	h.sendSegment(writer, request, segmentRequest)
}

func (h *handler) sendSegment(writer http.ResponseWriter, request *http.Request, segmentRequest SegmentRequest) {
	stopProgress := h.startProgress(writer, segmentRequest)
	segment, err := h.source.OpenSegment(request.Context(), segmentRequest)
	stopProgress()
	if err != nil {
		writeError(writer, err)
		return
	}
	defer segment.Close()
	content, err := selectRange(segment, segmentRequest)
	if err != nil {
		writeError(writer, err)
		return
	}
	writer.Header().Set("Content-Type", "application/octet-stream")
	if _, isPartial := segment.(PartialSegment); !isPartial {
		writer.Header().Set("Content-Length", strconv.Itoa(segmentRequest.End-segmentRequest.Start))
	}
	extendWriteDeadline(writer)
	buffer := copyBuffers.Get().(*[httpsconn.MaxLength]byte)
	defer copyBuffers.Put(buffer)
	byteCount, err := io.CopyBuffer(batchWriter{writer, request}, content, buffer[:])
	priority := segmentRequest.Priority.String()
	h.segmentBytes.WithLabelValues(priority).Add(float64(byteCount))
	// A segment in ranges counts once, with its last range.
	if err == nil && segmentRequest.Start+int(byteCount) == segmentRequest.Length {
		h.segmentCount.WithLabelValues(priority).Inc()
	}
}

// startProgress sends "102 Processing" every ProgressInterval until stop is called, while a FetchingSource expects the segment.
func (h *handler) startProgress(writer http.ResponseWriter, request SegmentRequest) (stop func()) {
	source, isFetching := h.source.(FetchingSource)
	if !isFetching {
		return func() {}
	}
	var mutex sync.Mutex
	var timer *time.Timer
	mutex.Lock()
	defer mutex.Unlock()
	timer = time.AfterFunc(ProgressInterval, func() {
		mutex.Lock()
		defer mutex.Unlock()
		if timer == nil {
			return
		}
		if source.ExpectsSegment(request) {
			extendWriteDeadline(writer)
			writer.WriteHeader(http.StatusProcessing)
		}
		timer.Reset(ProgressInterval)
	})
	return func() {
		mutex.Lock()
		defer mutex.Unlock()
		timer.Stop()
		timer = nil
	}
}

// batchWriter sends a body with one system call per httpsconn.MaxLength bytes (journal/shield-fetch.md).
type batchWriter struct {
	writer  http.ResponseWriter
	request *http.Request
}

func (w batchWriter) Write(data []byte) (writtenLength int, err error) {
	for chunk := range slices.Chunk(data, httpsconn.MaxLength) {
		if err := httpsconn.Write(w.writer, w.request, chunk); err != nil {
			return writtenLength, err
		}
		writtenLength += len(chunk)
	}
	return writtenLength, nil
}

// writeFrame applies writeTimeout to each part of frame, so that a snapshot can take longer on a narrow link.
func writeFrame(writer http.ResponseWriter, request *http.Request, frame []byte) error {
	if len(frame) >= minCompressedLength && request.URL.Query().Get(compressionParameter) == "true" {
		frame = compressFrame(frame)
	}
	for part := range slices.Chunk(frame, minCompressedLength) {
		extendWriteDeadline(writer)
		if _, err := writer.Write(part); err != nil {
			return err
		}
	}
	return http.NewResponseController(writer).Flush()
}

func extendWriteDeadline(writer http.ResponseWriter) {
	// This fails only on a closed connection, which the next write reports.
	_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(writeTimeout))
}
