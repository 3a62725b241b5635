package audience

import (
	"math"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/qoe"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

var testTicket = &auth.Ticket{Channel: "final", Subject: "fan-7"}

func sumCumulative(collector *Collector, now time.Duration) qoe.Summary {
	return qoe.SumGroups(collector.ListCumulative(now))
}

func TestLostRepeatedAndReorderedReportsCountOnce(t *testing.T) {
	var record Record
	collector := Collector{HandleRecord: func(ended *Record) bool { record = *ended; return true }}
	session := collector.OpenSession(0, testTicket, wire.PlayerNative)
	for index, second := range []uint32{1, 1, 4, 3, 10} {
		session.AddReport(time.Duration(6+index)*time.Second, &wire.PlaybackReport{
			IsPresent: true, Player: wire.PlayerBrowser, StartTime: 3 * time.Second, Bitrate: 2e6, Lag: 4 * time.Second, IsFrozen: true,
			PlaybackCounters: wire.PlaybackCounters{WatchMilliseconds: 1000 * second, StallMilliseconds: 100 * second, StallCount: second / 4, RefusalCount: 2},
		}, 8e6)
	}
	expected := qoe.Group{Key: qoe.Key{Channel: "final", Player: "browser"}, Summary: qoe.Summary{ViewerCount: 1, FrozenCount: 1, Totals: qoe.Totals{
		StartMilliseconds: 3000, RefusedStartCount: 1, WatchMilliseconds: 10_000, StallMilliseconds: 1000, StallCount: 2,
		PlayedKilobits: 18_000, LiveMilliseconds: 10_000, LagIntegral: 40e6,
	}}}
	expected.StartTimes.Observe(3 * time.Second)
	if groups := collector.ListRecent(11 * time.Second); len(groups) != 1 || groups[0] != expected {
		t.Errorf("groups are %+v, expected %+v", groups, expected)
	}
	session.Close(12*time.Second, "closed")
	if sum := sumCumulative(&collector, 12*time.Second); sum.ViewerCount != 0 || sum.FrozenCount != 0 {
		t.Errorf("%d viewers and %d frozen ones remain after the end of the session", sum.ViewerCount, sum.FrozenCount)
	}
	if record.Subject != "fan-7" || record.Duration != 12*time.Second || record.StallMilliseconds != 1000 || record.RefusalCount != 2 || !record.IsFrozen {
		t.Errorf("unexpected record %+v", record)
	}
}

func TestFalseReportsHaveTheWeightOfOneViewer(t *testing.T) {
	const duration = 10 * time.Minute
	for _, claimed := range []uint32{math.MaxInt32, math.MaxUint32, 1 << 24} {
		var collector Collector
		session := collector.OpenSession(0, testTicket, wire.PlayerNative)
		for index := range uint32(60_000) {
			value := claimed * (index + 1)
			session.AddReport(time.Duration(index)*duration/60_000, &wire.PlaybackReport{
				IsPresent: true, Reason: wire.JoinReason(1 + index%3), Player: wire.PlayerKind(index % 2), IsFrozen: index%2 == 1,
				StartTime: 1000 * time.Hour, Bitrate: math.MaxInt64, Lag: 1000 * time.Hour,
				PlaybackCounters: wire.PlaybackCounters{
					WatchMilliseconds: value, StallMilliseconds: value * (index % 2), StallCount: value, SkippedSegmentCount: value, JumpCount: value,
				},
			}, 8e6)
		}
		sum, maxMilliseconds := sumCumulative(&collector, duration), (duration + time.Minute).Milliseconds()
		if sum.ViewerCount != 1 || sum.FrozenCount != 1 || sum.StartTimes.GetCount() != 1 || sum.StartMilliseconds != maxStartTime.Milliseconds() ||
			sum.FailoverCount+sum.LeaveCount+sum.RebalanceCount != 1 || sum.LagIntegral != 0 ||
			max(sum.WatchMilliseconds, sum.StallMilliseconds, sum.PlayedKilobits/8) > maxMilliseconds ||
			max(sum.StallCount, sum.SkippedSegmentCount, sum.JumpCount) > maxMilliseconds/minEventInterval.Milliseconds() {
			t.Errorf("steps of %d gave %+v", claimed, sum)
		}
	}
}

func TestASilentViewerCannotSaveUpItsWeight(t *testing.T) {
	var collector Collector
	session := collector.OpenSession(0, testTicket, wire.PlayerNative)
	for index := range uint32(120) {
		value := 30_000 * (index + 1)
		session.AddReport(time.Hour, &wire.PlaybackReport{IsPresent: true, PlaybackCounters: wire.PlaybackCounters{
			WatchMilliseconds: value, StallMilliseconds: value, StallCount: value,
		}}, 8e6)
	}
	sum := sumCumulative(&collector, time.Hour)
	if limit := 2 * maxCarriedDuration; max(sum.WatchMilliseconds, sum.StallMilliseconds) > limit.Milliseconds() || sum.StallCount > int64(limit/minEventInterval) {
		t.Errorf("reports at one moment added %+v", sum)
	}
}

// BenchmarkReport measures one report of one of an edge's viewers.
func BenchmarkReport(b *testing.B) {
	var collector Collector
	session := collector.OpenSession(0, testTicket, wire.PlayerNative)
	report := wire.PlaybackReport{IsPresent: true, Bitrate: 5e6, Lag: 4 * time.Second}
	for now := time.Duration(0); b.Loop(); now += 400 * time.Microsecond {
		report.WatchMilliseconds = uint32(now.Milliseconds())
		session.AddReport(now, &report, 8e6)
	}
}

func TestSkippedMediaStopsCountingSoonAfterTheJump(t *testing.T) {
	var collector Collector
	session := collector.OpenSession(0, testTicket, wire.PlayerNative)
	for second := range uint32(15) {
		now := time.Duration(second) * time.Second
		session.AddReport(now, &wire.PlaybackReport{IsPresent: true, PlaybackCounters: wire.PlaybackCounters{
			WatchMilliseconds: 1000 * second, StallMilliseconds: 300_000, SkippedSegmentCount: 150,
		}}, 8e6)
		// The mean bitrate divides by the difference, so an excess would raise that of other viewers.
		if sum := qoe.SumGroups(collector.ListRecent(now)); sum.StallMilliseconds > sum.WatchMilliseconds {
			t.Fatalf("at %v, got a stall of %d ms in %d ms", now, sum.StallMilliseconds, sum.WatchMilliseconds)
		}
	}
	if sum := qoe.SumGroups(collector.ListRecent(14 * time.Second)); sum.StallMilliseconds != 0 || sum.SkippedSegmentCount != 0 || sum.WatchMilliseconds == 0 {
		t.Errorf("14 s after the jump, got %+v, expected only watch time", sum.Totals)
	}
}
