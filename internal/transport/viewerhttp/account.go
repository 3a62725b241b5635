package viewerhttp

import (
	"sync"

	"golang.org/x/sys/unix"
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
	// creditLength is the part of all charges that no write has consumed.
	creditLength int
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
	wireLength := int(info.Bytes_sent-a.sentLength) + packetHeaderLength*int(int32(info.Segs_out-a.packetCount))
	result := correction{wireLength - a.chargedLength, int(info.Bytes_retrans - a.retransmittedLength)}
	a.chargedLength, a.sentLength, a.retransmittedLength, a.packetCount = 0, info.Bytes_sent, info.Bytes_retrans, info.Segs_out
	return result
}
