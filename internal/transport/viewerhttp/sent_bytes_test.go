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
	a.sentBytes.skipQueuedBytes(&info)
	a.sentBytes.counter.Store(&counter)
	for _, expected := range []int64{0, 20 * (1000 + packetHeaderLength)} {
		info.Bytes_sent, info.Bytes_acked, info.Segs_out = info.Bytes_sent+60_000, info.Bytes_acked+60_000, info.Segs_out+60
		if a.reconcileCharges(&info); counter.Load() != expected {
			t.Errorf("counted %d bytes at Bytes_sent = %d, expected %d", counter.Load(), info.Bytes_sent, expected)
		}
	}
}
