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
	"github.com/bolero-sports/spillway/internal/presentation/hlsplaylist"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/system/wait"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

const (
	// HLS allows a blocking reload maxSequenceLead entries ahead, for up to waitSegmentCount target durations.
	maxSequenceLead  = 2
	waitSegmentCount = 3
	// maxReloadHold bounds waitForNewEntry.
	maxReloadHold = 5 * time.Minute
	// maxHeaderDelayFraction of a target duration is within the time that the manual lets hls.js wait for a header.
	// The rest of a segment's delay follows the header, where a player takes it for the speed of its link.
	maxHeaderDelayFraction = 0.6
	// Blocking reloads end over a part of the segment interval that is spreadPerUtilization times the edge's utilization.
	spreadPerUtilization = 1.5
)

var playlistFields = captureFields(hlsformat.SetPlaylistHeaders)

func (h *Handler) servePlaylist(ctx context.Context, r *mediaRequest) (err error) {
	query := h.requests.getQuery(r)
	if !query.isValid {
		return errBadQuery
	}
	route, maxIndex := &query.route, r.file.RenditionIndex
	r.file.Language = cmp.Or(query.language, r.file.Language)
	if query.hasInterrupt {
		if maxIndex, err = r.session.interruptPlayer(maxIndex); err != nil {
			return err
		}
	}
	r.file.Profile = r.player.GetProfile(route.IsBlocking)
	isLateReload := !route.IsBlocking && h.isLateReload(r, query.sequenceText)
	if !isLateReload && query.blocksReload && !r.session.reloads.hasListedBacklog(r.file.Track) {
		if err := h.blockReload(ctx, r, query.sequenceText); err != nil {
			return err
		}
	}
	if r.player == hlsformat.PlayerChromium {
		h.waitForPlayhead(ctx, r, *route)
		if err := h.waitForNewEntry(r); err != nil {
			return err
		}
	}
	h.detectFailover(r)
	if query.isStepUp {
		r.session.isSteppingUp.Store(true)
	}
	h.holdEarlyReload(ctx, r)
	writer := h.prepareResponse(r, r.file.Playlist != hlsformat.ReplayPlaylist)
	if isLateReload {
		if h.serveLateReload(writer, route, maxIndex) != nil {
			panic(http.ErrAbortHandler) // Status 200 has been sent.
		}
		return nil
	}
	h.waitForBacklog(r, maxSilentBacklogWait)
	if err := h.fetchAddedSegments(r); err != nil {
		return err
	}
	prefix, text, err := h.renderPlaylist(ctx, r, route, maxIndex)
	if err != nil {
		return err
	}
	playlistFields.copyTo(writer.Header())
	if r.player == hlsformat.PlayerChromium {
		// The reload at the start of playback must reach waitForNewEntry, and not the browser's cache (journal/stock-players.md).
		writer.Header().Set("Cache-Control", "no-store")
	}
	body := text.Encode(writer.Header(), r.Request, hlsplaylist.Header+prefix)
	if r.file.Playlist != hlsformat.LivePlaylist {
		r.session.recordPlaylistLength(r.file.Track, len(body))
	}
	h.sendBody(writer, body)
	return nil
}

// renderPlaylist returns the playlist after its first line, as the viewer's own tags and the shared text. It sets the headers that describe it.
func (h *Handler) renderPlaylist(ctx context.Context, r *mediaRequest, route *hlsformat.Route, maxIndex int) (prefix string, text viewerhttp.Text, err error) {
	// The grant of a replay also follows the live window.
	playlist := h.buildLivePlaylist(ctx, r)
	playlist.Kind = r.file.Playlist
	missedSequence, isLimited := h.findMissedSequence(r), h.limitReload(ctx, r, &playlist)
	hasBacklog := playlist.Kind == hlsformat.LivePlaylist && playlist.Profile == hlsformat.ProfileScript && r.session.reloads.keepOverlap(&playlist, r.wasHeld)
	header, newest := r.writer.Header(), r.getNewestEntry()
	if r.file.TrackID == "" {
		if playlist.Kind == hlsformat.LivePlaylist {
			h.getStartTag(r, &playlist, *route) // The grant plans from the start position.
		}
		h.applyGrant(r, &playlist, maxIndex)
		h.setAgeHeader(r)
		if route.IsBlocking {
			hlsformat.SetProgramHeaders(header, newest)
		}
	}
	if playlist.SkipThrough(missedSequence); playlist.Kind == hlsformat.LivePlaylist && playlist.Profile == hlsformat.ProfileBuiltIn {
		r.session.reloads.keepListedEntries(&playlist)
	}
	// A blocked reload occupies a connection, so a player gets it only if it asks (journal/hls-join.md), or must not miss a backlog.
	offersBlocking := route.ReplayOffset == 0 && (route.IsBlocking || hasBacklog && r.wasHeld || playlist.Kind == hlsformat.LivePlaylist && h.needsBlockingReload(r))
	if playlist.Kind == hlsformat.ReplayPlaylist {
		if playlist, err = h.buildReplayPlaylist(ctx, r, *route); err != nil {
			return "", text, err
		}
		if r.player.IsPinned() && route.LiveEnd > 0 {
			r.clipToPlayhead(&playlist, *route)
		} else {
			playlist.Reload = h.buildReload(r, offersBlocking)
		}
	}
	if playlist.Kind == hlsformat.RewindPlaylist && !isLimited {
		playlist.Reload = h.buildReload(r, offersBlocking)
		text, err = h.getRewindPlaylist(ctx, r, &playlist)
		r.session.recordListing(&playlist)
		return h.getStartTag(r, &playlist, *route), text, err
	}
	r.session.recordListing(&playlist)
	if text, err = h.store.getViewerPlaylist(r, &playlist); err != nil {
		return "", text, err
	}
	prefix = h.getStartTag(r, &playlist, *route)
	if offersBlocking && !playlist.OffersDelta {
		prefix += hlsplaylist.BlockingReloadTag
	}
	return prefix, text, nil
}

