// The nodes that these tests start run only on Linux.
//go:build linux

package client

import (
	"errors"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func isSymbol(datagram []byte) bool {
	header, _ := wire.ParseHeader(datagram)
	return header.Type.IsSymbol()
}

func TestLivePlaybackOnLossyLink(t *testing.T) {
	cluster := startCluster(t)
	cluster.options.ReplayOffset = 0
	viewer := cluster.openViewer(func(netip.AddrPort, []byte) bool { return rand.IntN(100) >= 8 })
	if first := readUntil[Segment](viewer); first.Sequence < historyLength-3 || first.Duration != testSegmentDuration {
		t.Errorf("first segment is %d, of %s", first.Sequence, first.Duration)
	}
	viewer.readSegments(10)
	viewer.Close()
	if _, err := viewer.ReadEvent(t.Context()); !errors.Is(err, ErrClosed) {
		t.Errorf("error after Close is %v", err)
	}
}

func TestReplayReturnsToLive(t *testing.T) {
	viewer := startCluster(t).openViewer(passAll)
	viewer.readSegments(3)
	viewer.ReturnToLive()
	if skip := readUntil[Skip](viewer); skip.Reason != SkipRequested || skip.Last < historyLength-4 {
		t.Errorf("skip is %+v", skip)
	}
	readUntil[Jump](viewer)
	viewer.readSegments(3)
}

func TestPermanentErrorEndsStream(t *testing.T) {
	cluster := startCluster(t)
	valid := cluster.options
	for expected, modify := range map[error]func(*Options){
		ErrChannelDenied: func(o *Options) { o.Channel = "other" },
		ErrInvalidToken:  func(o *Options) { o.Token = o.Token[:strings.LastIndex(o.Token, ".")+1] + strings.Repeat("A", 43) },
		ErrOutsideWindow: func(o *Options) { o.ReplayOffset = 5 * time.Hour },
	} {
		cluster.options = valid
		modify(&cluster.options)
		viewer := cluster.openViewer(passAll)
		var err error
		for err == nil {
			var event Event
			event, err = viewer.ReadEvent(t.Context())
			if _, isSegment := event.(Segment); isSegment {
				t.Fatalf("got a segment, expected %q", expected)
			}
		}
		if !errors.Is(err, expected) {
			t.Errorf("error is %q, expected %q", err, expected)
		}
	}
}

func TestViewerLeavesSilentOrDrainingEdge(t *testing.T) {
	for name, injectFault := range map[string]func(*testViewer, netip.AddrPort){
		"silent": func(v *testViewer, edge netip.AddrPort) {
			v.socket.setFilter(func(peer netip.AddrPort, _ []byte) bool { return peer != edge })
		},
		"draining": func(v *testViewer, edge netip.AddrPort) { v.cluster.edges[edge].Stop() },
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startCluster(t)
			cluster.options.Transport = TransportUDP
			viewer := cluster.openViewer(passAll)
			first := readUntil[EdgeChange](viewer).Edge
			viewer.readSegments(2)
			injectFault(viewer, first)
			if second := readUntil[EdgeChange](viewer).Edge; second == first {
				t.Errorf("viewer stayed on %s", first)
			}
			viewer.readSegments(6)
			expectEventCount[Skip](viewer, 0)
		})
	}
}

func TestPortChangeDuringSegmentKeepsSession(t *testing.T) {
	viewer := startCluster(t).openViewer(passAll)
	viewer.readSegments(2)
	symbolCount := 0
	viewer.socket.setFilter(func(_ netip.AddrPort, datagram []byte) bool {
		if isSymbol(datagram) {
			if symbolCount++; symbolCount == 10 {
				viewer.socket.rebindPort(t)
			}
		}
		return true
	})
	viewer.readSegments(12)
	expectEventCount[Skip](viewer, 0)
	expectEventCount[EdgeChange](viewer, 1)
	expectEventCount[TransportChange](viewer, 0)
}

func TestFallbackToHTTPS(t *testing.T) {
	for name, c := range map[string]struct {
		filter datagramFilter
		cause  error
	}{
		"UDP is blocked":              {dropAll, ErrNoAnswer},
		"large datagrams are dropped": {func(_ netip.AddrPort, datagram []byte) bool { return len(datagram) < 1000 }, ErrSymbolsDropped},
		"symbols are corrupted": {func(_ netip.AddrPort, datagram []byte) bool {
			if isSymbol(datagram) {
				datagram[len(datagram)/2]++
			}
			return true
		}, ErrSymbolsDropped},
	} {
		for moment, segmentCount := range map[string]int{"at the join": 0, "during playback": 3} {
			t.Run(name+" "+moment, func(t *testing.T) {
				filter := passAll
				if segmentCount == 0 {
					filter = c.filter
				}
				viewer := startCluster(t).openViewer(filter)
				viewer.readSegments(segmentCount)
				viewer.socket.setFilter(c.filter)
				for !errors.Is(readUntil[Unreachable](viewer).Cause, c.cause) {
					t.Log("the machine is slow enough to cause another report")
				}
				if change := readUntil[TransportChange](viewer); change.Transport != TransportHTTPS {
					t.Errorf("change is %+v", change)
				}
				viewer.readSegments(6)
				expectEventCount[Skip](viewer, 0)
			})
		}
	}
}

func TestHTTPSOnlyOpensNoSocket(t *testing.T) {
	cluster := startCluster(t)
	cluster.options.Transport = TransportHTTPS
	viewer := cluster.openViewer(passAll)
	viewer.readSegments(6)
	if viewer.socket.current != nil {
		t.Error("a UDP socket was opened")
	}
}

func (v *testViewer) waitForQueue(description string, condition func(*eventQueue) bool) {
	testutil.WaitUntil(v.cluster.t, description, func() bool {
		v.mutex.Lock()
		defer v.mutex.Unlock()
		return condition(&v.queue)
	})
}

func TestSlowLiveReaderIsJumpedForward(t *testing.T) {
	cluster := startCluster(t)
	cluster.options.ReplayOffset = 0
	slow, other := cluster.openViewer(passAll), cluster.openViewer(passAll)
	slow.readSegments(1)
	other.readSegments(3 * maxSegmentCount)
	slow.waitForQueue("unread segments become a skip", func(queue *eventQueue) bool {
		if queue.segmentCount > maxSegmentCount {
			t.Errorf("%d segments are queued", queue.segmentCount)
		}
		return slices.ContainsFunc(queue.events, func(event Event) bool { skip, _ := event.(Skip); return skip.Reason == SkipSlowReader })
	})
	readUntil[Jump](slow)
	slow.readSegments(3)
}

func TestSlowReplayReaderPausesReplay(t *testing.T) {
	cluster := startCluster(t)
	slow, other := cluster.openViewer(passAll), cluster.openViewer(passAll)
	other.readSegments(5 * maxSegmentCount)
	slow.readSegments(5 * maxSegmentCount)
	expectEventCount[Skip](slow, 0)
}
