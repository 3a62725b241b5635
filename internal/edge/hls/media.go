package hls

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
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
	// maxReloadHold bounds waitForNewEntry.
	maxReloadHold = 5 * time.Minute
	// Blocking reloads end over a part of the segment interval that is spreadPerUtilization times the edge's utilization.
	spreadPerUtilization = 1.5
)

func (h *Handler) servePlaylist(ctx context.Context, r *mediaRequest) error {
	query := r.URL.Query()
	route, err := hlsformat.ParseRoute("", query)
	if err != nil {
		return errBadQuery
	}
	r.file.ReadLanguage(query)
	maxIndex := r.file.RenditionIndex
	if query.Has(interruptParameter) {
		if maxIndex, err = r.session.interruptPlayer(maxIndex); err != nil {
			return err
		}
	}
	if query.Has("_HLS_msn") || query.Has("_HLS_part") {
		if err := h.blockReload(ctx, r, query.Get("_HLS_msn")); err != nil {
			return err
		}
	}
	player := hlsformat.ClassifyPlayer(r.Header)
	r.defersGaps = player.NeedsDeferredGaps(query)
	if player.NeedsNewEntry {
		h.waitForPlayhead(ctx, r, route)
		h.waitForNewEntry(r)
	}
	writer := &responseWriter{ResponseWriter: r.writer, handler: h, request: r, hasPriority: r.file.Playlist == hlsformat.LivePlaylist}
	if viewerhttp.IsFromScript(r.Request) && !player.NeedsNewEntry && !player.IsApple && !route.IsBlocking && !query.Has("_HLS_msn") && h.isLateReload(r) {
		if h.serveLateReload(writer, route, maxIndex, player) != nil {
			panic(http.ErrAbortHandler) // Status 200 has been sent.
		}
		return nil
	}
	prefix, text, err := h.renderPlaylist(ctx, r, route, maxIndex, player)
	if err != nil {
		return err
	}
	hlsformat.SetPlaylistHeaders(writer.Header())
	h.sendBody(writer, text.Encode(writer.Header(), r.Request, hlsformat.PlaylistHeader+prefix))
	return nil
}

// renderPlaylist returns the playlist after its first line, as the viewer's own tags and the shared text. It sets the headers that describe it.
func (h *Handler) renderPlaylist(ctx context.Context, r *mediaRequest, route hlsformat.Route, maxIndex int, player hlsformat.Player) (prefix string, text viewerhttp.Text, err error) {
	if r.recent, err = h.store.listRecent(r.getNewestEntry().Channel); err != nil {
		return "", text, err
	}
	header, newest := r.writer.Header(), r.getNewestEntry()
	playlist := hlsformat.MediaPlaylist{
		Entries: h.listLiveEntries(ctx, r), Stream: r.file.Stream, Kind: r.file.Playlist,
		DefersGaps: player.EndsAtLastGap, DefersFirstGap: r.defersGaps, RepeatsInit: player.LosesInit, OmitsDates: player.RepeatsDatedSegment,
	}
	if r.file.TrackID == "" {
		h.applyGrant(r, &playlist, maxIndex, player)
		header.Set(hlsformat.HeaderAge, strconv.FormatInt(time.Since(h.options.Timeline.GetSavedTime(newest)).Milliseconds(), 10))
		if route.IsBlocking {
			hlsformat.SetProgramHeaders(header, newest)
		}
	}
	r.session.isReplay.Store(playlist.Kind == hlsformat.ReplayPlaylist)
	liveEnd := cmp.Or(route.LiveEnd, newest.GetEnd())
	position := liveEnd - route.ReplayOffset
	if playlist.Kind == hlsformat.ReplayPlaylist {
		// A URL of version 0.5.0 has no LiveEnd, and its player knows the numbers of the origin.
		playlist.OmitsEnds = route.LiveEnd > 0
		if err := h.setReplayEntries(ctx, r, &playlist, position, liveEnd); err != nil {
			return "", text, err
		}
	}
	r.session.recordListing(r.file.Stream, playlist.Entries[len(playlist.Entries)-1].Sequence)
	if text, err = h.store.getPlaylist(ctx, newest, &playlist); err != nil {
		return "", text, err
	}
	if route.ReplayOffset > 0 {
		prefix += hlsformat.FormatStartTag(max(playlist.Entries[len(playlist.Entries)-1].GetEnd()-position, time.Millisecond))
	} else if !player.IsApple {
		prefix += hlsformat.FormatLiveStartTag(newest, time.Since(h.options.Timeline.GetDueTime(newest)))
	}
	if route.IsBlocking && route.ReplayOffset == 0 {
		prefix += hlsformat.BlockingReloadTag
	}
	return prefix, text, nil
}

