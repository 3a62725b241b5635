package viewerhttp

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/transport/pacing"
)

// packetHeaderLength is the length of the IPv4 and TCP headers, with the timestamp option.
const packetHeaderLength = 52

// account compares the bytes that were charged for one connection with those that the kernel has sent. It is safe for concurrent use.
type account struct {
	mutex sync.Mutex
	// chargedLength counts the charges since the previous reconciliation, and the next fields are the kernel's counters at that time.
	chargedLength                   int
	sentLength, retransmittedLength uint64
	packetCount                     uint32
	// refusedLength is the part of sentLength that has never left the machine.
	refusedLength int
	// creditLength is the part of all charges that no write has consumed.
	creditLength int
	// progressTime is the latest reconciliation that found a new deliveredCount, or zero while no data is pending.
	progressTime   time.Time
	deliveredCount uint32
	sentBytes      sentByteState
}

// correction is the result of a reconciliation.
type correction struct {
	// unchargedLength is negative if the kernel has sent less than was charged.
	unchargedLength     int
	retransmittedLength int
}

func (c *correction) add(other correction) {
	c.unchargedLength += other.unchargedLength
	c.retransmittedLength += other.retransmittedLength
}

func (a *account) addCharge(byteCount int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.chargedLength += byteCount
	a.creditLength += byteCount
}

// getChargedLength returns the charges since the previous reconciliation.
func (a *account) getChargedLength() int {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.chargedLength
}

// consumeCredit returns how many of byteCount bytes no charge covers.
func (a *account) consumeCredit(byteCount int) int {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	coveredLength := min(a.creditLength, byteCount)
	a.creditLength -= coveredLength
	return byteCount - coveredLength
}

// reconcileCharges covers the time since its previous call. It ignores an info that is older than the previous one,
// and the zero value of a closed connection.
func (a *account) reconcileCharges(info *unix.TCPInfo) correction {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if info.Bytes_sent == 0 || info.Bytes_sent < a.sentLength {
		return correction{}
	}
	packetCount := int(int32(info.Segs_out - a.packetCount))
	wireLength := int(info.Bytes_sent-a.sentLength) + packetHeaderLength*packetCount
	// The kernel counts a packet that the machine's own queue refuses, and again at each later attempt, but as no retransmission.
	// A reset clears Unacked, so the packets in flight would then pass for such ones.
	if payloadLength := int(info.Snd_mss); payloadLength > 0 && info.State != unix.BPF_TCP_CLOSE {
		refusedLength := max(int(info.Bytes_sent-info.Bytes_retrans)-int(info.Bytes_acked)-int(info.Unacked)*payloadLength, a.refusedLength)
		wireLength -= (refusedLength - a.refusedLength) * (payloadLength + packetHeaderLength) / payloadLength
		a.refusedLength = refusedLength
	}
	a.sentBytes.addPackets(packetCount, max(wireLength, 0))
	result := correction{wireLength - a.chargedLength, int(info.Bytes_retrans - a.retransmittedLength)}
	a.chargedLength, a.sentLength, a.retransmittedLength, a.packetCount = 0, info.Bytes_sent, info.Bytes_retrans, info.Segs_out
	return result
}

// measureStalledLength returns the IP bytes that the kernel holds for a peer that has acknowledged nothing for two round trips, and otherwise 0.
func (a *account) measureStalledLength(now time.Time, info *unix.TCPInfo) int {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	pendingLength := int(info.Notsent_bytes) + max(int(info.Unacked)-int(info.Sacked), 0)*int(info.Snd_mss)
	switch {
	case pendingLength == 0:
		a.progressTime = time.Time{}
	case a.progressTime.IsZero() || info.Delivered != a.deliveredCount:
		a.progressTime, a.deliveredCount = now, info.Delivered
	case now.Sub(a.progressTime) > 2*time.Duration(info.Rtt)*time.Microsecond:
		return int(pacing.TLSOverheadFactor * float64(pendingLength))
	}
	return 0
}

// getStallDuration returns for how long the peer has acknowledged nothing of the pending data, as of measureStalledLength.
func (a *account) getStallDuration(now time.Time) time.Duration {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.progressTime.IsZero() {
		return 0
	}
	return now.Sub(a.progressTime)
}
