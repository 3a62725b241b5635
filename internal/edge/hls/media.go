package hls

import (
	"context"
	"errors"
	"strconv"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

const (
	// HLS allows a blocking reload maxSequenceLead entries ahead, for up to waitSegmentCount target durations.
	maxSequenceLead  = 2
	waitSegmentCount = 3
	// Blocking reloads end over a part of the segment interval that is spreadPerUtilization times the edge's utilization.
	spreadPerUtilization = 1.5
)

func (h *Handler) servePlaylist(r *mediaRequest, kind hlsformat.PlaylistKind) error {
	query := r.URL.Query()
	route, err := hlsformat.ParseRoute("", query)
	if err != nil {
		return errBadQuery
	}
	listedIndex := r.renditionIndex
	if query.Has(interruptParameter) {
		if listedIndex, err = r.session.interruptPlayer(listedIndex); err != nil {
			return err
		}
	}
	ctx, cancel := r.newWaitContext()
	defer cancel()
	if r.session.metadataLimiter.Wait(ctx) != nil {
		return errTooFast
	}
	if query.Has("_HLS_msn") || query.Has("_HLS_part") {
		if err := h.blockReload(ctx, r, query.Get("_HLS_msn")); err != nil {
			return err
		}
	}
	if r.recent, err = h.store.listRecent(r.session.ticket.Channel); err != nil {
		return err
	}
	playlist := hlsformat.MediaPlaylist{
		Entries: hlsformat.ClipLiveWindow(r.recent), RenditionIndex: r.renditionIndex, Kind: kind,
		// The player of a ticket of version 1 began with playlists that had no dates. Shaka Player freezes if a later one has them.
		OmitsDates: r.session.ticket.ExpiresAt.IsZero(),
	}
	limits, grantedIndex, isLimited := r.session.grantPlaylist(playlist.Entries, listedIndex, kind)
	playlist.Limits = limits
	text, err := h.store.getPlaylist(ctx, playlist)
	if err != nil {
		return err
	}
	header := r.writer.Header()
	if isLimited {
		header.Set(HeaderMaxRendition, strconv.Itoa(grantedIndex))
	}
	if int(limits[len(limits)-1]) < r.renditionIndex {
		h.metrics.loweredPlaylists.Inc()
	}
	header.Set(HeaderAge, strconv.FormatInt(time.Since(h.options.Timeline.GetSavedTime(r.getNewestEntry())).Milliseconds(), 10))
	h.sendPlaylist(r, &route, kind, text)
	return nil
}

// sendPlaylist sends text after the lines that depend on the request.
func (h *Handler) sendPlaylist(r *mediaRequest, route *hlsformat.Route, kind hlsformat.PlaylistKind, text viewerhttp.Text) {
	header, prefix := r.writer.Header(), hlsformat.PlaylistHeader
	if route.ReplayOffset > 0 {
		prefix += hlsformat.FormatStartTag(route.ReplayOffset)
	} else if route.IsBlocking {
		prefix += hlsformat.BlockingReloadTag
	}
	hlsformat.SetPlaylistHeaders(header)
	h.sendBody(&responseWriter{ResponseWriter: r.writer, handler: h, request: r, hasPriority: kind == hlsformat.LivePlaylist}, text.Encode(header, r.Request, prefix))
}

// blockReload waits for the entry that a player has asked for, and then for the viewer's turn. If all viewers fetched
// at the same instant, each would measure only its share of a busy edge, and step down. The turn is
// no later than the viewer's join was in the segment interval, when a player that polls would reload.
// It counts from when the entry was due, so that it does not add to the delay of a late one.
func (h *Handler) blockReload(ctx context.Context, r *mediaRequest, sequenceText string) error {
	sequence, err := strconv.ParseUint(sequenceText, 10, 64)
	if err != nil || sequence > r.getNewestEntry().Sequence+maxSequenceLead {
		return errBadSequence
	}
	if sequence < r.getNewestEntry().Sequence {
		return nil
	}
	entry, err := h.getEntry(ctx, r, sequence)
	if err != nil {
		return err
	}
	dueTime, load := h.options.Timeline.GetDueTime(entry), h.options.Ledger.GetLoad()
	phase := (r.session.ticket.IssuedAt.Sub(dueTime)%entry.TargetDuration + entry.TargetDuration) % entry.TargetDuration
	time.Sleep(time.Until(dueTime.Add(time.Duration(float64(phase) * min(spreadPerUtilization*load.Granted/load.Capacity, 1)))))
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
	renditionIndex := hlsformat.ClampRenditionIndex(entry, r.renditionIndex)
	rendition := &entry.Renditions[renditionIndex]
	if rendition.IsGap() {
		return errNotFound
	}
	grantedIndex, isFirst := r.session.grantSegment(entry, renditionIndex, r.getNewestEntry().Sequence)
	if grantedIndex < renditionIndex {
		r.writer.Header().Set(HeaderMaxRendition, strconv.Itoa(grantedIndex))
		return errRendition
	}
	mediaDuration := min(entry.Duration, 2*entry.TargetDuration)
	writer := &responseWriter{ResponseWriter: r.writer, handler: h, request: r, hasPriority: isFirst}
	if viewerhttp.HasRange(r.Request) {
		writer.millisecondsPerByte = float64(mediaDuration.Milliseconds()) / float64(rendition.Length)
	} else if r.session.mediaLimiter.WaitN(ctx, int(mediaDuration.Milliseconds())) != nil {
		return errTooFast
	}
	segment, err := h.getSegment(ctx, r, entry)
	if err != nil {
		return err
	}
	hlsformat.SetSegmentHeaders(r.writer.Header(), entry.Container)
	h.sendBody(writer, segment[rendition.InitLength:])
	r.recordDelivery(entry, rendition.Bitrate)
	return nil
}

func (h *Handler) serveInitSection(r *mediaRequest, discontinuity uint64) error {
	ctx, cancel := r.newWaitContext()
	defer cancel()
	if r.session.metadataLimiter.Wait(ctx) != nil {
		return errTooFast
	}
	entry, err := h.store.findInitEntry(ctx, r.session.ticket.Channel, r.renditionIndex, discontinuity)
	if err != nil {
		return err
	}
	segment, err := h.getSegment(ctx, r, entry)
	if err != nil {
		return err
	}
	hlsformat.SetSegmentHeaders(r.writer.Header(), entry.Container)
	initLength := entry.Renditions[hlsformat.ClampRenditionIndex(entry, r.renditionIndex)].InitLength
	h.sendBody(&responseWriter{ResponseWriter: r.writer, handler: h, request: r, hasPriority: true}, segment[:initLength])
	return nil
}

func (r *mediaRequest) newWaitContext() (context.Context, context.CancelFunc) {
	return context.WithTimeout(r.Context(), waitSegmentCount*r.getNewestEntry().TargetDuration)
}

// getEntry waits for an entry that is not saved yet.
func (h *Handler) getEntry(ctx context.Context, r *mediaRequest, sequence uint64) (*media.Entry, error) {
	entry, err := h.options.Timeline.GetEntry(ctx, r.session.ticket.Channel, sequence)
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
	return h.options.Timeline.GetSegment(ctx, entry, hlsformat.ClampRenditionIndex(entry, r.renditionIndex), priority)
}
