package hls

import (
	"bytes"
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
	GetSavedTime(entry *media.Entry) time.Time
	GetDueTime(entry *media.Entry) time.Time
	GetEntry(ctx context.Context, channel string, sequence uint64) (*media.Entry, error)
	ListEntries(ctx context.Context, channel string, from uint64, count int) ([]*media.Entry, error)
	GetSegment(ctx context.Context, entry *media.Entry, renditionIndex int, priority feed.Priority) ([]byte, error)
}

// maxVersionCount bounds the versions of one playlist that differ in their limits.
const maxVersionCount = 64

// store renders each playlist once per timeline change and set of limits, on the first request for it.
type store struct {
	timeline     Timeline
	replayWindow time.Duration
	renders      prometheus.Counter

	mutex    sync.Mutex
	channels map[string]*channelPlaylists
}

type channelPlaylists struct {
	live, replay [media.MaxRenditionCount]playlistSlot
	// tracks has the playlists of all tracks as its versions.
	tracks  playlistSlot
	history history
}

type playlistSlot struct {
	mutex sync.Mutex
	// versions holds the playlists that end with newest, by their limits. They lack hlsformat.PlaylistHeader.
	newest   *media.Entry
	versions map[string]viewerhttp.Text
}

func (s *store) getChannel(name string) *channelPlaylists {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	channel := s.channels[name]
	if channel == nil {
		if s.channels == nil || len(s.channels) >= feed.MaxChannelCount {
			s.channels = make(map[string]*channelPlaylists)
		}
		channel = &channelPlaylists{}
		s.channels[name] = channel
	}
	return channel
}

func (s *store) clearChannels() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	clear(s.channels)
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
func (s *store) getPlaylist(ctx context.Context, playlist hlsformat.MediaPlaylist) (viewerhttp.Text, error) {
	newest := playlist.Entries[len(playlist.Entries)-1]
	playlists := s.getChannel(newest.Channel)
	slot := &playlists.live[playlist.RenditionIndex]
	if playlist.Kind == hlsformat.ReplayPlaylist {
		slot = &playlists.replay[playlist.RenditionIndex]
	}
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	if slot.newest != newest || len(slot.versions) >= maxVersionCount {
		slot.newest, slot.versions = newest, map[string]viewerhttp.Text{}
	}
	version := string(playlist.Limits)
	if playlist.OmitsDates {
		version += "undated"
	}
	if text, isRendered := slot.versions[version]; isRendered {
		return text, nil
	}
	if playlist.Kind == hlsformat.ReplayPlaylist {
		var err error
		if playlist.Entries, err = s.listHistory(ctx, newest.Channel); err != nil {
			return viewerhttp.Text{}, err
		}
	}
	s.renders.Inc()
	text := viewerhttp.NewText(bytes.TrimPrefix(playlist.Render(), []byte(hlsformat.PlaylistHeader)))
	slot.versions[version] = text
	return text, nil
}

// findInitEntry returns an entry whose segment begins with the initialization section of discontinuity.
func (s *store) findInitEntry(ctx context.Context, channel string, renditionIndex int, discontinuity uint64) (*media.Entry, error) {
	if entry := hlsformat.FindInitEntry(s.timeline.ListRecent(channel), renditionIndex, discontinuity); entry != nil {
		return entry, nil
	}
	history, err := s.listHistory(ctx, channel)
	if err != nil {
		return nil, err
	}
	if entry := hlsformat.FindInitEntry(history, renditionIndex, discontinuity); entry != nil {
		return entry, nil
	}
	return nil, errNotFound
}
