package webtransport

import (
	"net/netip"
	"testing"
	"time"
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
