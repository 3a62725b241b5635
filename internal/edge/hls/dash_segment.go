package hls

import (
	"context"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/remux"
	"github.com/bolero-sports/spillway/internal/presentation/mpd"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

var webVTTInitSection = remux.EncodeWebVTTInitSection()

// serveDASHFile answers a request with a dashFile.
func (h *Handler) serveDASHFile(ctx context.Context, r *mediaRequest) error {
	switch {
	case r.dash.selection != nil:
		return h.serveMPD(ctx, r)
	case r.dash.isWebVTTInit:
		hlsformat.Location{ContentType: "video/mp4"}.SetHeaders(r.writer.Header())
		h.sendBody(&responseWriter{ResponseWriter: r.writer, handler: h, request: r, hasPriority: true}, webVTTInitSection)
		return nil
	}
	if err := h.resolveDASHSegment(ctx, r); err != nil {
		return err
	}
	return h.serveFile(ctx, r)
}

// resolveDASHSegment gives r the hlsformat.File with the bytes that its player gets for a segment.
func (h *Handler) resolveDASHSegment(ctx context.Context, r *mediaRequest) error {
	segment, err := h.findDASHSegment(ctx, r)
	if err != nil {
		return err
	}
	if r.session == nil && r.URL.Query().Has(hlsformat.SegmentVersionParameter) {
		return errNotFound // The name has the version, and each segment must have one URL on the CDN.
	}
	r.file.Number, r.file.Index, r.dash.duration = segment.Entry.Sequence, uint64(segment.FileIndex), segment.Duration
	requestedIndex := r.file.RenditionIndex
	switch {
	case r.needsGrant():
		canSubstitute := r.player == hlsformat.PlayerScript && !viewerhttp.HasRange(r.Request)
		r.file.RenditionIndex, r.dash.repeatsInit = r.session.chooseDASHRendition(segment.Entry, r.file.RenditionIndex, canSubstitute)
	case r.session != nil:
		r.recordTrackRequest()
	}
	// A substitute need not have had filler.
	r.file.IsFiller = segment.IsReplaced && r.file.RenditionIndex == requestedIndex
	return nil
}

// findDASHSegment waits for one entry if the segment of r can be the next, as for a player whose previous edge was ahead.
func (h *Handler) findDASHSegment(ctx context.Context, r *mediaRequest) (mpd.StoredSegment, error) {
	name, newest := r.dash.name, r.getNewestEntry()
	segment, isFound := name.FindSegment(r.recent, r.file.Track)
	if isFound {
		return segment, nil
	}
	position, hasPeriod := name.FindPosition(r.recent)
	isNext := name.OriginSequence == newest.Sequence+1 || hasPeriod && (position-newest.GetEnd()).Abs() < maxSequenceLead*newest.TargetDuration
	if !isNext {
		history, err := h.store.listLiveHistory(ctx, r.recent)
		if err != nil {
			return segment, err
		}
		if segment, isFound = name.FindSegment(history, r.file.Track); !isFound {
			// A player can start at an entry that has just expired, and the origin keeps its files for some seconds.
			if segment, isFound = name.FindSegment(h.store.listExpired(newest.Channel), r.file.Track); !isFound {
				return segment, h.store.getAbsenceError()
			}
		}
		return segment, nil
	}
	if r.session == nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, feedDelayMargin)
		defer cancel()
	}
	// libavformat requests a segment that no MPD has listed. If it got that, it would request it again after its next reload.
	if h.waitForNextEntry(ctx, r) == nil && r.player != hlsformat.PlayerLibavformat {
		if segment, isFound = name.FindSegment(r.recent, r.file.Track); isFound {
			return segment, nil
		}
	}
	return segment, h.store.getAbsenceError()
}

// listExpired returns the entries that the history of channel has dropped last.
func (s *store) listExpired(channel string) []*media.Entry {
	h := s.getHistory(channel)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.expired
}

// mayHaveUsedOtherEdge is false for a viewer that has just joined this edge.
func (s *session) mayHaveUsedOtherEdge() bool {
	return s.ticket.Candidates[0] != s.options.ID || time.Since(s.ticket.IssuedAt) > maxJoinTicketAge
}

// chooseDASHRendition renews the grant, and returns the rendition that the viewer gets for renditionIndex in entry. An MPD cannot list
// a substitute, so that comes with its initialization section. So does every later segment, also on the next edge, since the player keeps the last one.
func (s *session) chooseDASHRendition(entry *media.Entry, renditionIndex int, canSubstitute bool) (chosenIndex int, repeatsInit bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isMove := s.requestedSequence == 0 && s.mayHaveUsedOtherEdge()
	s.playlistIndex, s.segmentIndex, s.canSubstitute = renditionIndex, renditionIndex, canSubstitute
	shareIndex, isLimited := s.renewGrant(entry, renditionIndex)
	if chosenIndex = renditionIndex; isLimited && canSubstitute {
		chosenIndex = hlsformat.ChooseSubstitute(entry, renditionIndex, shareIndex)
	}
	s.mayHaveSubstitute = s.mayHaveSubstitute || isMove || chosenIndex != renditionIndex
	return chosenIndex, s.mayHaveSubstitute && canSubstitute
}

// adaptDASHResponse corrects the headers, and the location in segment, of a DASH request. It returns nil unless the body differs from the saved bytes, as WebVTT does.
func (r *mediaRequest) adaptDASHResponse(entry *media.Entry, location *hlsformat.Location, segment []byte) (converted []byte) {
	if r.session == nil && r.dash.duration > 0 && location.IsReplaceable {
		// Late media has the same URL, and either is right for it. With no-store, the CDN would pull filler for each viewer, one at a time.
		r.writer.Header().Set("Cache-Control", "max-age=1")
	}
	switch trackIndex := location.SegmentIndex - len(entry.Renditions); {
	case r.dash.repeatsInit:
		location.Start = 0
		r.writer.Header().Set("Cache-Control", "no-store")
	case r.dash.duration > 0 && trackIndex >= 0 && entry.Tracks[trackIndex].Container == media.ContainerWebVTT:
		r.writer.Header().Set("Content-Type", "video/mp4")
		return remux.EncodeWebVTTFragment(segment[location.Start:location.End], r.dash.name.GetTimestamp(), r.dash.name.GetTimestamp()+r.dash.duration)
	}
	return nil
}
