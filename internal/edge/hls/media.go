package hls

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/transport/tlsbatch"
)

const (
	playlistCacheControl = "max-age=1"
	segmentCacheControl  = "max-age=7200, immutable"

	// HLS allows a blocking reload maxSequenceLead entries ahead, for up to waitSegmentCount target durations.
	maxSequenceLead  = 2
	waitSegmentCount = 3
	// sendSegmentCount is how many target durations a response may take. A viewer
	// that needs longer is past the lag limit, and is disconnected.
	sendSegmentCount = 2 * media.MaxLiveLagSegments
	// minChunkLength keeps a packet full on an edge with little capacity.
	minChunkLength = 1400
)

func (h *Handler) servePlaylist(r *mediaRequest, kind hlsformat.PlaylistKind) error {
	ctx, cancel := r.newWaitContext()
	defer cancel()
	if r.session.metadataLimiter.Wait(ctx) != nil {
		return errTooFast
	}
	if query := r.URL.Query(); query.Has("_HLS_msn") || query.Has("_HLS_part") {
		sequence, err := strconv.ParseUint(query.Get("_HLS_msn"), 10, 64)
		if err != nil || sequence > r.getNewestEntry().Sequence+maxSequenceLead {
			return errBadSequence
		}
		if _, err := h.getEntry(ctx, r, max(sequence, r.getNewestEntry().Sequence)); err != nil {
			return err
		}
	}
	playlist, err := h.store.getPlaylist(ctx, r.session.channel, r.renditionIndex, kind)
	if err != nil {
		return err
	}
	h.renewGrant(r, playlist.newest)
	header, body := r.writer.Header(), playlist.text
	header.Set(HeaderAge, strconv.FormatInt(time.Since(h.options.Timeline.GetSavedTime(playlist.newest)).Milliseconds(), 10))
	if playlist.compressed != nil {
		header.Set("Vary", "Accept-Encoding")
		if strings.Contains(r.Header.Get("Accept-Encoding"), "gzip") {
			header.Set("Content-Encoding", "gzip")
			body = playlist.compressed
		}
	}
	h.sendBody(r, hlsformat.PlaylistContentType, playlistCacheControl, body)
	return nil
}

func (h *Handler) serveSegment(r *mediaRequest, sequence uint64) error {
	if sequence == 0 || sequence > r.getNewestEntry().Sequence+maxSequenceLead {
		return errNotFound
	}
	ctx, cancel := r.newWaitContext()
	defer cancel()
	entry, err := h.getEntry(ctx, r, sequence)
	if err != nil {
		return err
	}
	renditionIndex := clampRenditionIndex(entry, r.renditionIndex)
	rendition := &entry.Renditions[renditionIndex]
	if rendition.IsGap() {
		return errNotFound
	}
	h.sessions.recordDemand(r.session, renditionIndex)
	if grantedIndex := h.renewGrant(r, entry); grantedIndex < renditionIndex {
		return h.lowerRendition(r, entry, grantedIndex)
	}
	if r.session.mediaLimiter.WaitN(ctx, int(min(entry.Duration, 2*entry.TargetDuration).Milliseconds())) != nil {
		return errTooFast
	}
	segment, err := h.getSegment(ctx, r, entry)
	if err != nil {
		return err
	}
	_, contentType := hlsformat.GetSegmentFormat(entry.Container)
	h.sendBody(r, contentType, segmentCacheControl, segment[rendition.InitLength:])
	return nil
}

// lowerRendition redirects to the same segment in a lower rendition, so that each URL keeps its bytes.
// An fMP4 segment cannot be decoded with another rendition's initialization section, so it is refused.
func (h *Handler) lowerRendition(r *mediaRequest, entry *media.Entry, grantedIndex int) error {
	for index := grantedIndex; index >= 0 && entry.Container != media.ContainerFMP4; index-- {
		if !entry.Renditions[index].IsGap() {
			h.metrics.redirects.Inc()
			r.writer.Header().Set("Location", fmt.Sprintf("../%d/%s", index, hlsformat.FormatSegmentName(entry)))
			r.writer.WriteHeader(http.StatusFound)
			return nil
		}
	}
	return errRendition
}

