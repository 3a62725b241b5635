package hls

import (
	"bytes"
	"compress/gzip"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
)

// Timeline is an edge's view of the origin. *relay.Relay implements it and documents the methods.
type Timeline interface {
	ListRecent(channel string) []*media.Entry
	GetSavedTime(entry *media.Entry) time.Time
	GetEntry(ctx context.Context, channel string, sequence uint64) (*media.Entry, error)
	ListEntries(ctx context.Context, channel string, from uint64, count int) ([]*media.Entry, error)
	GetSegment(ctx context.Context, entry *media.Entry, renditionIndex int, priority feed.Priority) ([]byte, error)
}

// playlist is a rendered media playlist. It is immutable.
type playlist struct {
	newest *media.Entry
	text   []byte
	// compressed is text in gzip format, or nil for a playlist that is too short to gain from it.
	compressed []byte
}

// store renders each playlist once per timeline change, on the first request for it.
type store struct {
	timeline     Timeline
	replayWindow time.Duration
	renders      prometheus.Counter

	mutex    sync.Mutex
	channels map[string]*channelPlaylists
}

type channelPlaylists struct {
	live, replay [media.MaxRenditionCount]playlistSlot
	history      history
}

type playlistSlot struct {
	mutex   sync.Mutex
	current *playlist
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

func (s *store) getPlaylist(ctx context.Context, channel string, renditionIndex int, kind hlsformat.PlaylistKind) (*playlist, error) {
	playlists := s.getChannel(channel)
	slot := &playlists.live[renditionIndex]
	if kind == hlsformat.ReplayPlaylist {
		slot = &playlists.replay[renditionIndex]
	}
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	recent, err := s.listRecent(channel)
	if err != nil {
		return nil, err
	}
	newest := recent[len(recent)-1]
	if slot.current != nil && slot.current.newest == newest {
		return slot.current, nil
	}
	entries := clipLiveWindow(recent)
	if kind == hlsformat.ReplayPlaylist {
		if entries, err = s.listHistory(ctx, channel); err != nil {
			return nil, err
		}
	}
	s.renders.Inc()
	slot.current = &playlist{newest: newest, text: renderMediaPlaylist(entries, renditionIndex, kind)}
	if kind == hlsformat.ReplayPlaylist {
		slot.current.compressed = compressText(slot.current.text)
	}
	return slot.current, nil
}

// findInitEntry returns an entry whose segment begins with the initialization section of discontinuity.
func (s *store) findInitEntry(ctx context.Context, channel string, renditionIndex int, discontinuity uint64) (*media.Entry, error) {
	search := func(entries []*media.Entry) *media.Entry {
		for _, entry := range slices.Backward(entries) {
			rendition := &entry.Renditions[clampRenditionIndex(entry, renditionIndex)]
			if uint64(entry.Discontinuity) == discontinuity && !rendition.IsGap() && rendition.InitLength > 0 {
				return entry
			}
		}
		return nil
	}
	if entry := search(s.timeline.ListRecent(channel)); entry != nil {
		return entry, nil
	}
	history, err := s.listHistory(ctx, channel)
	if err != nil {
		return nil, err
	}
	if entry := search(history); entry != nil {
		return entry, nil
	}
	return nil, errNotFound
}

func compressText(text []byte) []byte {
	var buffer bytes.Buffer
	writer := gzip.NewWriter(&buffer)
	_, _ = writer.Write(text) // a bytes.Buffer cannot fail
	_ = writer.Close()
	return buffer.Bytes()
}
