package webtransport

import (
	"net/netip"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/bolero-sports/spillway/internal/transport/owners"
)

const (
	// maxHandshakeRate is per second. A refused browser plays over HLS.
	maxHandshakeRate  = 300
	maxHandshakeBurst = 100
	// One address holds at most a quarter of the connections, and at most maxAddressCount.
	// Each counts for at least minHoldDuration, which also bounds the address's share of the handshakes.
	maxAddressCount = 64
	minHoldDuration = time.Second
)

// limits keeps one sender, with its own or with forged addresses, from taking all connections or
// handshakes. Unproven addresses get half of each. Beyond that, a browser first answers a QUIC Retry.
type limits struct {
	getMaxCount func() int
	handshakes  *rate.Limiter

	mutex sync.Mutex
	count int
	// provenCounts holds the connections of each proven IPv4 address or IPv6 /64.
	provenCounts map[netip.Prefix]int
}

func newLimits(getMaxCount func() int) *limits {
	return &limits{getMaxCount: getMaxCount, handshakes: rate.NewLimiter(maxHandshakeRate, maxHandshakeBurst), provenCounts: map[netip.Prefix]int{}}
}

func (l *limits) needsProof(now time.Time) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return 2*l.count >= l.getMaxCount() || l.handshakes.TokensAt(now) < maxHandshakeBurst/2
}

// acquireConnection returns nil if the connection must be refused.
func (l *limits) acquireConnection(now time.Time, address netip.Addr, isProven bool) (release func()) {
	prefix := owners.GetSourcePrefix(address)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// An address's share falls with what is left, so several addresses together leave some of each too.
	freeCount := l.getMaxCount() - l.count
	share := min(l.getMaxCount()/4, maxAddressCount, freeCount, int(4*(l.handshakes.TokensAt(now)-1)))
	if freeCount <= 0 || isProven && l.provenCounts[prefix] >= max(1, share) || !l.handshakes.AllowN(now, 1) {
		return nil
	}
	if l.count++; isProven {
		l.provenCounts[prefix]++
	}
	return func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if l.count--; isProven {
			l.provenCounts[prefix]--
		}
		if l.provenCounts[prefix] == 0 {
			delete(l.provenCounts, prefix)
		}
	}
}
