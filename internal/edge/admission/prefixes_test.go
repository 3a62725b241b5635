package admission

import (
	"net/netip"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

func openInPrefixes(ledger *Ledger, prefixCount int) (sessions []*Session) {
	for index := range byte(prefixCount) {
		prefix := getAddressPrefix(netip.AddrFrom4([4]byte{198, 18, index, 1}))
		sessions = append(sessions, ledger.Open(Request{Viewer: Viewer{Subject: prefix.String(), Prefix: prefix}, Floor: wireRates[0]}))
	}
	return sessions
}

func observeCongestion(ledger *Ledger, now time.Duration, sessions []*Session) Observation {
	for _, s := range sessions {
		ledger.RecordPath(now, s, PathSample{SentBytes: 2e5, DeliveredBytes: 1e5, HasVerdict: true, IsCongested: true})
	}
	return ledger.TakeObservation()
}

func TestPrefixDisputesCongestionOnlyWhileItTakesMedia(t *testing.T) {
	ledger := NewLedger(configuredCapacity, 100)
	sessions := openInPrefixes(ledger, 5)
	ledger.SetIdle(sessions[0], true)
	if observeCongestion(ledger, 0, sessions[1:]).isDisputed {
		t.Error("the prefix of an idle session disputed the congestion")
	}
	ledger.SetUncutCapacity(configuredCapacity)
	ledger.SetIdle(sessions[0], false)
	if observation := observeCongestion(ledger, time.Second, sessions[1:]); !observation.isDisputed || observation.undoneCutCount != 1 {
		t.Errorf("got %+v after the session resumed, expected a dispute and one undone cut", observation)
	}
}

func TestEvictionTakesCongestedPrefixesBeforeNewerViewers(t *testing.T) {
	ledger := NewLedger(configuredCapacity, 100)
	sessions := openInPrefixes(ledger, 12)
	observeCongestion(ledger, 0, sessions[:8])
	if ledger.Evict(0.5, wire.RefusalFull); countEvicted(sessions[2:8]) != 6 {
		t.Errorf("%d of the 6 newest congested sessions were evicted, and %d others", countEvicted(sessions[2:8]), countEvicted(sessions[8:]))
	}
}

func TestPrefixesWithoutATransferDisputeNewCongestionForASegmentInterval(t *testing.T) {
	for _, hasCleanTransfer := range []bool{false, true} {
		ledger := NewLedger(configuredCapacity, 100)
		sessions := openInPrefixes(ledger, 9)
		for index := range peakLength + 2 {
			now := time.Duration(index) * ObservationInterval
			if hasCleanTransfer && index == 4 {
				ledger.RecordPath(now, sessions[8], PathSample{SentBytes: 1e5, DeliveredBytes: 1e5, HasVerdict: true})
			}
			if isDisputed := observeCongestion(ledger, now, sessions[:6]).isDisputed; isDisputed != (hasCleanTransfer || index < peakLength) {
				t.Errorf("observation %d: isDisputed is %t with hasCleanTransfer=%t", index, isDisputed, hasCleanTransfer)
			}
		}
	}
}

func TestPrefixesOfASurgeDoNotDisputeLastingCongestion(t *testing.T) {
	ledger := NewLedger(configuredCapacity, 100)
	sessions := openInPrefixes(ledger, 10)
	observeCongestion(ledger, 0, sessions)
	if openInPrefixes(ledger, 13); observeCongestion(ledger, ObservationInterval, sessions).isDisputed {
		t.Error("three prefixes that joined during the congestion disputed it")
	}
}

func TestManyPrefixesThatBecomeCongestedTogetherNeedNotWaitForTheOthers(t *testing.T) {
	for _, wereCongested := range []bool{false, true} {
		ledger := NewLedger(configuredCapacity, 100)
		sessions := openInPrefixes(ledger, 80)
		for index, s := range sessions {
			ledger.RecordPath(0, s, PathSample{SentBytes: 1e5, DeliveredBytes: 1e5, HasVerdict: true, IsCongested: wereCongested && index < 20})
		}
		ledger.TakeObservation()
		if isDisputed := observeCongestion(ledger, ObservationInterval, sessions[:20]).isDisputed; isDisputed != wereCongested {
			t.Errorf("isDisputed is %t, expected it only for prefixes that were congested while the others were not", isDisputed)
		}
	}
}
