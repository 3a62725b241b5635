package relay_test

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/distribution/relay"
)

const (
	peerCount = 12
	// topBitrate gives segments of 2 MB.
	topBitrate = 8_000_000
)

// countingSource counts the copies of segments that a node begins to send.
type countingSource struct {
	*relay.Relay
	copyCount *atomic.Int32
}

func (s countingSource) OpenSegment(ctx context.Context, request feed.SegmentRequest) (io.ReadCloser, error) {
	segment, err := s.Relay.OpenSegment(ctx, request)
	if err == nil && request.Start == 0 {
		s.copyCount.Add(1)
	}
	return segment, err
}

// startPeers returns a fixture whose edges forward segments to each other, and their names.
func startPeers(t *testing.T) (f *fixture, names []string) {
	f = newFixture(t)
	f.startShields()
	f.findPeerURL = func(name string) string { return "http://" + name }
	for index := range peerCount {
		names = append(names, fmt.Sprint("edge-", index))
		f.serveSource(names[index], f.startEdge(names[index]))
	}
	return f, names
}

// deliverToPeers saves an entry, lets the edges request it in order, and returns the time until the last has its correct bytes.
func (f *fixture) deliverToPeers(names []string, bitrate int64) time.Duration {
	saved := f.source.AppendRandom(channel, bitrate)
	var group sync.WaitGroup
	for _, name := range names {
		group.Go(func() {
			if err := f.fetchAndCompare(f.relays[name], saved, 0, relay.Live); err != nil {
				f.t.Errorf("%s, sequence %d: %v", name, saved.Sequence, err)
			}
		})
		synctest.Wait()
	}
	group.Wait()
	return time.Since(saved.SavedAt)
}

func TestShieldRefersEdgesOnlyForLargeSegments(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, names := startPeers(t)
		var copyCount atomic.Int32
		for _, name := range nearShields {
			f.serveSource(name, countingSource{f.relays[name], &copyCount})
		}
		time.Sleep(5 * time.Second)
		for bitrate, expected := range map[int64]int32{400_000: peerCount, topBitrate: 5} {
			if f.deliverToPeers(names, bitrate); copyCount.Load() != expected {
				t.Errorf("%d bit/s: the shields sent %d copies, expected %d", bitrate, copyCount.Load(), expected)
			}
			copyCount.Store(0)
		}
	})
}

func TestFaultyPeerDelaysOneSegmentWithinViewerMargin(t *testing.T) {
	for name, injectFault := range map[string]func(f *fixture, peer string, others []string){
		"killed":  func(f *fixture, peer string, _ []string) { f.killFuncs[peer]() },
		"silent":  func(f *fixture, peer string, others []string) { f.setLinks(others, []string{peer}, blocked) },
		"slow":    func(f *fixture, peer string, others []string) { f.setLinks(others, []string{peer}, slowLink) },
		"corrupt": func(f *fixture, peer string, _ []string) { f.serveSource(peer, corruptSource{f.relays[peer]}) },
		"stuck": func(f *fixture, peer string, _ []string) {
			f.serveSource(peer, stuckShield{hungSource{f.relays[peer]}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f, names := startPeers(t)
				injectFault(f, names[0], names[1:])
				if delay := f.deliverToPeers(names, topBitrate); delay >= viewerMargin {
					t.Errorf("delay of the first segment is %v, expected less than %v", delay, viewerMargin)
				}
				if delay := f.deliverToPeers(names, topBitrate); delay > 0 {
					t.Errorf("delay of the second segment is %v, expected 0", delay)
				}
				if slices.ContainsFunc(names, func(name string) bool { return len(f.relays[name].GetReport().SuspectUpstreams) > 0 }) {
					t.Error("an edge suspects a shield, expected none")
				}
			})
		})
	}
}

func TestSegmentIsForwardedBeforeItsLastByteArrives(t *testing.T) {
	// A segment has 123 chunks, and the last edge is four hops from the origin.
	const hopDuration = 123 * 3 * time.Millisecond
	link := feedtest.Link{ChunkDelay: 3 * time.Millisecond}
	synctest.Test(t, func(t *testing.T) {
		f, names := startPeers(t)
		f.setLinks(slices.Concat(names, nearShields), slices.Concat(names, nearShields, replicaNames), link)
		if delay := f.deliverToPeers(names, topBitrate); delay >= 2*hopDuration {
			t.Errorf("delay is %v, expected less than two hops of %v", delay, hopDuration)
		}
	})
}

func TestForwardedCorruptBytesReachNoViewer(t *testing.T) {
	for _, replica := range replicaNames {
		synctest.Test(t, func(t *testing.T) {
			f, names := startPeers(t)
			f.serveSource(replica, corruptSource{f.source})
			time.Sleep(5 * time.Second)
			f.setLinks(allShields, replicaNames, feedtest.Link{ChunkDelay: time.Millisecond})
			if delay := f.deliverToPeers(names, topBitrate); delay >= viewerMargin {
				t.Errorf("%s is corrupt: delay is %v, expected less than %v", replica, delay, viewerMargin)
			}
		})
	}
}
