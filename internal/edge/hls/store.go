package hls

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

// Timeline is an edge's view of the origin. *relay.Relay implements it and documents the methods.
type Timeline interface {
	ListRecent(channel string) []*media.Entry
	GetStatus() feed.Status
	GetRevisions(channel string) feed.Revisions
	GetSavedTime(entry *media.Entry) time.Time
	GetDueTime(entry *media.Entry) time.Time
	GetEntry(ctx context.Context, channel string, sequence uint64) (*media.Entry, error)
	ListEntries(ctx context.Context, channel string, from uint64, count int) ([]*media.Entry, error)
	GetSegment(ctx context.Context, entry *media.Entry, renditionIndex int, priority feed.Priority) ([]byte, error)
}

// store renders each playlist once per timeline change and set of substitutes, on the first request for it.
type store struct {
	timeline  Timeline
	renders   prometheus.Counter
	playlists hlsformat.Cache[viewerhttp.Text]

	mutex     sync.Mutex
	histories map[string]*history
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

// getPlaylist returns the text of playlist after its header. A replay playlist gets its entries from
// the history, and needs only the newest in playlist.Entries.
func (s *store) getPlaylist(ctx context.Context, playlist hlsformat.MediaPlaylist) (text viewerhttp.Text, err error) {
	newest := playlist.Entries[len(playlist.Entries)-1]
	if playlist.Kind == hlsformat.ReplayPlaylist {
		if playlist.Entries, err = s.listHistory(ctx, newest.Channel); err != nil {
			return text, err
		}
	}
	return s.playlists.GetValue(newest, playlist.ComputeVersion(), func() (viewerhttp.Text, error) {
		s.renders.Inc()
		return viewerhttp.NewText(playlist.Render()[len(hlsformat.PlaylistHeader):]), nil
	})
}