// applyGrant limits a rendition's playlist to the viewer's share.
func (h *Handler) applyGrant(r *mediaRequest, playlist *hlsformat.MediaPlaylist, maxIndex int, player hlsformat.Player) {
	if shareIndex, isLimited := r.session.grantPlaylist(playlist, maxIndex, player); isLimited {
		r.writer.Header().Set(HeaderMaxRendition, strconv.Itoa(shareIndex))
	}
	if count := len(playlist.Substitutes); count > 0 && int(playlist.Substitutes[count-1]) < r.file.RenditionIndex {
		h.metrics.loweredPlaylists.Inc()
	}
}

// setReplayEntries gives playlist the entries of a replay that starts at position. liveEnd was the live point at its join.
func (h *Handler) setReplayEntries(ctx context.Context, r *mediaRequest, playlist *hlsformat.MediaPlaylist, position, liveEnd time.Duration) error {
	history, err := h.store.listHistory(ctx, r.getNewestEntry().Channel)
	if err != nil {
		return err
	}
	history = r.clipDeferredGaps(history)
	involvesTrack := r.file.TrackID != "" || r.session.requestedAudio.Load() != nil
	if end := r.session.replayEnd.Load(); end != nil && involvesTrack && r.file.Stream != end.stream && playlist.OmitsEnds && end.position == position && end.liveEnd == liveEnd {
		if index := slices.IndexFunc(history, func(entry *media.Entry) bool { return entry.IsEnd && entry.Sequence == end.sequence }); index > 0 {
			history = history[:index+1]
		}
	}
	playlist.SetReplayEntries(history, hlsformat.FindPosition(history, position))
	player := hlsformat.ClassifyPlayer(r.Header)
	followsPlayhead := playlist.OmitsEnds && player.IgnoresStart && playlist.ClipToStart(position, liveEnd)
	playlist.SetReplayNumbers(h.options.Timeline.GetWindow().ListStreamEnds(history[0].Channel), func(end *media.Entry) bool { return end.GetEnd() < liveEnd })
	if followsPlayhead && !r.session.hasStarted(r.file.Stream) && !r.URL.Query().Has(startedParameter) {
		playlist.ClipToPlayhead(position, media.MaxLiveLagSegments)
	} else if followsPlayhead && player.NeedsNewEntry {
		// The first reload must have a new entry too.
		playlist.ClipToPlayhead(r.getReplayPlayhead(position), media.MaxLiveLagSegments+1)
	}
	if followsPlayhead && player.NeedsNewEntry {
		r.session.replayClock.recordListing(playlist.Entries[len(playlist.Entries)-1])
	}
	if r.file.TrackID == "" {
		var end *replayEnd
		if last := playlist.Entries[len(playlist.Entries)-1]; last.IsEnd {
			end = &replayEnd{position, liveEnd, last.Sequence, r.file.Stream}
		}
		r.session.replayEnd.Store(end)
	}
	return nil
}

// replayEnd is the entry at which the other playlists of the replay with position and liveEnd must end, also after the channel has started again.
// hls.js never reloads a rendition's ended playlist, and does not play an audio track whose playlist has a later discontinuity.
type replayEnd struct {
	position, liveEnd time.Duration
	sequence          uint64
	// stream is the rendition whose playlist has ended. A player that reloads it continues into the next stream.
	stream hlsformat.Stream
}

// hasStarted reports whether the player has chosen its first segment of a track, if stream is one, or else of a rendition.
func (s *session) hasStarted(stream hlsformat.Stream) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	hasRequested := s.requestedSequence != 0
	if stream.TrackID != "" {
		hasRequested = s.hasRequestedTrack.Load()
	}
	return hasRequested || time.Since(s.ticket.IssuedAt) > maxFirstCandidateTicketAge
}

// waitForPlayhead blocks a reload that would repeat a replay playlist which setReplayEntries has clipped to the playhead.
// The next entry of that is due by the clock, also while the live stream is late or has ended.
func (h *Handler) waitForPlayhead(ctx context.Context, r *mediaRequest, route hlsformat.Route) {
	if r.file.Playlist != hlsformat.ReplayPlaylist || route.LiveEnd == 0 {
		return
	}
	history, err := h.store.listHistory(ctx, r.getNewestEntry().Channel)
	if err != nil {
		return
	}
	playhead := r.getReplayPlayhead(route.LiveEnd - route.ReplayOffset)
	entries := history[hlsformat.FindPosition(history, playhead):]
	if len(entries) > media.MaxLiveLagSegments+1 && r.session.hasListed(r.file.Stream, entries[media.MaxLiveLagSegments].Sequence) {
		time.Sleep(min(entries[1].Start-playhead, r.getNewestEntry().TargetDuration))
	}
}

