package hls

import (
	"bytes"
	"context"
	"fmt"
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

// maxVersionCount bounds the playlists in one slot. It exceeds the number of renditions and tracks.
const maxVersionCount = 64

// store renders each playlist once per timeline change and set of substitutes, on the first request for it.
type store struct {
	timeline     Timeline
	replayWindow time.Duration
	renders      prometheus.Counter

	mutex    sync.Mutex
	channels map[string]*channelPlaylists
}

type channelPlaylists struct {
	live [media.MaxRenditionCount]playlistSlot
	// The versions in these slots are the playlists of different streams.
	liveTracks, replay playlistSlot
	history            history
}

type playlistSlot struct {
	mutex sync.Mutex
	// versions holds the playlists that end with newest, by their substitutes. They lack hlsformat.PlaylistHeader.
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
	slot, version := &playlists.live[playlist.Stream.RenditionIndex], string(playlist.Substitutes)
	if playlist.Stream.TrackID != "" {
		slot, version = &playlists.liveTracks, playlist.Stream.TrackID
	}
	if playlist.Kind == hlsformat.ReplayPlaylist {
		slot, version = &playlists.replay, fmt.Sprint(playlist.Stream)
	}
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	if slot.newest != newest || len(slot.versions) >= maxVersionCount {
		slot.newest, slot.versions = newest, map[string]viewerhttp.Text{}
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
