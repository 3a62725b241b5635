package hls

import (
	"bytes"
	"context"
	"slices"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

// maxTrackPlaylistCount bounds the playlists of one channel's tracks: a live and a replay one for each.
const maxTrackPlaylistCount = 2 * media.MaxTrackCount

// serveTrack serves a file of an audio or subtitle track. It needs no grant, because a rendition's bitrate includes its tracks.
func (h *Handler) serveTrack(r *mediaRequest, trackID, fileName string) error {
	ctx, cancel := r.newWaitContext()
	defer cancel()
	if r.session.trackLimiter.Wait(ctx) != nil {
		return errTooFast
	}
	if kind := hlsformat.PlaylistKind(fileName); kind == hlsformat.LivePlaylist || kind == hlsformat.ReplayPlaylist {
		return h.serveTrackPlaylist(ctx, r, trackID, kind)
	}
	number, isInit, ok := hlsformat.ParseFileNumber(fileName)
	if !ok || !isInit && (number == 0 || number > r.getNewestEntry().Sequence) {
		return errNotFound
	}
	var entry *media.Entry
	var err error
	if isInit {
		entry, err = h.store.findTrackInitEntry(ctx, r.recent, trackID, number)
	} else {
		entry, err = h.getEntry(ctx, r, number)
	}
	if err != nil {
		return err
	}
	index := hlsformat.FindTrack(entry, trackID)
	if index < 0 || entry.Tracks[index].IsGap() {
		return errNotFound
	}
	priority, track := feed.Live, &entry.Tracks[index]
	if entry.Sequence < r.recent[0].Sequence {
		priority = feed.Replay
	}
	segment, err := h.options.Timeline.GetSegment(ctx, entry, len(entry.Renditions)+index, priority)
	if err != nil {
		return err
	}
	body := segment[track.InitLength:]
	if isInit {
		body = segment[:track.InitLength]
	}
	hlsformat.SetSegmentHeaders(r.writer.Header(), track.Container)
	h.sendBody(&responseWriter{ResponseWriter: r.writer, handler: h, request: r, hasPriority: priority == feed.Live}, body)
	return nil
}

func (h *Handler) serveTrackPlaylist(ctx context.Context, r *mediaRequest, trackID string, kind hlsformat.PlaylistKind) error {
	query := r.URL.Query()
	route, err := hlsformat.ParseRoute("", query)
	if err != nil {
		return errBadQuery
	}
	if query.Has("_HLS_msn") {
		if err := h.blockReload(ctx, r, query.Get("_HLS_msn")); err != nil {
			return err
		}
	}
	text, err := h.store.getTrackPlaylist(ctx, r.session.ticket.Channel, trackID, kind)
	if err != nil {
		return err
	}
	h.sendPlaylist(r, &route, kind, text)
	return nil
}

// getTrackPlaylist returns the text of a track's playlist after its header.
func (s *store) getTrackPlaylist(ctx context.Context, channel, trackID string, kind hlsformat.PlaylistKind) (viewerhttp.Text, error) {
	entries, err := s.listRecent(channel)
	if err != nil {
		return viewerhttp.Text{}, err
	}
	slot, key := &s.getChannel(channel).tracks, trackID+"/"+string(kind)
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	if newest := entries[len(entries)-1]; slot.newest != newest || len(slot.versions) >= maxTrackPlaylistCount {
		slot.newest, slot.versions = newest, map[string]viewerhttp.Text{}
	}
	if text, isRendered := slot.versions[key]; isRendered {
		return text, nil
	}
	if kind == hlsformat.LivePlaylist {
		entries = hlsformat.ClipLiveWindow(entries)
	} else if entries, err = s.listHistory(ctx, channel); err != nil {
		return viewerhttp.Text{}, err
	}
	s.renders.Inc()
	playlist := hlsformat.MediaPlaylist{Entries: hlsformat.ViewTrack(entries, trackID), Kind: kind}
	slot.versions[key] = viewerhttp.NewText(bytes.TrimPrefix(playlist.Render(), []byte(hlsformat.PlaylistHeader)))
	return slot.versions[key], nil
}

// findTrackInitEntry returns an entry in which a track's segment begins with the initialization section of discontinuity.
func (s *store) findTrackInitEntry(ctx context.Context, recent []*media.Entry, trackID string, discontinuity uint64) (*media.Entry, error) {
	hasInit := func(entry *media.Entry) bool {
		if uint64(entry.Discontinuity) != discontinuity {
			return false
		}
		index := hlsformat.FindTrack(entry, trackID)
		return index >= 0 && entry.Tracks[index].InitLength > 0
	}
	entries := recent
	if !slices.ContainsFunc(entries, hasInit) {
		var err error
		if entries, err = s.listHistory(ctx, recent[0].Channel); err != nil {
			return nil, err
		}
	}
	for _, entry := range slices.Backward(entries) {
		if hasInit(entry) {
			return entry, nil
		}
	}
	return nil, errNotFound
}