// waitForNewEntry blocks a reload that would repeat the viewer's previous playlist, also through an outage of the encoder.
// After an outage it waits briefly for a second entry.
// After maxReloadHold, or if the edge is leaving, it is sent unchanged, because an error status ends playback.
func (h *Handler) waitForNewEntry(r *mediaRequest) {
	newest := r.getNewestEntry()
	hasShorterAudio := slices.ContainsFunc(newest.Tracks, func(track media.Track) bool { return track.Kind == media.TrackAudio && track.CountFiles() > 1 })
	if newest.IsEnd || hasShorterAudio && r.delaysAudio(newest) || !r.session.hasListed(r.file.Stream, newest.Sequence) {
		return
	}
	lastSequence := newest.Sequence + 1
	for deadline, sequence := time.Now().Add(maxReloadHold), lastSequence; sequence <= lastSequence && time.Now().Before(deadline); {
		ctx, cancel := context.WithTimeout(r.Context(), (waitSegmentCount-1)*newest.TargetDuration)
		entry, err := h.getEntry(ctx, r, sequence)
		switch cancel(); {
		case err == nil && !entry.IsEnd:
			sequence++
		case errors.Is(err, errStreamLate) && sequence == newest.Sequence+1 && !h.options.Edge.ShouldViewersMove():
			// With a buffer of one entry the player stalls again, and can then return to the start of its playback.
			// Two entries with shorter audio would exceed the three new files that it takes from a reload.
			if !hasShorterAudio {
				lastSequence = newest.Sequence + 2
			}
		default:
			return
		}
	}
}

// delaysAudio reports whether a hold of r would delay an audio file of listed. Chromium's own player
// alternates between one request for video and one for audio, so audio with more files than the video would fall behind.
func (r *mediaRequest) delaysAudio(listed *media.Entry) bool {
	requested := r.session.requestedAudio.Load()
	return r.file.TrackID == "" && requested != nil && requested.PrecedesMedia(listed)
}

// blockReload waits for the entry that a player has asked for, and then for the viewer's turn. If all viewers fetched
// at the same instant, each would measure only its share of a busy edge, and step down. The turn is
// no later than the viewer's join was in the segment interval, when a player that polls would reload.
// It counts from when the entry was due, so that it does not add to the delay of a late one.
func (h *Handler) blockReload(ctx context.Context, r *mediaRequest, sequenceText string) error {
	sequence, err := strconv.ParseUint(sequenceText, 10, 64)
	entry := r.getNewestEntry()
	first, next := r.file.GetMediaSequences(entry)
	if err != nil || sequence >= next+maxSequenceLead {
		return errBadSequence
	}
	if sequence < first {
		return nil
	}
	for ; sequence >= next; _, next = r.file.GetMediaSequences(entry) {
		if entry, err = h.getEntry(ctx, r, entry.Sequence+1); err != nil {
			return err
		}
	}
	dueTime, load := h.options.Timeline.GetDueTime(entry), h.options.Ledger.GetLoad()
	phase := (r.session.ticket.IssuedAt.Sub(dueTime)%entry.TargetDuration + entry.TargetDuration) % entry.TargetDuration
	turnDelay := max(0, time.Until(dueTime.Add(time.Duration(float64(phase)*min(spreadPerUtilization*load.Granted/load.Capacity, 1)))))
	if r.URL.Query().Get("turn") == "player" {
		r.writer.Header().Set(HeaderTurn, strconv.FormatInt(turnDelay.Milliseconds(), 10))
	} else {
		time.Sleep(turnDelay)
	}
	return nil
}

