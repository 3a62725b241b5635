package hls

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation"
	"github.com/bolero-sports/spillway/internal/presentation/hlsplaylist"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

// Timeline is an edge's view of the origin. *relay.Relay implements it and documents the methods.
type Timeline interface {
	ListRecent(channel string) []*media.Entry
	GetWindow() *feed.Window
	GetStatus() feed.Status
	GetRevisions(channel string) feed.Revisions
	GetSavedTime(entry *media.Entry) time.Time
	GetDueTime(entry *media.Entry) time.Time
	GetEntry(ctx context.Context, channel string, sequence uint64) (*media.Entry, error)
	ListEntries(ctx context.Context, channel string, from uint64, count int) ([]*media.Entry, error)
	PeekSegment(entry *media.Entry, renditionIndex int) []byte
	GetSegment(ctx context.Context, entry *media.Entry, renditionIndex int, priority feed.Priority) ([]byte, error)
}

// store renders each playlist once per timeline change and set of substitutes, on the first request for it.
type store struct {
	timeline     Timeline
	getRetention func(channel string) time.Duration
	renders      prometheus.Counter
	playlists    hlsformat.Cache[viewerhttp.Text]
	// liveHistories holds the result of listLiveHistory for chargeRewind.
	liveHistories hlsformat.Cache[[]*media.Entry]
	// mpds, initDescriptions and eventStreams are for DASH.
	mpds             hlsformat.Cache[mpdText]
	initDescriptions initDescriptionTable
	eventStreams     eventStreamTable

	mutex     sync.Mutex
	histories map[string]*history
	views     map[string]*channelViews
}

func (s *store) getHistory(channel string) *history {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.histories == nil || len(s.histories) > feed.MaxChannelCount {
		s.histories = map[string]*history{}
	}
	if s.histories[channel] == nil {
		s.histories[channel] = &history{}
	}
	return s.histories[channel]
}

func (s *store) clearHistories() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	clear(s.histories)
}

// listRecent returns the channel's newest entries, of which there is at least one.
func (s *store) listRecent(channel string) ([]*media.Entry, error) {
	if recent := s.timeline.ListRecent(channel); len(recent) > 0 {
		return recent, nil
	}
	return nil, feed.ErrUnavailable
}

// mayLackEntries reports whether the origin may have saved entries that this edge does not know.
func (s *store) mayLackEntries() bool { return s.timeline.GetStatus().IsStale(time.Now()) }

// getAbsenceError returns the error for a file that follows the newest entry.
func (s *store) getAbsenceError() error {
	if s.mayLackEntries() {
		return feed.ErrUnavailable
	}
	return errNotFound
}

// getPlaylist returns the text of playlist after its header. newest is the channel's newest entry.
func (s *store) getPlaylist(newest *media.Entry, playlist *hlsformat.MediaPlaylist) (viewerhttp.Text, error) {
	return s.playlists.GetValue(newest, playlist.ComputeVersion(), func() (viewerhttp.Text, error) { return s.renderText(playlist), nil })
}

// getViewerPlaylist is getPlaylist for the playlist of r.
func (s *store) getViewerPlaylist(r *mediaRequest, playlist *hlsformat.MediaPlaylist) (viewerhttp.Text, error) {
	if playlist.Kind != hlsformat.LivePlaylist || !r.view.hasEntries(r.recent) {
		return s.getPlaylist(r.getNewestEntry(), playlist)
	}
	version := playlist.ComputeVersion()
	if text := r.view.texts.GetValue(version); text != nil {
		return *text, nil
	}
	text, err := s.getPlaylist(r.getNewestEntry(), playlist)
	if err == nil {
		r.view.texts.SetValue(version, text)
	}
	return text, err
}

func (s *store) renderText(playlist *hlsformat.MediaPlaylist) viewerhttp.Text {
	s.renders.Inc()
	playlist.DateRangeEntries = s.timeline.GetWindow().ListDateRangeEntries(playlist.Entries[0].Channel)
	return viewerhttp.NewText(playlist.Render()[len(hlsplaylist.Header):])
}

// findPreviousEntry returns the entry before entry, or nil if it is not available within liveLookupTimeout.
func (s *store) findPreviousEntry(ctx context.Context, entry *media.Entry) *media.Entry {
	if entry.Sequence == 1 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, liveLookupTimeout)
	defer cancel()
	previous, err := s.timeline.GetEntry(ctx, entry.Channel, entry.Sequence-1)
	if err != nil {
		return nil
	}
	return previous
}

// checkTrack returns errNotFound unless track is a rendition or occurs in the replay window of the channel of recent.
func (s *store) checkTrack(ctx context.Context, recent []*media.Entry, track presentation.Track) error {
	if track.TrackID == "" || track.OccursIn(recent) {
		return nil
	}
	entries, err := s.listHistory(ctx, recent[0].Channel)
	if err == nil && !track.OccursIn(entries) {
		return s.getAbsenceError()
	}
	return err
}
