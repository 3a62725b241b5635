package audience

import (
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/edge/admission"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

const resumeTime = 11 * time.Second

func TestResumedEdgeCountsOnlyViewersThatMakeContactAgain(t *testing.T) {
	for _, isHeartbeatFirst := range []bool{false, true} {
		collector := Collector{Clock: new(admission.Clock)}
		moved, remaining := collector.OpenSession(0, testTicket, wire.PlayerNative), collector.OpenSession(0, testTicket, wire.PlayerNative)
		reportStall := func(session *Session, now time.Duration, milliseconds uint32) {
			session.RecordContact(now)
			session.AddReport(now, &wire.PlaybackReport{IsPresent: true, IsFrozen: true, PlaybackCounters: wire.PlaybackCounters{
				WatchMilliseconds: milliseconds, StallMilliseconds: milliseconds,
			}}, 8e6)
		}
		collector.Clock.Advance(time.Second)
		if isHeartbeatFirst {
			collector.Clock.Advance(resumeTime)
		}
		reportStall(moved, resumeTime, 700)
		reportStall(remaining, resumeTime, 5000)
		if sum := sumCumulative(&collector, resumeTime); sum.ViewerCount != 0 || sum.StallMilliseconds != 0 || collector.IsComplete(resumeTime) {
			t.Errorf("queued reports gave %+v, expected an empty and incomplete audience", sum)
		}
		endTime := resumeTime + queueDrainTime + recountDuration
		for now := resumeTime; now <= endTime; now += time.Second {
			collector.Clock.Advance(now)
			reportStall(remaining, now, 6000)
		}
		if sum := sumCumulative(&collector, endTime); sum.ViewerCount != 1 || sum.FrozenCount != 1 || sum.StallMilliseconds != 6000 || !collector.IsComplete(endTime) {
			t.Errorf("got %+v, expected a complete audience of 1 viewer with a stall of 6000 ms", sum)
		}
	}
}

func TestRequestsQueuedDuringASuspensionAddNoViewerAndNoStall(t *testing.T) {
	arriving := &playerScript{}
	for name, s := range map[string]*playerScript{"playing": startPlayer(""), "arriving": arriving} {
		s.collector.Clock = new(admission.Clock)
		s.collector.Clock.Advance(time.Second)
		s.collector.Clock.Advance(resumeTime)
		s.now, s.newest = resumeTime, 16
		if s == arriving {
			s.StockPlayer = NewStockPlayer(s.collector.OpenSession(s.now, testTicket, wire.PlayerHLS), wire.ReasonFailover)
		}
		viewerCount := s.sendRequest(11, time.Second, "").ViewerCount
		s.Close(s.now, "timeout")
		if sum := sumCumulative(&s.collector, s.now); viewerCount != 0 || sum.StallMilliseconds != 0 || sum.FailoverCount != 0 {
			t.Errorf("the %s player gave %d viewers and %+v, expected no viewer, stall or move", name, viewerCount, sum)
		}
	}
}
