// Package feedtest provides an in-memory feed.Source for tests.
package feedtest

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation"
)

// SegmentDuration is the duration of the entries that AppendRandom creates.
const SegmentDuration = 2 * time.Second

// Source stands in for an origin that is never behind.
type Source struct {
	// KeepsExpiredFiles makes OpenSegment succeed after an expiry, as an origin does for some seconds.
	KeepsExpiredFiles atomic.Bool
	// HasLostFiles makes OpenSegment return media.ErrLost.
	HasLostFiles atomic.Bool

	window *feed.Window

	mutex       sync.Mutex
	position    uint64
	channels    map[string][]*media.Entry
	segments    map[media.Digest][]byte
	fetchCounts map[media.Digest]int
}

// NewSource returns a Source without channels.
func NewSource() *Source {
	return &Source{
		window:      feed.NewWindow(),
		channels:    make(map[string][]*media.Entry),
		segments:    make(map[media.Digest][]byte),
		fetchCounts: make(map[media.Digest]int),
	}
}

// SendHeartbeats confirms the timeline every feed.HeartbeatInterval until ctx is done.
func (s *Source) SendHeartbeats(ctx context.Context) {
	ticker := time.NewTicker(feed.HeartbeatInterval)
	defer ticker.Stop()
	for {
		s.window.Confirm(time.Now())
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

// ReplaceTimeline discards all channels, as a wipe of every replica does.
func (s *Source) ReplaceTimeline() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	clear(s.channels)
	s.window.Apply(feed.Update{Status: feed.Status{TimelineID: s.window.GetStatus().TimelineID + 1, ConfirmedTime: time.Now()}})
}

// AppendRandom saves the next entry of channel, with one segment of random
// bytes and of nominal length for each of bitrates, which are in bit/s and ascending.
func (s *Source) AppendRandom(channel string, bitrates ...int64) *media.Entry {
	entry := media.Entry{Channel: channel, Duration: SegmentDuration, TargetDuration: SegmentDuration}
	segments := make([][]byte, len(bitrates))
	for index, bitrate := range bitrates {
		entry.Renditions = append(entry.Renditions, media.Rendition{Bitrate: bitrate})
		segments[index] = make([]byte, int(float64(bitrate)/8*SegmentDuration.Seconds()))
		rand.Read(segments[index])
	}
	return s.Append(entry, segments...)
}

// Append saves entry as the next of its channel, with one of segments per
// rendition and track; an empty segment is a gap. It sets Sequence, Start, SavedAt if it
// is zero, and each rendition's Length and Digest.
func (s *Source) Append(entry media.Entry, segments ...[]byte) *media.Entry {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entry.Sequence, entry.Start = 1, 0
	if entries := s.channels[entry.Channel]; len(entries) > 0 {
		newest := entries[len(entries)-1]
		entry.Sequence, entry.Start = newest.Sequence+1, newest.GetEnd()
	}
	if entry.SavedAt.IsZero() {
		entry.SavedAt = time.Now()
	}
	entry.Renditions, entry.Tracks = slices.Clone(entry.Renditions), slices.Clone(entry.Tracks)
	for index, segment := range segments {
		s.storeSegment(entry.GetSegment(index), segment)
	}
	s.channels[entry.Channel] = append(s.channels[entry.Channel], &entry)
	entry.ContainerChange, entry.TimeOrigin = presentation.FindContainerChange(s.channels[entry.Channel]), presentation.FindTimeOrigin(s.channels[entry.Channel])
	s.publishEntry(&entry)
	return &entry
}

// AddLateSegment fills the gap of entry at renditionIndex, and returns the new revision.
func (s *Source) AddLateSegment(entry *media.Entry, renditionIndex int, segment []byte) *media.Entry {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	revision := *entry
	revision.Revision++
	revision.Renditions = slices.Clone(entry.Renditions)
	revision.Renditions[renditionIndex].Late = true
	s.storeSegment(&revision.Renditions[renditionIndex], segment)
	return s.replaceEntry(&revision)
}

// LoseSegments turns the renditions of entry into gaps, as a restore from an older backup does, and returns the new revision.
func (s *Source) LoseSegments(entry *media.Entry) *media.Entry {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	revision := *entry
	revision.Revision, revision.Renditions = feed.LostRevision, slices.Clone(entry.Renditions)
	for index := range revision.Renditions {
		s.storeSegment(&revision.Renditions[index], nil)
	}
	return s.replaceEntry(&revision)
}

func (s *Source) replaceEntry(revision *media.Entry) *media.Entry {
	entries := slices.Clone(s.channels[revision.Channel])
	entries[revision.Sequence-entries[0].Sequence] = revision
	s.channels[revision.Channel] = entries
	s.publishEntry(revision)
	return revision
}

func (s *Source) storeSegment(rendition *media.Rendition, segment []byte) {
	rendition.Length, rendition.Digest = len(segment), media.Digest{}
	if len(segment) > 0 {
		rendition.Digest = media.ComputeDigest(segment)
		s.segments[rendition.Digest] = segment
	}
}

func (s *Source) publishEntry(entry *media.Entry) {
	s.position++
	s.window.Publish(s.position, feed.Record{Entry: entry, SavedTime: entry.SavedAt})
}

// ExpireBefore removes the entries of channel below sequence, which is at most the newest one's.
func (s *Source) ExpireBefore(channel string, sequence uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entries := s.channels[channel]
	s.channels[channel] = entries[sequence-entries[0].Sequence:]
}

// RemoveChannel frees the name of channel, which stays in the Window.
func (s *Source) RemoveChannel(channel string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.channels, channel)
}

