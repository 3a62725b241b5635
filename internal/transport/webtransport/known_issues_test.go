package webtransport

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestFewAddressesLeaveConnectionsToOthers(t *testing.T) {
	const maxCount, addressCount = 400, 4
	l, now, address := newLimits(func() int { return maxCount }), time.Now(), netip.MustParseAddr("192.0.2.1")
	for range addressCount {
		for range maxCount {
			now = now.Add(10 * time.Millisecond)
			l.acquireConnection(now, address, l.needsProof(now))
		}
		address = address.Next()
	}
	testutil.ExpectFailure(t, "few-addresses-fill-webtransport", func() error {
		if l.acquireConnection(now.Add(time.Second), address, true) == nil {
			return fmt.Errorf("a proven address is refused while %d others hold %d connections", addressCount, l.count)
		}
		return nil
	})
}
