package steering

import (
	"context"
	"math"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/remux"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/system/tcptuning"
)

// headFraction of the lowest rendition fits a new connection's receive window of 64 kB with its audio, and plays while the rest arrives.
var headFraction = float64(tcptuning.Knob("HEAD", 35)) / 100

// chooseHeadSequence returns the sequence number at whose beginning a player can start within the lag limit,
// or 0 if its lowest rendition cannot be divided.
func (s *startServer) chooseHeadSequence(ctx context.Context, recent []*media.Entry) uint64 {
	window := hlsformat.ClipLiveWindow(recent)
	if index := len(window) - (media.MaxLiveLagSegments - 1); headFraction > 0 && index >= 0 && !window[len(window)-1].IsEnd {
		if head, _ := s.findHead(ctx, window[len(window)-1], window[index]); head.Entry != nil {
			return head.Entry.Sequence
		}
	}
	return 0
}

// findHead returns the zero value if the encoder has made no chunk boundary in the lowest rendition of entry.
func (s *startServer) findHead(ctx context.Context, newest, entry *media.Entry) (hlsformat.Head, error) {
	lowest := &entry.Renditions[0]
	hasChunks := entry.Container == media.ContainerSynthetic || entry.Container == media.ContainerFMP4 && !strings.Contains(lowest.Keys, "METHOD=AES-128")
	if !hasChunks || lowest.IsGap() || lowest.Late {
		return hlsformat.Head{}, nil
	}
	s.mutex.Lock()
	heads := s.getChannel(newest).heads
	head, isKnown := heads[entry]
	s.mutex.Unlock()
	if isKnown {
		return head, nil
	}
	ctx, cancel := context.WithTimeout(ctx, startFetchTimeout)
	defer cancel()
	segment, err := s.server.relay.GetSegment(ctx, entry, 0, feed.Live)
	if err != nil {
		return head, err
	}
	head = computeHead(entry, segment)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	heads[entry] = head
	return head, nil
}

// computeHead divides a synthetic segment anywhere, because its bytes are proportional to media time.
func computeHead(entry *media.Entry, segment []byte) hlsformat.Head {
	initSection, body := segment[:entry.Renditions[0].InitLength], segment[entry.Renditions[0].InitLength:]
	head := hlsformat.Head{Entry: entry, Length: int(math.Ceil(headFraction * float64(len(body)))), Duration: time.Duration(headFraction * float64(entry.Duration))}
	if entry.Container == media.ContainerFMP4 {
		head.Length, head.Duration = remux.FindChunkBoundary(initSection, body, head.Duration)
	}
	if head.Length == 0 || head.Length >= len(body) || head.Duration >= entry.Duration {
		return hlsformat.Head{}
	}
	return head
}
