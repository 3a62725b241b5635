package hls

import (
	"bytes"
	"math"
	"net/http"
	"strconv"
	"time"

	"github.com/bolero-sports/spillway/internal/edge/admission"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/system/wait"
	"github.com/bolero-sports/spillway/internal/transport/httpsconn"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

const (
	// sendSegmentCount is how many target durations a response may take. A viewer
	// that needs longer is past the lag limit, and is disconnected.
	sendSegmentCount = 2 * media.MaxLiveLagSegments
	// The capacity is an average over capacityWindow. The unsent bytes of all viewers must fit what the grants leave of that.
	capacityWindow = 4 * time.Second
	// maxPullDelay is below the time after which a CDN tries another edge.
	maxPullDelay = time.Second
	// minChunkLength keeps a packet full on an edge with little capacity.
	minChunkLength = 1400
)

// responseWriter sends a body within the egress budget.
type responseWriter struct {
	http.ResponseWriter
	handler *Handler
	request *mediaRequest
	// hasPriority is set for what a player waits for with an empty buffer. Its first write does not queue behind other HLS viewers.
	hasPriority bool
	// keepsPriority extends that to the whole of a first segment in the lowest rendition, whose delay the player keeps as lag.
	keepsPriority bool
	// millisecondsPerByte is the cost in the session's mediaLimiter, if the request has not paid in advance.
	millisecondsPerByte float64
	// bodyDelay is the wait after the first byte of a whole body.
	bodyDelay time.Duration
	// bodyName is set for a body from the cache, which a checkpoint then need not copy.
	bodyName string
	// contentLength, unless nil, is the value of that field for the whole body.
	contentLength []string
}

var acceptedRanges = []string{"bytes"}

// prepareResponse returns the writer that r contains.
func (h *Handler) prepareResponse(r *mediaRequest, hasPriority bool) *responseWriter {
	r.response = responseWriter{ResponseWriter: r.writer, handler: h, request: r, hasPriority: hasPriority}
	return &r.response
}

// sendBody sends a successful response, or the requested ranges of it. After an error
// the body is shorter than its Content-Length, so the server closes the connection.
func (h *Handler) sendBody(writer *responseWriter, body []byte) {
	r := writer.request
	if denial := r.getDenial(); denial != 0 { // It has come while the request waited.
		for _, name := range []string{"Content-Encoding", "Cache-Control"} {
			writer.Header().Del(name)
		}
		r.isAborted = true
		h.writeError(r.writer, r.Request, denial)
		return
	}
	if r.session == nil && !h.reservePull(writer, len(body)) {
		clear(writer.Header())
		writer.Header().Set("Cache-Control", "no-store")
		h.writeError(r.writer, r.Request, errFull)
		return
	}
	deadline := time.Now().Add(sendSegmentCount * r.getNewestEntry().TargetDuration)
	_ = http.NewResponseController(r.writer).SetWriteDeadline(deadline) // a closed connection fails the write too
	h.followLoad(r.Request)
	httpsconn.DeclareBody(r.Request, writer.bodyName, body)
	if r.session != nil {
		httpsconn.SetSession(r.Request, r.appendSession)
	}
	// ServeContent copies a body and writes it in pieces of 32 KiB, so a whole body avoids it.
	if viewerhttp.HasRange(r.Request) {
		http.ServeContent(writer, r.Request, "", time.Time{}, bytes.NewReader(body))
		return
	}
	header := writer.Header()
	if writer.contentLength == nil {
		writer.contentLength = []string{strconv.Itoa(len(body))}
	}
	header["Accept-Ranges"], header["Content-Length"] = acceptedRanges, writer.contentLength
	if r.Method == http.MethodHead {
		return
	}
	if writer.bodyDelay > 0 {
		// A browser shows a script the header only with the first byte.
		if _, err := writer.Write(body[:1]); err != nil || wait.Sleep(r.Context(), writer.bodyDelay) != nil {
			r.isAborted = true
			return
		}
		body = body[1:]
	}
	_, _ = writer.Write(body) // Write has counted the error
}

// followLoad sets the HLS viewers' part of the link's capacity, and what the connection of request may hold unsent.
func (h *Handler) followLoad(request *http.Request) {
	if share := h.options.Ledger.GetHLSShare(); share.Capacity > 0 {
		h.pacer.SetCapacity(share.Capacity)
		h.options.Meter.SetUnsentLimit(request, int(share.SpareRate/8*capacityWindow.Seconds()))
	}
}

// reservePull waits until length bytes for the CDN fit beside the viewers' floors, and returns false if they do not in time.
func (h *Handler) reservePull(writer *responseWriter, length int) bool {
	if writer.request.file.Playlist == hlsformat.LivePlaylist {
		return true
	}
	kind := admission.TransferReplayPull
	if writer.hasPriority || writer.request.file.Playlist == hlsformat.RewindPlaylist {
		kind = admission.TransferLivePull
	}
	for deadline := time.Now().Add(maxPullDelay); time.Now().Before(deadline); time.Sleep(admission.ObservationInterval / 4) {
		if h.options.Ledger.ReserveTransfer(kind, 8*wireOverheadFactor*float64(length)) {
			return true
		}
	}
	return false
}

func (w *responseWriter) Write(data []byte) (writtenLength int, err error) {
	h := w.handler
	if w.keepsPriority { // The other HLS viewers wait behind all of data.
		h.pacer.Charge(h.options.Edge.GetTime(), int(float64(len(data))*wireOverheadFactor))
	}
	for writtenLength < len(data) {
		if writtenLength > 0 { // The chunk's length is chosen after the wait for the socket. An error recurs in writeChunk.
			_ = h.options.Meter.WaitUntilWritable(w.request.Request)
		}
		if h.options.Ledger.IsOvercommitted() {
			h.followLoad(w.request.Request)
		}
		chunk := data[writtenLength:min(writtenLength+w.getChunkLength(), len(data))]
		if err := w.writeChunk(chunk); err != nil {
			h.metrics.abortedResponses.Inc()
			w.request.isAborted = true
			return writtenLength, err
		}
		writtenLength += len(chunk)
	}
	return writtenLength, nil
}

// chargePacers returns when wireLength bytes for viewer fit the HLS viewers' part of the capacity, and the link of its prefix.
func (h *Handler) chargePacers(now time.Duration, viewer *admission.Session, wireLength int) time.Duration {
	sendTime := now
	if !viewer.BypassesCut() {
		sendTime = h.pacer.Charge(now, wireLength)
	}
	if pacer := viewer.GetLinkPacer(); pacer != nil {
		sendTime = max(sendTime, pacer.Charge(now, wireLength))
	}
	return sendTime
}

// getChunkLength follows the capacity, which can fall during a response. A chunk of the former length would then hold a pacer for other viewers' whole segments.
func (w *responseWriter) getChunkLength() int {
	length := min(w.handler.options.Meter.GetMaxWriteLength(), httpsconn.MaxLength)
	if session := w.request.session; session != nil {
		if pacer := session.getAdmission().GetLinkPacer(); pacer != nil {
			length = min(length, pacer.GetMaxBurstSize())
		}
	}
	return max(length, minChunkLength)
}

func (w *responseWriter) writeChunk(chunk []byte) error {
	h, r := w.handler, w.request
	if w.millisecondsPerByte > 0 {
		ctx, cancel := r.newWaitContext()
		defer cancel()
		if err := r.session.mediaLimiter.WaitN(ctx, int(math.Ceil(w.millisecondsPerByte*float64(len(chunk))))); err != nil {
			return err
		}
	}
	wireLength, now := int(float64(len(chunk))*wireOverheadFactor), h.options.Edge.GetTime()
	// Many viewers wait for one response to the CDN.
	if r.session != nil && !w.keepsPriority {
		if sendTime := h.chargePacers(now, r.session.getAdmission(), wireLength); !w.hasPriority {
			time.Sleep(sendTime - now)
		}
	}
	w.hasPriority = false
	if err := h.options.Meter.WaitToWrite(r.Request, wireLength, time.Time{}); err != nil {
		return err
	}
	// A denied player gets the rest of a body. It would take an abort for a failure of the edge, and join again.
	if r.session != nil && !r.session.hasSlot() && r.getDenial() == 0 {
		return errFull
	}
	if err := httpsconn.Write(w.ResponseWriter, r.Request, chunk); err != nil {
		return err
	}
	h.metrics.sentBytes.Add(float64(wireLength))
	h.options.Edge.RecordEgress(wireLength)
	return nil
}
