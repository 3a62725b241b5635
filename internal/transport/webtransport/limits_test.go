package webtransport

import (
	"errors"
	"net/netip"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestOneSenderLeavesConnectionsAndHandshakesToOthers(t *testing.T) {
	for _, maxCount := range []int{40, 3000} {
		l, now, sender := newLimits(func() int { return maxCount }), time.Now(), netip.MustParseAddr("2001:db8::1")
		var releases []func()
		for range 2000 {
			now, sender = now.Add(minHoldDuration/2000), sender.Next()
			if release := l.acquireConnection(now, sender, l.needsProof(now)); release != nil {
				releases = append(releases, release)
			}
		}
		release := l.acquireConnection(now, netip.MustParseAddr("192.0.2.1"), l.needsProof(now))
		if release == nil {
			t.Fatalf("another address is refused after one sender took %d of %d connections", len(releases), maxCount)
		}
		for _, release := range append(releases, release) {
			release()
		}
		if l.count != 0 || len(l.provenCounts) != 0 {
			t.Errorf("%d connections and the addresses %v remain after all were released", l.count, l.provenCounts)
		}
	}
}

func TestFewAddressesLeaveConnectionsAndHandshakesToOthers(t *testing.T) {
	for _, test := range []struct {
		maxCount, addressCount int
		interval               time.Duration
	}{{400, 4, 10 * time.Millisecond}, {400, 20, 10 * time.Millisecond}, {40_000, 8, 500 * time.Microsecond}} {
		l, now := newLimits(func() int { return test.maxCount }), time.Now()
		for index := range 2000 {
			now = now.Add(test.interval)
			l.acquireConnection(now, netip.AddrFrom4([4]byte{192, 0, 2, byte(index % test.addressCount)}), l.needsProof(now))
		}
		if l.acquireConnection(now, netip.MustParseAddr("198.51.100.1"), true) == nil {
			t.Errorf("%+v: a proven address is refused while the others hold %d connections", test, l.count)
		}
	}
}

// See journal/bug-many-addresses-take-connections.md.
func TestManyAddressesWithoutATokenLeaveAConnectionToAViewer(t *testing.T) {
	const maxCount = 400
	l, now, sender := newLimits(func() int { return maxCount }), time.Now(), netip.MustParseAddr("198.18.0.0")
	for range maxCount {
		now, sender = now.Add(10*time.Millisecond), sender.Next()
		l.acquireConnection(now, sender, true)
	}
	testutil.ExpectFailure(t, "many-addresses-take-webtransport-connections", "is refused", func() error {
		if l.acquireConnection(now, netip.MustParseAddr("192.0.2.1"), true) == nil {
			return errors.New("a viewer is refused while as many addresses as connections hold one each")
		}
		return nil
	})
}