func (h *Handler) setAgeHeader(r *mediaRequest) {
	r.writer.Header()[hlsformat.HeaderAge] = []string{strconv.FormatInt(time.Since(h.getSavedTime(r, r.getNewestEntry())).Milliseconds(), 10)}
}

// applyGrant limits a rendition's playlist to the viewer's share.
func (h *Handler) applyGrant(r *mediaRequest, playlist *hlsformat.MediaPlaylist, maxIndex int) {
	if playlist.HasJustEnded() {
		maxIndex /= 2 // All players resume together, and each keeps the time of its first download as lag.
	}
	if shareIndex, isLimited := r.session.grantPlaylist(playlist, maxIndex, r.player); isLimited {
		r.writer.Header().Set(HeaderMaxRendition, strconv.Itoa(shareIndex))
	}
	if count := len(playlist.Substitutes); count > 0 && int(playlist.Substitutes[count-1]) < r.file.RenditionIndex {
		h.metrics.loweredPlaylists.Inc()
	}
}

// waitForNewEntry blocks a reload that would repeat the viewer's previous playlist, also through an outage of the encoder.
// After an outage it waits briefly for a second entry.
// After maxReloadHold, or if the edge is leaving and no other has room, it is sent unchanged, because an error status ends playback. The only error is errRedirected.
func (h *Handler) waitForNewEntry(r *mediaRequest) error {
	newest := r.getNewestEntry()
	hasShorterAudio := slices.ContainsFunc(newest.Tracks, func(track media.Track) bool { return track.Kind == media.TrackAudio && track.CountFiles() > 1 })
	if newest.IsEnd || hasShorterAudio && r.delaysAudio(newest) || !r.session.hasListed(r.file.Track, newest.Sequence) {
		return nil
	}
	lastSequence := newest.Sequence + 1
	for deadline, sequence := time.Now().Add(maxReloadHold), lastSequence; sequence <= lastSequence && time.Now().Before(deadline); {
		ctx, cancel := context.WithTimeout(r.Context(), (waitSegmentCount-1)*newest.TargetDuration)
		entry, err := fetchOrRedirect(ctx, h, r, func(ctx context.Context) (*media.Entry, error) { return h.getEntry(ctx, r, sequence) })
		switch cancel(); {
		case errors.Is(err, errRedirected):
			return err
		case err == nil && !entry.IsEnd:
			sequence++
		case errors.Is(err, errStreamLate) && sequence == newest.Sequence+1 && !h.options.Edge.ShouldViewersMove():
			// With a buffer of one entry the player stalls again, and can then return to the start of its playback.
			// Two entries with shorter audio would exceed the three new files that it takes from a reload.
			if !hasShorterAudio {
				lastSequence = newest.Sequence + 2
			}
		default:
			return nil
		}
	}
	return nil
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
	first, next := r.file.GetNumbers(entry)
	if err != nil || sequence >= next+maxSequenceLead {
		return errBadSequence
	}
	if sequence < first {
		return nil
	}
	for ; sequence >= next; _, next = r.file.GetNumbers(entry) {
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
	r.file.ReadVersion(r.URL)
	entry = r.file.SelectRevision(entry)
	priority := feed.Live
	if entry.Sequence < r.recent[0].Sequence {
		priority = feed.Replay
	}
	stored := h.requests.getFile(&r.file, entry, priority)
	if stored == nil || r.session == nil && r.dash.duration == 0 && r.PathValue("file") != r.file.FormatName(entry) {
		return errNotFound
	}
	location := stored.Location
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
	writer := h.prepareResponse(r, priority == feed.Live)
	if r.file.IsKeyframes() && !r.file.IsInit {
		return h.serveKeyframe(ctx, writer, entry, location, priority)
	}
	if r.needsGrant() {
		if err := writer.chargeSegment(ctx, entry, location.SegmentIndex); err != nil {
			return err
		}
	}
	segment, err := h.getSegment(ctx, r, entry, location.SegmentIndex, priority)
	if err != nil {
		return err
	}
	stored.fields.copyTo(r.writer.Header())
	if r.session == nil && r.file.IsInit {
		// A restored origin can reuse the discontinuity number, and no version is common to all entries that have it.
		r.writer.Header().Set("Cache-Control", "max-age=1")
	}
	h.recordEventStreams(r, segment[location.Start:location.End])
	if converted := r.adaptDASHResponse(entry, &location, segment); converted != nil {
		h.sendWebVTTFragment(ctx, writer, converted, entry, priority)
		return nil
	}
	if location == stored.Location {
		writer.bodyName, writer.contentLength = stored.name, stored.contentLength
	} else {
		writer.bodyName = formatBodyName(entry, location, priority)
	}
	h.sendBody(writer, segment[location.Start:location.End])
	if r.needsGrant() && r.Method != http.MethodHead {
		r.recordDelivery(entry, entry.Renditions[location.SegmentIndex].Bitrate)
	}
	return nil
}

// needsGapPadding reports whether the player fails on an empty body for the gap at location. Chromium's own player does
// so in MPEG-TS if the gap is the first file of its first playlist, from which it detects the container.
func (r *mediaRequest) needsGapPadding(entry *media.Entry, location hlsformat.Location) bool {
	if r.session != nil && r.player == hlsformat.PlayerChromium {
		return location.ContentType == hlsformat.GapPaddingContentType
	}
	return r.player == hlsformat.PlayerScript && r.file.NeedsGapPadding(entry)
}

// chargeSegment checks a rendition's segment against the session's grant and download speed.
func (w *responseWriter) chargeSegment(ctx context.Context, entry *media.Entry, renditionIndex int) error {
	r := w.request
	grantedIndex, isFirst := r.session.grantSegment(entry, renditionIndex, r.getNewestEntry().Sequence)
	// Filler is smaller than the lowest rendition's media.
	if grantedIndex < renditionIndex && !entry.Renditions[renditionIndex].IsFiller {
		w.Header().Set(HeaderMaxRendition, strconv.Itoa(grantedIndex))
		return errRendition
	}
	// A player that begins with the newest entry has a buffer from another node.
	w.hasPriority, w.keepsPriority = isFirst, isFirst && renditionIndex == 0 && entry.Sequence < r.getNewestEntry().Sequence
	milliseconds := min(entry.Duration, 2*entry.TargetDuration).Milliseconds()
	isHead := r.Method == http.MethodHead
	if isHead && r.session.metadataLimiter.Wait(ctx) != nil {
		return errTooFast
	}
	if isHead || viewerhttp.HasRange(r.Request) { // These are charged by the bytes of their bodies.
		w.millisecondsPerByte = float64(milliseconds) / float64(entry.Renditions[renditionIndex].Length)
		if entry.Sequence < r.recent[0].Sequence {
			return r.session.chargeFetch(ctx, entry.Renditions[renditionIndex].Digest, int(milliseconds))
		}
		return nil
	}
	if r.session.mediaLimiter.AllowN(time.Now(), int(milliseconds)) {
		return nil
	}
	reservation := r.session.mediaLimiter.ReserveN(time.Now(), int(milliseconds))
	delay := reservation.Delay()
	if deadline, _ := ctx.Deadline(); delay > time.Until(deadline) {
		reservation.Cancel()
		return errTooFast
	}
	w.bodyDelay = max(0, delay-time.Duration(maxHeaderDelayFraction*float64(entry.TargetDuration)))
	if delay > 0 && wait.Sleep(ctx, delay-w.bodyDelay) != nil {
		reservation.Cancel()
		return errTooFast
	}
	return nil
}

// findEntry returns the entry that has the requested segment or initialization section.
func (h *Handler) findEntry(ctx context.Context, r *mediaRequest) (*media.Entry, error) {
	if entry := r.file.FindEntry(r.recent); entry != nil {
		return entry, nil
	}
	return fetchOrRedirect(ctx, h, r, func(ctx context.Context) (*media.Entry, error) { return h.fetchEntry(ctx, r) })
}

// fetchEntry is findEntry for an entry that r.recent lacks.
func (h *Handler) fetchEntry(ctx context.Context, r *mediaRequest) (*media.Entry, error) {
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
	return nil, h.store.getAbsenceError()
}

func (r *mediaRequest) newWaitContext() (context.Context, context.CancelFunc) {
	return context.WithTimeout(r.Context(), r.getMaxWait())
}

func (r *mediaRequest) getMaxWait() time.Duration {
	return waitSegmentCount * r.getNewestEntry().TargetDuration
}

// getEntry waits for an entry that is not saved yet.
func (h *Handler) getEntry(ctx context.Context, r *mediaRequest, sequence uint64) (*media.Entry, error) {
	entry, err := h.options.Timeline.GetEntry(ctx, r.getNewestEntry().Channel, sequence)
	if errors.Is(err, context.DeadlineExceeded) && sequence > r.getNewestEntry().Sequence {
		return nil, errStreamLate
	}
	return entry, err
}
