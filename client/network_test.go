package client

import (
	"log/slog"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestOnlySilenceOfTheNetworkCountsAsBlockedUDP(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		hasEdgeAnswered, doesSteeringAnswer  bool
		duration                             time.Duration
		expectedForSteering, expectedForEdge bool
	}{
		"nothing answers":                    {true, false, time.Second, true, true},
		"a paused edge":                      {true, true, 9 * time.Second, false, false},
		"a busy edge at the join":            {false, true, 1500 * time.Millisecond, false, false},
		"only edges are blocked":             {false, true, 2 * time.Second, false, true},
		"only edges are blocked in playback": {true, true, 10 * time.Second, false, true},
	} {
		evidence, startTime := udpEvidence{hasEdgeAnswered: test.hasEdgeAnswered}, time.Now()
		for elapsed := time.Duration(0); elapsed <= test.duration; elapsed += 500 * time.Millisecond {
			evidence.recordSend(startTime.Add(elapsed), true)
			if evidence.recordSend(startTime.Add(elapsed), false); test.doesSteeringAnswer {
				evidence.recordAnswer(false)
			}
		}
		endTime := startTime.Add(test.duration)
		if steering, edge := evidence.isBlocked(endTime, false), evidence.isBlocked(endTime, true); steering != test.expectedForSteering || edge != test.expectedForEdge {
			t.Errorf("%s: isBlocked is %t for steering and %t for edges", name, steering, edge)
		}
	}
}

func TestSilentEdgesGetNoTunnelWhileSteeringAnswers(t *testing.T) {
	cluster := startCluster(t)
	viewer := cluster.openViewer(passAll)
	viewer.readSegments(2)
	isSteering := map[netip.AddrPort]bool{}
	for _, region := range cluster.options.Regions {
		for _, address := range region.Steering {
			isSteering[netip.MustParseAddrPort(address)] = true
		}
	}
	viewer.socket.setFilter(func(server netip.AddrPort, _ []byte) bool { return isSteering[server] })
	readUntil[Unreachable](viewer)
	time.Sleep(time.Second) // A tunnel would bring media in this time.
	viewer.socket.setFilter(passAll)
	viewer.readSegments(4)
	expectEventCount[TransportChange](viewer, 0)
}

func TestFailedSocketIsReplaced(t *testing.T) {
	cluster := startCluster(t)
	cluster.options.Transport = TransportUDP
	connections := make(chan *net.UDPConn, 100)
	viewer := &testViewer{cluster: cluster}
	viewer.Stream = testutil.RequireValue(openStream(t.Context(), cluster.options, func(address netip.Addr, logger *slog.Logger) (socket, error) {
		opened := testutil.RequireValue(openPortableSocket(address, logger))
		connections <- opened.(portableSocket).connection
		return opened, nil
	}, false))
	defer viewer.Close()
	viewer.readSegments(2)
	// Every read and write now fails, as on a socket that the system has reclaimed.
	testutil.RequireSuccess(t, (<-connections).SetDeadline(time.Now()))
	viewer.readSegments(6)
	viewer.NotifyNetworkChange()
	viewer.readSegments(4)
	if len(connections) != 2 {
		t.Errorf("the stream opened %d further sockets, expected 2", len(connections))
	}
}

// The addresses follow the layouts of RFC 6052, section 2.2.
func TestTranslatedAddressUsesTheDiscoveredPrefix(t *testing.T) {
	t.Parallel()
	for discovered, expected := range map[string]string{
		"2001:db8:64::c000:aa":     "2001:db8:64::c633:6407",
		"2001:db8:1:2:c0:0:aa00:0": "2001:db8:1:2:c6:3364:700:0",
		"2001:db8:1:c000:0:aa00::": "2001:db8:1:c633:64:700::",
		"2001:db8:c000:aa::":       "2001:db8:c633:6407::",
		"2001:db8::1":              "64:ff9b::c633:6407",
	} {
		prefix := findPrefix([]netip.Addr{netip.MustParseAddr(discovered)})
		if actual := embedAddress(prefix, netip.MustParseAddr("198.51.100.7")); actual != netip.MustParseAddr(expected) {
			t.Errorf("after discovering %s: got %s, expected %s", discovered, actual, expected)
		}
	}
}

func TestStreamReturnsFromTheTunnelOnceUDPWorks(t *testing.T) {
	viewer := startCluster(t).openViewer(dropAll)
	for _, expected := range []Transport{TransportHTTPS, TransportUDP} {
		if change := readUntil[TransportChange](viewer); change.Transport != expected {
			t.Fatalf("the transport changed to %s, expected %s", change.Transport, expected)
		}
		viewer.readSegments(6)
		viewer.socket.setFilter(passAll)
	}
	expectEventCount[Skip](viewer, 0)
}

func TestProbeWithoutAnswerKeepsTheSessionOnTheTunnel(t *testing.T) {
	viewer := startCluster(t).openViewer(dropAll)
	readUntil[TransportChange](viewer)
	var probeCount atomic.Int32
	viewer.socket.setFilter(func(_ netip.AddrPort, datagram []byte) bool {
		header, _ := wire.ParseHeader(datagram)
		return header.Type == wire.TypeFeedback && probeCount.Add(1) > 0
	})
	for probeCount.Load() < 2 {
		viewer.readSegments(1)
	}
	viewer.readSegments(4)
	expectEventCount[TransportChange](viewer, 1)
	expectEventCount[Skip](viewer, 0)
}

func TestUnstableUDPIsProbedLessOften(t *testing.T) {
	t.Parallel()
	var schedule probeSchedule
	now := time.Now()
	for _, step := range []struct{ udpDuration, expectedDelay time.Duration }{
		{0, time.Second}, {5 * time.Second, 15 * time.Second}, {5 * time.Second, time.Minute}, {5 * time.Second, 4 * time.Minute}, {time.Minute, time.Second},
	} {
		now = now.Add(step.udpDuration)
		schedule.recordFallback(now)
		now = now.Add(step.expectedDelay)
		if schedule.takeProbe(now.Add(-time.Millisecond)) || schedule.hasProbed() || !schedule.takeProbe(now) {
			t.Fatalf("after %v on UDP, the first probe is not due after exactly %v", step.udpDuration, step.expectedDelay)
		}
		schedule.returnTime = now
	}
}
