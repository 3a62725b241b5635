package viewerhttp

import (
	"fmt"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/testutil"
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
	var a account
	var reportedLength int64
	a.sentBytes.continuesResponse, a.sentBytes.reportUncounted = true, func(byteCount int64) { reportedLength += byteCount }
	a.reconcileCharges(&unix.TCPInfo{Snd_mss: 1000, Bytes_sent: 100_000, Bytes_acked: 100_000, Segs_out: 100})
	const expected = 100 * (1000 + packetHeaderLength)
	testutil.ExpectFailure(t, "second-crash-loses-continued-bytes", "before the connection's end", func() error {
		if reportedLength == 0 {
			return fmt.Errorf("none of %d bytes is reported before the connection's end", expected)
		}
		return nil
	})
	if a.reportUncountedBytes(); reportedLength != expected {
		t.Errorf("%d bytes are reported at the end, expected %d", reportedLength, expected)
	}
}
