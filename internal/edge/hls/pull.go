package hls

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation"
	"github.com/bolero-sports/spillway/internal/presentation/hlsplaylist"
	"github.com/bolero-sports/spillway/internal/protocol/dashformat"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/overflow"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

// expiredTrackPullRate limits the playlists per second of tracks that the replay window lacks. A player
// keeps the track names of its join after the encoder has renamed them, and an edge cannot tell those from invented ones.
const expiredTrackPullRate = media.MaxTrackCount

// servePull answers the CDN. It has no session and takes no slot, but its bytes are within the egress budget.
// Each segment has one path, with its own version or none, so that no viewer can make the CDN pull it more than twice.
func (h *Handler) servePull(writer http.ResponseWriter, request *http.Request) (err error) {
	cdn := h.options.Edge.ListCDNs().FindPuller(request.Header)
	if cdn == nil {
		return errPullKey
	}
	viewerhttp.SetOwner(request, cdn.GetPathwayID())
	h.traffic.pullAddresses.SetValue(viewerhttp.GetRemoteAddress(request).Addr(), struct{}{})
	if h.options.Edge.ShouldViewersMove() {
		return errLeaving
	}
	switch request.PathValue("file") {
	case overflow.ProbeFile:
		writer.Header().Set("Cache-Control", "no-store")
		return nil
	case dashformat.TimeFileName:
		dashformat.WriteTime(writer, time.Now())
		return nil
	}
	directory := request.PathValue("rendition")
	file, dash, isValid := parseRequestFile(request)
	timelineID := h.options.Timeline.GetStatus().TimelineID
	channel, isCurrent := overflow.ParseDirectory(request.PathValue("channel"), timelineID)
	if !isCurrent && timelineID == 0 {
		return feed.ErrUnavailable
	}
	if !isValid || !isCurrent || file.TrackID == "" && dash.selection == nil && directory != strconv.Itoa(file.RenditionIndex) {
		return errNotFound
	}
	if (file.Playlist != "" || file.IsInit) && request.URL.Query().Get(hlsformat.SegmentVersionParameter) != "" {
		return errNotFound
	}
	r := &mediaRequest{Request: request, writer: writer, file: file, dash: dash, player: hlsformat.ClassifyPlayer(request.Header)}
	if _, err := h.store.listRecent(channel); err != nil { // The store keeps no views of invented channels.
		return err
	}
	r.views = h.store.getViews(strings.Clone(channel))
	if err := h.updateView(r); err != nil {
		return err
	}
	ctx, cancel := r.newWaitContext()
	defer cancel()
	if err := h.chargeRewind(ctx, r); err != nil {
		return err
	}
	switch {
	case dash != dashFile{}:
		return h.serveDASHFile(ctx, r)
	case file.Playlist == "":
		return h.serveFile(ctx, r)
	default:
		return h.servePulledPlaylist(ctx, r)
	}
}

func (h *Handler) servePulledPlaylist(ctx context.Context, r *mediaRequest) error {
	writer, request, file := r.writer, r.Request, &r.file
	if err := h.store.checkTrack(ctx, r.recent, file.Track); err != nil && !h.expiredTrackLimiter.Allow() {
		return err
	}
	if file.JoinTime != 0 && time.Since(time.Unix(file.JoinTime, 0)) > maxFirstCandidateTicketAge {
		// The player has started. A window would leave it behind during a pause. The location is relative, because the CDN's path differs.
		hlsformat.SetPlaylistHeaders(writer.Header())
		writer.Header().Set("Location", file.FormatSharedReplayName())
		writer.WriteHeader(http.StatusFound)
		return nil
	}
	h.waitForBacklog(r, maxSilentBacklogWait)
	text, err := h.getPulledPlaylist(ctx, r)
	if err != nil {
		return err
	}
	hlsformat.SetPlaylistHeaders(writer.Header())
	hlsformat.SetEndHeader(writer.Header(), r.getNewestEntry())
	h.sendBody(&responseWriter{ResponseWriter: writer, handler: h, request: r}, text.Encode(writer.Header(), request, hlsplaylist.Header))
	return nil
}

// checkPulledFile returns errNotFound unless a playlist lists r's file of entry, which is no gap, as r names it.
// A URL from a CDN that removes the query has no version.
func (h *Handler) checkPulledFile(ctx context.Context, r *mediaRequest, entry *media.Entry) error {
	if r.file.Version != "" && r.file.Version != hlsformat.FormatSegmentVersion(entry) {
		return errNotFound
	}
	if r.file.RepeatsInit && !hlsformat.MayFollowDiscontinuity(r.file.Track, h.store.findPreviousEntry(ctx, entry), entry) {
		return errNotFound
	}
	// A playlist lists a stand-in under the stand-in's own name.
	return h.store.checkTrack(ctx, []*media.Entry{entry}, r.file.Track)
}

// listGapSubstitutes returns the Substitutes of a shared live playlist. Each depends only on the entries before
// its own, and not on the start of window, so that a listed URI is the same on all edges and at all times.
func (h *Handler) listGapSubstitutes(ctx context.Context, window []*media.Entry, renditionIndex int) (substitutes []uint8) {
	ctx, cancel := context.WithTimeout(ctx, liveLookupTimeout)
	defer cancel()
	for _, entry := range window {
		entries, own := []*media.Entry{entry}, &entry.Renditions[presentation.ClampRenditionIndex(entry, renditionIndex)]
		for (!own.HasMedia() || own.Late) && len(entries) <= hlsformat.SubstituteLookbackCount {
			earlier := h.store.findPreviousEntry(ctx, entries[0])
			if earlier == nil {
				break
			}
			entries = slices.Insert(entries, 0, earlier)
		}
		substitutes = append(substitutes, uint8(hlsformat.ChooseGapSubstitute(entries, renditionIndex, renditionIndex)))
	}
	return substitutes
}

// dateStepReloadCount entries after a step in the dates, a shared playlist can begin there and still have three entries.
const dateStepReloadCount = 2

func (h *Handler) getPulledPlaylist(ctx context.Context, r *mediaRequest) (text viewerhttp.Text, err error) {
	var playlist hlsformat.MediaPlaylist
	if r.file.Playlist == hlsformat.ReplayPlaylist {
		if playlist, err = h.buildNamedReplayPlaylist(ctx, r); err != nil {
			return text, err
		}
		if r.file.Epoch == 0 {
			playlist.Reload = h.buildReload(r, false)
		}
	} else if playlist = h.buildLivePlaylist(ctx, r); r.file.Playlist == hlsformat.RewindPlaylist {
		playlist.Reload, playlist.HasSegmentVersions = h.buildReload(r, false), true
		return h.getRewindPlaylist(ctx, r, &playlist)
	} else if r.file.Profile == hlsformat.ProfileScript {
		if playlist.KeepBacklog(); slices.ContainsFunc(r.getNewestEntry().Tracks, func(track media.Track) bool { return track.Kind == media.TrackSubtitles }) {
			// See keepOverlap. Every player has had two reloads to learn of the step. All tracks omit it, or a new player would find it only in some.
			playlist.ClipDateStep(max(playlist.GetLastEntry().Sequence, dateStepReloadCount) - dateStepReloadCount)
		}
		if r.file.TrackID == "" {
			playlist.Substitutes = h.listGapSubstitutes(ctx, playlist.Entries, r.file.RenditionIndex)
		}
	}
	playlist.HasSegmentVersions = true
	return h.store.getPlaylist(r.getNewestEntry(), &playlist)
}
