package viewerhttp

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// maxUntrackedPacketCount covers a playlist and the alert that ends TLS.
	maxUntrackedPacketCount = 2
	// A connection lingers for at most maxLingerDuration, and for lingerStallTimeout without an acknowledgement.
	maxLingerDuration, lingerStallTimeout = 30 * time.Second, 3 * time.Second
)

// lingerSet holds the closed connections of a listener for which the kernel still sends. They keep their descriptors and their
// slots in the connection limit, because only a descriptor shows the packets that count for the bill and the capacity.
// The zero value is ready for concurrent use.
type lingerSet struct {
	mutex     sync.Mutex
	deadlines map[*viewerConnection]time.Time
	// isClosed is set once connections may pass to another process, which a FIN would prevent.
	isClosed bool
}

// addConnection sends a FIN after the pending data. It returns false if the caller must release the connection at once.
func (s *lingerSet) addConnection(connection *viewerConnection) (isAdded bool) {
	info := connection.getTCPInfo()
	if info.State == unix.BPF_TCP_CLOSE || info.Notsent_bytes == 0 && info.Unacked <= maxUntrackedPacketCount {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return false
	}
	_ = connection.socket.Control(func(descriptor uintptr) { // It fails only for a closed socket.
		// With SO_LINGER, the close must be a reset. The shutdown also ends each read and write in progress.
		linger, err := unix.GetsockoptLinger(int(descriptor), unix.SOL_SOCKET, unix.SO_LINGER)
		isAdded = err == nil && linger.Onoff == 0 && unix.Shutdown(int(descriptor), unix.SHUT_RDWR) == nil
	})
	if isAdded {
		if s.deadlines == nil {
			s.deadlines = map[*viewerConnection]time.Time{}
		}
		s.deadlines[connection] = time.Now().Add(maxLingerDuration)
	}
	return isAdded
}

// releaseIfDone follows each reconciliation of a closed connection.
func (s *lingerSet) releaseIfDone(connection *viewerConnection, now time.Time, hasPendingData bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	deadline, isLingering := s.deadlines[connection]
	if isLingering && (!hasPendingData || now.After(deadline) || connection.account.getStallDuration(now) > lingerStallTimeout) {
		delete(s.deadlines, connection)
		_ = connection.releaseSocket() // Close has returned.
	}
}

// releaseAll counts the unsent bytes before the last session records are written.
func (s *lingerSet) releaseAll() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for connection := range s.deadlines {
		_ = connection.releaseSocket() // Close has returned.
	}
	s.deadlines, s.isClosed = nil, true
}

// IsDraining implements httpsconn.Draining. An open connection keeps its checkpoint, so after a crash the next process counts
// its remaining bytes, which it cannot do for a lingering one. A stalled one does not linger, and is counted at its close.
func (c *viewerConnection) IsDraining() bool {
	return c.meter != nil && c.isAuthenticated.Load() && c.getTCPInfo().Notsent_bytes > 0 && c.account.getStallDuration(time.Now()) <= lingerStallTimeout
}