func (h *Handler) serveInitSection(r *mediaRequest, discontinuity uint64) error {
	ctx, cancel := r.newWaitContext()
	defer cancel()
	if r.session.metadataLimiter.Wait(ctx) != nil {
		return errTooFast
	}
	entry, err := h.store.findInitEntry(ctx, r.session.channel, r.renditionIndex, discontinuity)
	if err != nil {
		return err
	}
	segment, err := h.getSegment(ctx, r, entry)
	if err != nil {
		return err
	}
	_, contentType := hlsformat.GetSegmentFormat(entry.Container)
	h.sendBody(r, contentType, segmentCacheControl, segment[:entry.Renditions[clampRenditionIndex(entry, r.renditionIndex)].InitLength])
	return nil
}

func (r *mediaRequest) newWaitContext() (context.Context, context.CancelFunc) {
	return context.WithTimeout(r.Context(), waitSegmentCount*r.getNewestEntry().TargetDuration)
}

// getEntry waits for an entry that is not saved yet.
func (h *Handler) getEntry(ctx context.Context, r *mediaRequest, sequence uint64) (*media.Entry, error) {
	entry, err := h.options.Timeline.GetEntry(ctx, r.session.channel, sequence)
	if errors.Is(err, context.DeadlineExceeded) && sequence > r.getNewestEntry().Sequence {
		return nil, errStreamLate
	}
	return entry, err
}

func (h *Handler) getSegment(ctx context.Context, r *mediaRequest, entry *media.Entry) ([]byte, error) {
	priority := feed.Live
	if entry.Sequence < r.recent[0].Sequence {
		priority = feed.Replay
	}
	return h.options.Timeline.GetSegment(ctx, entry, clampRenditionIndex(entry, r.renditionIndex), priority)
}

// renewGrant returns the session's highest rendition index, and tells the player if it is a limit.
func (h *Handler) renewGrant(r *mediaRequest, entry *media.Entry) int {
	grantedIndex, isLimited := h.sessions.renewGrant(r.session, entry)
	if isLimited {
		r.writer.Header().Set(HeaderMaxRendition, strconv.Itoa(grantedIndex))
	}
	return grantedIndex
}

// sendBody sends a successful response within the egress budget. After an error
// the body is shorter than its Content-Length, so the server closes the connection.
func (h *Handler) sendBody(r *mediaRequest, contentType, cacheControl string, body []byte) {
	header := r.writer.Header()
	header.Set("Content-Type", contentType)
	header.Set("Cache-Control", cacheControl)
	header.Set("Content-Length", strconv.Itoa(len(body)))
	if r.Method == http.MethodHead {
		return
	}
	deadline := time.Now().Add(sendSegmentCount * r.getNewestEntry().TargetDuration)
	_ = http.NewResponseController(r.writer).SetWriteDeadline(deadline) // a closed connection fails the write too
	for chunk := range slices.Chunk(body, min(max(h.options.Meter.GetMaxWriteLength(), minChunkLength), tlsbatch.MaxLength)) {
		wireLength := int(float64(len(chunk)) * wireOverheadFactor)
		now := h.options.Edge.GetTime()
		// The Meter charges retransmissions to the whole edge, so without this they would come out of the UDP viewers' part.
		time.Sleep(h.sessions.pacer.Charge(now, wireLength+h.options.Meter.TakeRetransmittedLength(r.Request)) - now)
		if h.options.Meter.WaitToWrite(r.Request, wireLength, time.Time{}) != nil || tlsbatch.Write(r.writer, r.Request, chunk) != nil {
			h.metrics.abortedResponses.Inc()
			return
		}
		h.metrics.sentBytes.Add(float64(wireLength))
		h.options.Edge.RecordEgress(wireLength)
	}
}
