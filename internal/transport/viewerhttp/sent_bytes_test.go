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
