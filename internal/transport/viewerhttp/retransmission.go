package viewerhttp

import "golang.org/x/sys/unix"

// minSpuriousCount retransmissions without a loss are more than a lost acknowledgement explains.
const minSpuriousCount = 2

// retransmissionCounts divides a connection's retransmitted packets into those that were lost, and those that arrived twice.
type retransmissionCounts struct {
	// totalCount and duplicateCount are the kernel's. The network can duplicate packets too, so spuriousCount is at most totalCount.
	totalCount, duplicateCount, spuriousCount uint32
	// lostCount never falls. A duplicate report that follows its measurement cancels the next retransmission.
	lostCount uint32
}

// takeSpuriousFraction returns the part of the retransmissions since the previous call that was no loss.
func (r *retransmissionCounts) takeSpuriousFraction(info *unix.TCPInfo) float64 {
	previous := *r
	r.totalCount, r.duplicateCount = info.Total_retrans, info.Dsack_dups
	r.spuriousCount = min(r.spuriousCount+r.duplicateCount-previous.duplicateCount, r.totalCount)
	r.lostCount = max(r.lostCount, r.totalCount-r.spuriousCount)
	if r.totalCount == previous.totalCount {
		return 0
	}
	return 1 - float64(r.lostCount-previous.lostCount)/float64(r.totalCount-previous.totalCount)
}

func (r *retransmissionCounts) isMostlySpurious() bool {
	return r.spuriousCount >= minSpuriousCount && 2*r.spuriousCount > r.totalCount
}

func (c *viewerConnection) setRetransmissionTimeout(isKernelDefault bool) {
	timeout := minRetransmissionTimeout
	if isKernelDefault {
		timeout = kernelRetransmissionTimeout
	}
	_ = c.socket.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(timeout.Microseconds())) // Listen has reported an older kernel.
	})
}