// serveFile sends a segment or an initialization section. A track needs no grant, because a rendition's bitrate includes its tracks.
func (h *Handler) serveFile(ctx context.Context, r *mediaRequest) error {
	entry, err := h.findEntry(ctx, r)
	if err != nil {
		return err
	}
	location, isFound := r.file.Locate(entry)
	if !isFound || r.session == nil && r.PathValue("file") != r.file.FormatName(entry) {
		return errNotFound
	}
	if location.IsGap() && r.needsGapPadding(entry, location) {
		hlsformat.WriteGapPadding(r.writer)
		return nil
	}
	if location.IsGap() {
		hlsformat.WriteGap(r.writer, location)
		return nil
	}
	if r.session == nil {
		if err := h.checkPulledFile(ctx, r, entry); err != nil {
			return err
		}
	}
	priority := feed.Live
	if entry.Sequence < r.recent[0].Sequence {
		priority = feed.Replay
	}
	writer := &responseWriter{ResponseWriter: r.writer, handler: h, request: r, hasPriority: priority == feed.Live}
	if r.needsGrant() {
		if err := writer.chargeSegment(ctx, entry, location.SegmentIndex); err != nil {
			return err
		}
	}
	segment, err := h.getSegment(ctx, r, entry, location.SegmentIndex, priority)
	if err != nil {
		return err
	}
	location.SetHeaders(r.writer.Header())
	if r.session == nil && r.file.IsInit {
		// A restored origin can reuse the discontinuity number, and no version is common to all entries that have it.
		r.writer.Header().Set("Cache-Control", "max-age=1")
	}
	h.sendBody(writer, segment[location.Start:location.End])
	if r.needsGrant() {
		r.recordDelivery(entry, entry.Renditions[location.SegmentIndex].Bitrate)
	}
	return nil
}

// needsGapPadding reports whether the player fails on an empty body for the gap at location. Chromium's own player does
// so in MPEG-TS if the gap is the first file of its first playlist, from which it detects the container.
func (r *mediaRequest) needsGapPadding(entry *media.Entry, location hlsformat.Location) bool {
	if r.session != nil && hlsformat.IsChromiumElement(r.Header) {
		return location.ContentType == hlsformat.GapPaddingContentType
	}
	return hlsformat.ClassifyPlayer(r.Header).FailsAtGap && r.file.NeedsGapPadding(entry)
}

// chargeSegment checks a rendition's segment against the session's grant and download speed.
func (w *responseWriter) chargeSegment(ctx context.Context, entry *media.Entry, renditionIndex int) error {
	r := w.request
	grantedIndex, isFirst := r.session.grantSegment(entry, renditionIndex, r.getNewestEntry().Sequence)
	if grantedIndex < renditionIndex {
		w.Header().Set(HeaderMaxRendition, strconv.Itoa(grantedIndex))
		return errRendition
	}
	w.hasPriority = isFirst
	milliseconds := min(entry.Duration, 2*entry.TargetDuration).Milliseconds()
	if viewerhttp.HasRange(r.Request) {
		w.millisecondsPerByte = float64(milliseconds) / float64(entry.Renditions[renditionIndex].Length)
		if entry.Sequence < r.recent[0].Sequence {
			return r.session.chargeFetch(ctx, entry.Renditions[renditionIndex].Digest, int(milliseconds))
		}
	} else if r.session.mediaLimiter.WaitN(ctx, int(milliseconds)) != nil {
		return errTooFast
	}
	return nil
}

// findEntry returns the entry that has the requested segment or initialization section.
func (h *Handler) findEntry(ctx context.Context, r *mediaRequest) (*media.Entry, error) {
	if entry := r.file.FindEntry(r.recent); entry != nil {
		return entry, nil
	}
	if r.file.IsInit {
		history, err := h.store.listHistory(ctx, r.getNewestEntry().Channel)
		if entry := r.file.FindEntry(history); entry != nil || err != nil {
			return entry, err
		}
	} else if r.file.Number <= r.getNewestEntry().Sequence+maxSequenceLead {
		entry, err := h.getEntry(ctx, r, r.file.Number)
		if errors.Is(err, media.ErrExpired) {
			// A replay playlist may still list the entry, and the origin keeps its files for some seconds.
			if listed := h.store.findListedEntry(r.getNewestEntry().Channel, r.file.Number); listed != nil {
				return listed, nil
			}
		}
		return entry, err
	}
	return nil, errNotFound
}

func (r *mediaRequest) newWaitContext() (context.Context, context.CancelFunc) {
	return context.WithTimeout(r.Context(), waitSegmentCount*r.getNewestEntry().TargetDuration)
}

// getEntry waits for an entry that is not saved yet.
func (h *Handler) getEntry(ctx context.Context, r *mediaRequest, sequence uint64) (*media.Entry, error) {
	entry, err := h.options.Timeline.GetEntry(ctx, r.getNewestEntry().Channel, sequence)
	if errors.Is(err, context.DeadlineExceeded) && sequence > r.getNewestEntry().Sequence {
		return nil, errStreamLate
	}
	return entry, err
}