// GetSegment returns the saved bytes with digest, or nil. It does not count as a fetch.
func (s *Source) GetSegment(digest media.Digest) []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.segments[digest]
}

// GetFetchCount returns the number of successful OpenSegment calls for digest.
func (s *Source) GetFetchCount(digest media.Digest) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.fetchCounts[digest]
}

// GetWindow implements feed.Source.
func (s *Source) GetWindow() *feed.Window { return s.window }

// ListEntries implements feed.Source.
func (s *Source) ListEntries(_ context.Context, channel string, from uint64, count int) ([]*media.Entry, error) {
	entries, err := s.getEntries(channel)
	if err != nil {
		return nil, err
	}
	if from+uint64(count) <= entries[0].Sequence {
		return nil, media.ErrExpired
	}
	return feed.ClipEntries(entries, from, count), nil
}

// FindEntry implements feed.Source.
func (s *Source) FindEntry(_ context.Context, channel string, offset time.Duration) (*media.Entry, error) {
	entries, err := s.getEntries(channel)
	if err != nil {
		return nil, err
	}
	if entry := feed.SearchEntries(entries, offset); entry != nil {
		return entry, nil
	}
	return nil, media.ErrExpired
}

// OpenSegment implements feed.Source.
func (s *Source) OpenSegment(ctx context.Context, request feed.SegmentRequest) (io.ReadCloser, error) {
	if _, err := s.ListEntries(ctx, request.Channel, request.Sequence, 1); err != nil && !s.KeepsExpiredFiles.Load() {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.HasLostFiles.Load() {
		return nil, media.ErrLost
	}
	segment, ok := s.segments[request.Digest]
	if !ok {
		return nil, feed.ErrUnavailable
	}
	s.fetchCounts[request.Digest]++
	return segmentReader{bytes.NewReader(segment)}, nil
}

// segmentReader is an io.ReaderAt, as an origin's file is.
type segmentReader struct{ *bytes.Reader }

func (segmentReader) Close() error { return nil }

func (s *Source) getEntries(channel string) ([]*media.Entry, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if entries := s.channels[channel]; len(entries) > 0 {
		return entries, nil
	}
	return nil, media.ErrUnknownChannel
}
