package hls

import (
	"sync/atomic"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/system/memo"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

// viewTextCapacity live playlists of a channelView are found without the lock of the store's cache.
const viewTextCapacity = 128

// channelView is one state of a channel's newest entries, with what all requests derive from it. Any change of the channel outdates it.
type channelView struct {
	changed <-chan struct{}
	// recent is empty if the channel is unknown.
	recent []*media.Entry
	// unexpired is the part of recent within the channel's retention.
	unexpired []*media.Entry
	// savedTime and dueTime are those of the newest entry.
	savedTime, dueTime time.Time
	// playlists holds a result of hlsformat.NewLivePlaylist without a track for each profile, once it was needed.
	playlists [hlsformat.ProfileBuiltIn + 1]atomic.Pointer[hlsformat.MediaPlaylist]
	texts     memo.Table[hlsformat.PlaylistVersion, viewerhttp.Text]
}

// channelViews holds the latest view of one channel.
type channelViews struct {
	channel string
	latest  atomic.Pointer[channelView]
}

// getViews returns a value that stays valid when the store drops it.
func (s *store) getViews(channel string) *channelViews {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.views == nil || len(s.views) > feed.MaxChannelCount {
		s.views = map[string]*channelViews{}
	}
	if s.views[channel] == nil {
		s.views[channel] = &channelViews{channel: channel}
	}
	return s.views[channel]
}

// getView returns the current view. It takes no lock while that stays the same.
func (s *store) getView(views *channelViews) *channelView {
	if view := views.latest.Load(); view != nil {
		select {
		case <-view.changed:
		default:
			return view
		}
	}
	view := &channelView{changed: s.timeline.GetWindow().WatchChannel(views.channel), texts: memo.NewTable[hlsformat.PlaylistVersion, viewerhttp.Text](viewTextCapacity)}
	if view.recent = s.timeline.ListRecent(views.channel); len(view.recent) > 0 {
		newest := view.recent[len(view.recent)-1]
		view.unexpired = s.timeline.GetWindow().ClipExpired(view.recent, s.getRetention(views.channel))
		view.savedTime, view.dueTime = s.timeline.GetSavedTime(newest), s.timeline.GetDueTime(newest)
	}
	views.latest.Store(view)
	return view
}

// updateView sets r.view, and r.recent unless the channel is unknown.
func (h *Handler) updateView(r *mediaRequest) error {
	view := h.store.getView(r.views)
	if len(view.recent) == 0 {
		return feed.ErrUnavailable
	}
	r.view, r.recent = view, view.recent
	return nil
}

// selectLivePlaylist is hlsformat.NewLivePlaylist for the track and profile of r.
func (r *mediaRequest) selectLivePlaylist(playlist *hlsformat.MediaPlaylist, entries []*media.Entry) {
	if !r.view.hasEntries(entries) {
		*playlist = hlsformat.NewLivePlaylist(entries, r.file.Track, r.file.Profile)
		return
	}
	*playlist = *r.view.getPlaylist(r.file.Profile)
	playlist.Track = r.file.Track
}

// hasEntries reports whether entries is v.recent itself.
func (v *channelView) hasEntries(entries []*media.Entry) bool {
	return len(entries) == len(v.recent) && &entries[0] == &v.recent[0]
}

// getPlaylist returns a value that the caller must not modify.
func (v *channelView) getPlaylist(profile hlsformat.Profile) *hlsformat.MediaPlaylist {
	playlist := v.playlists[profile].Load()
	if playlist == nil {
		playlist = new(hlsformat.NewLivePlaylist(v.recent, presentation.Track{}, profile))
		v.playlists[profile].Store(playlist)
	}
	return playlist
}

func (h *Handler) getSavedTime(r *mediaRequest, entry *media.Entry) time.Time {
	if entry == r.view.recent[len(r.view.recent)-1] {
		return r.view.savedTime
	}
	return h.options.Timeline.GetSavedTime(entry)
}

func (h *Handler) getDueTime(r *mediaRequest, entry *media.Entry) time.Time {
	if entry == r.view.recent[len(r.view.recent)-1] {
		return r.view.dueTime
	}
	return h.options.Timeline.GetDueTime(entry)
}
