package viewerhttp

import (
	"net/http"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/transport/httpsconn"
)

// CountSentBytes makes the Meter add to counter the IP bytes that the kernel sends on the request's connection, with
// retransmissions, until a call names another counter. The first counter also gets the earlier bytes, such as the handshake.
func CountSentBytes(request *http.Request, counter *atomic.Int64) {
	connection, ok := httpsconn.GetConnection(request).(*viewerConnection)
	if !ok || connection.meter == nil || connection.account.sentBytes.counter.Load() == counter {
		return
	}
	info := connection.getTCPInfo()
	connection.meter.applyCorrection(connection.account.reconcileCharges(&info))
	connection.account.mutex.Lock()
	defer connection.account.mutex.Unlock()
	connection.account.sentBytes.counter.Store(counter)
	connection.account.sentBytes.extraHeaderLength = wire.GetIPOverhead(GetRemoteAddress(request).Addr()) - wire.IPOverhead
}

// ReportUncountedBytes makes a connection that finishes another process's response offer report the bytes that no counter of
// CountSentBytes has got, at each reconciliation until it ends or has a counter. It does nothing for any other connection.
// Bytes that report does not accept are offered again, or go to that counter. report must not block, and is never called concurrently.
func ReportUncountedBytes(request *http.Request, report func(byteCount int64, isLast bool) (isAccepted bool)) {
	if connection, ok := httpsconn.GetConnection(request).(*viewerConnection); ok && connection.account.sentBytes.continuesResponse {
		connection.account.mutex.Lock()
		defer connection.account.mutex.Unlock()
		connection.account.sentBytes.reportUncounted = report
		connection.account.sentBytes.extraHeaderLength = wire.GetIPOverhead(GetRemoteAddress(request).Addr()) - wire.IPOverhead
	}
}

// reportUncountedBytes follows the last reconciliation.
func (a *account) reportUncountedBytes() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.sentBytes.offerUncountedBytes(true)
}

// sentByteState is the state of CountSentBytes. The account's mutex guards its changes.
type sentByteState struct {
	counter atomic.Pointer[atomic.Int64]
	// pendingLength awaits the first counter, and is negative after skipQueuedBytes. extraHeaderLength is what IPv6 adds to a packet.
	pendingLength, extraHeaderLength int
	// continuesResponse is constant. reportUncounted is from ReportUncountedBytes.
	continuesResponse bool
	reportUncounted   func(byteCount int64, isLast bool) (isAccepted bool)
}

// skipQueuedBytes begins the count behind the unsent bytes that reconcileClosing has counted in a former process.
// Those are all but the last uncountedLength, which a process has written before its crash.
func (s *sentByteState) skipQueuedBytes(info *unix.TCPInfo, uncountedLength uint64) {
	length := info.Notsent_bytes - uint32(min(uncountedLength, uint64(info.Notsent_bytes)))
	s.pendingLength = -int(length) - packetHeaderLength*int(length/max(info.Snd_mss, 1))
}

// addPackets counts packetCount packets that would have wireLength bytes in IPv4.
func (s *sentByteState) addPackets(packetCount, wireLength int) {
	s.pendingLength += wireLength + packetCount*s.extraHeaderLength
	if counter := s.counter.Load(); counter != nil && s.pendingLength > 0 {
		counter.Add(int64(s.pendingLength))
		s.pendingLength = 0
	}
	s.offerUncountedBytes(s.counter.Load() != nil)
}

func (s *sentByteState) offerUncountedBytes(isLast bool) {
	if length := max(s.pendingLength, 0); s.reportUncounted != nil && (length > 0 || isLast) && s.reportUncounted(int64(length), isLast) {
		s.pendingLength -= length
	}
	if isLast {
		s.reportUncounted = nil
	}
}
