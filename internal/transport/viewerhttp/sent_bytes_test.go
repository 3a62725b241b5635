package viewerhttp

import (
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"
)

func TestBytesThatAFormerProcessHasQueuedAreNotCountedAgain(t *testing.T) {
	var a account
	var counter atomic.Int64
	info := unix.TCPInfo{Snd_mss: 1000, Bytes_sent: 5000, Bytes_acked: 5000, Segs_out: 5, Notsent_bytes: 100_000}
	a.reconcileCharges(&info)
	a.sentBytes.skipQueuedBytes(&info, 0)
	a.sentBytes.counter.Store(&counter)
	for _, expected := range []int64{0, 20 * (1000 + packetHeaderLength)} {
		info.Bytes_sent, info.Bytes_acked, info.Segs_out = info.Bytes_sent+60_000, info.Bytes_acked+60_000, info.Segs_out+60
		if a.reconcileCharges(&info); counter.Load() != expected {
			t.Errorf("counted %d bytes at Bytes_sent = %d, expected %d", counter.Load(), info.Bytes_sent, expected)
		}
	}
}

func TestBytesThatACrashedProcessHasQueuedAreCounted(t *testing.T) {
	for uncountedLength, expectedPacketCount := range map[uint64]int64{30_000: 30, 100_000: 100, 1 << 32: 100} {
		var a account
		var counter atomic.Int64
		info := unix.TCPInfo{Snd_mss: 1000, Bytes_sent: 5000, Bytes_acked: 5000, Segs_out: 5, Notsent_bytes: 100_000}
		a.reconcileCharges(&info)
		a.sentBytes.skipQueuedBytes(&info, uncountedLength)
		a.sentBytes.counter.Store(&counter)
		a.reconcileCharges(&unix.TCPInfo{Snd_mss: 1000, Bytes_sent: 105_000, Bytes_acked: 105_000, Segs_out: 105})
		if expected := expectedPacketCount * (1000 + packetHeaderLength); counter.Load() != expected {
			t.Errorf("counted %d bytes with uncountedLength = %d, expected %d", counter.Load(), uncountedLength, expected)
		}
	}
}

// A crash is the absence of any further call. See journal/bug-crash-loses-billed-bytes.md.
func TestContinuedResponseWithoutASessionIsReportedBeforeItsEnd(t *testing.T) {
	const packetLength = 1000 + packetHeaderLength
	for _, isAdmittedLater := range []bool{false, true} {
		var a account
		var counter atomic.Int64
		var reportedLength, endCount int64
		isDue := false
		a.sentBytes.reportUncounted = func(byteCount int64, isLast bool) bool {
			if isLast {
				endCount++
			}
			if isDue || isLast {
				reportedLength += byteCount
			}
			return isDue || isLast
		}
		for index, expectedPacketCount := range []int64{0, 200, 200} {
			packetCount := 100 * uint64(index+1)
			isDue = index == 1
			a.reconcileCharges(&unix.TCPInfo{Snd_mss: 1000, Bytes_sent: 1000 * packetCount, Bytes_acked: 1000 * packetCount, Segs_out: uint32(packetCount)})
			if reportedLength != expectedPacketCount*packetLength {
				t.Errorf("%d bytes are reported after %d packets, expected %d", reportedLength, packetCount, expectedPacketCount*packetLength)
			}
		}
		expectedReported, expectedCounted := int64(400*packetLength), int64(0)
		if isAdmittedLater {
			a.sentBytes.counter.Store(&counter)
			expectedReported, expectedCounted = 200*packetLength, 200*packetLength
		}
		a.reconcileCharges(&unix.TCPInfo{Snd_mss: 1000, Bytes_sent: 400_000, Bytes_acked: 400_000, Segs_out: 400})
		a.reportUncountedBytes()
		if a.reportUncountedBytes(); reportedLength != expectedReported || counter.Load() != expectedCounted || endCount != 1 {
			t.Errorf("got %d reported bytes, %d counted ones and %d ends, expected %d, %d and 1", reportedLength, counter.Load(), endCount, expectedReported, expectedCounted)
		}
	}
}
