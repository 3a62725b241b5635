package hls

import (
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/edge/admission"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

func TestOnlyAQueueAtASharedRateCountsAgainstTheUplink(t *testing.T) {
	const baseRTT, linkRate = 20 * time.Millisecond, 20e6
	var estimator PathEstimator
	for _, step := range []struct {
		name     string
		rtt      time.Duration
		rate     float64
		expected admission.PathSample
	}{
		{"random loss", baseRTT, linkRate, admission.PathSample{SentBytes: 33_000, DeliveredBytes: 33_000, HasVerdict: true}},
		{"the viewer's own queue", 5 * baseRTT, linkRate, admission.PathSample{SentBytes: 30_000, DeliveredBytes: 30_000, IsQueued: true}},
		{"a shared queue", 5 * baseRTT, linkRate / 5, admission.PathSample{SentBytes: 33_000, DeliveredBytes: 30_000, HasVerdict: true, IsCongested: true, IsQueued: true}},
	} {
		actual := estimator.AddMeasurement(&viewerhttp.PathMeasurement{
			AcknowledgedLength: 30_000, RetransmittedLength: 3000, PacketLength: 1500, RTT: step.rtt, MinRTT: baseRTT, DeliveryRate: step.rate,
		})
		if actual != step.expected {
			t.Errorf("%s: sample %+v, expected %+v", step.name, actual, step.expected)
		}
	}
	if estimator.sentCount != 22 || estimator.lostCount != 2 || estimator.lowestRTT != baseRTT {
		t.Errorf("the network's sample is %+v, expected only the packets and the RTT without a queue", estimator)
	}
}

func TestAcknowledgedBytesCountInTheCapacityEstimate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startTestEdge(t, newTestSource(3, media.ContainerFMP4), ampleCapacity)
		edge.expectStatus(edge.issueTicket(), "0/live.m3u8", http.StatusOK)
		(*edge.pathObserver.Load()).ObservePath(viewerhttp.PathMeasurement{AcknowledgedLength: 30_000, PacketLength: 1500})
		expected := admission.Observation{ViewerCount: 1, SentBytes: 30_000, DeliveredBytes: 30_000}
		if actual := edge.options.Ledger.TakeObservation(admission.ObservationInterval); actual != expected {
			t.Errorf("observation %+v, expected %+v", actual, expected)
		}
	})
}

// observePath reports count copies of measurement, of a path with a round trip of 80 ms, for the latest session of e.
func (e *testEdge) observePath(count int, measurement viewerhttp.PathMeasurement) (maxPacingRate float64) {
	observer := *e.pathObserver.Load()
	measurement.PacketLength, measurement.MinRTT = 1500, 80*time.Millisecond
	measurement.RTT += measurement.MinRTT
	for range count {
		observer.ObservePath(measurement)
	}
	return observer.GetPathLimits().MaxRate
}

func TestSlowedLinkGetsALowerRateAndRendition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const queueDelay, slowRate = 150 * time.Millisecond, 1e6
		source := newTestSource(3, media.ContainerMPEGTS)
		edge := startTestEdge(t, source, ampleCapacity)
		ticket := edge.issueTicket()
		expectNextSegment := func(expected string) {
			t.Helper()
			appendEntry(source, media.ContainerMPEGTS, 0)
			synctest.Wait()
			if text := edge.getText(ticket, "2/live.m3u8"); !strings.HasSuffix(text, "\n"+expected+"\n") {
				t.Errorf("expected %s at the end of\n%s", expected, text)
			}
		}
		edge.getText(ticket, "2/live.m3u8")
		for name, measurement := range map[string]viewerhttp.PathMeasurement{
			"heavy loss without a queue": {AcknowledgedLength: 50_000, RetransmittedLength: 25_000, DeliveryRate: 8e6},
			"random loss in a queue":     {AcknowledgedLength: 50_000, RetransmittedLength: 4500, DeliveryRate: 8e6, RTT: queueDelay},
		} {
			if rate := edge.observePath(2*overflowMeasurementCount, measurement); rate != 0 {
				t.Errorf("%s: the limit is %.0f bit/s, expected none", name, rate)
			}
		}
		expectNextSegment("4.ts")
		overflow := viewerhttp.PathMeasurement{AcknowledgedLength: 6000, RetransmittedLength: 40_000, DeliveryRate: slowRate, RTT: queueDelay, BacklogDuration: 100 * time.Millisecond}
		if rate := edge.observePath(2*overflowMeasurementCount, overflow); rate < slowRate || rate > 1.2*slowRate {
			t.Errorf("the limit is %.0f bit/s, expected just above %.0f", rate, slowRate)
		}
		expectNextSegment("../1/5.ts")
		if rate := edge.observePath(10, viewerhttp.PathMeasurement{AcknowledgedLength: 6000, DeliveryRate: slowRate}); rate < 2*slowRate {
			t.Errorf("the limit is %.0f bit/s after 10 measurements without a queue, expected at least %.0f", rate, 2*slowRate)
		}
		time.Sleep(ceilingLifetime)
		if expectNextSegment("../1/6.ts"); edge.observePath(0, overflow) != 0 {
			t.Errorf("the limit remains after %s", ceilingLifetime)
		}
		edge.options.Ledger.TakeObservation(admission.ObservationInterval)
		edge.observePath(1, viewerhttp.PathMeasurement{AcknowledgedLength: 6000, DeliveryRate: slowRate, RTT: queueDelay})
		if observation := edge.options.Ledger.TakeObservation(admission.ObservationInterval); observation.CongestedCount != 0 {
			t.Errorf("the queue of the slowed link still counts against the uplink: %+v", observation)
		}
		edge.observePath(1, viewerhttp.PathMeasurement{AcknowledgedLength: 50_000, DeliveryRate: 8e6})
		expectNextSegment("7.ts")
	})
}

func TestLossyViewerIsMovedOnlyAfterALongOrSharedSilence(t *testing.T) {
	for name, test := range map[string]struct {
		lostLength, silentCount int
		expectedDelay           time.Duration
	}{"clean path": {0, 1, 0}, "lossy path": {1500, 1, lossySilenceMargin}, "several lossy paths": {1500, 3, 0}} {
		synctest.Test(t, func(t *testing.T) {
			edge := startTestEdge(t, newTestSource(3, media.ContainerMPEGTS), ampleCapacity)
			for index := range 20 {
				edge.getNewViewerText("0/live.m3u8")
				edge.observePath(10, viewerhttp.PathMeasurement{AcknowledgedLength: 30_000, RetransmittedLength: test.lostLength})
				if index < test.silentCount {
					edge.observePath(4, viewerhttp.PathMeasurement{RetransmittedLength: 1500, IsStalled: true})
				}
			}
			startTime := time.Now()
			for len(edge.GetStatus().Moves) == 0 && time.Since(startTime) < time.Minute {
				time.Sleep(sweepInterval / 4)
			}
			if delay, count := time.Since(startTime), len(edge.GetStatus().Moves); delay < test.expectedDelay || delay > test.expectedDelay+2*sweepInterval || count != test.silentCount {
				t.Errorf("%s: %d moves after %s, expected %d after %s", name, count, delay, test.silentCount, test.expectedDelay)
			}
		})
	}
}

func TestViewerWhoseOwnLinkIsTheLimitIsNotRebalanced(t *testing.T) {
	for linkRate, expected := range map[float64]bool{1e6: true, 8e6: false} {
		synctest.Test(t, func(t *testing.T) {
			edge := startTestEdge(t, newTestSource(3, media.ContainerMPEGTS), ampleCapacity)
			ticket := edge.issueTicket()
			edge.getText(ticket, "2/3.ts")
			edge.observePath(1, viewerhttp.PathMeasurement{AcknowledgedLength: 6000, DeliveryRate: linkRate})
			edge.getText(ticket, "2/live.m3u8")
			if isBusy := edge.sessions.listSessions()[0].admission.IsLinkBusy.Load(); isBusy != expected {
				t.Errorf("linkRate %g: IsLinkBusy is %t at 800 kbit/s, expected %t", linkRate, isBusy, expected)
			}
		})
	}
}

func TestViewersThatHaveLeftAreNoSharedSilence(t *testing.T) {
	for _, isClosed := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			edge := startTestEdge(t, newTestSource(3, media.ContainerMPEGTS), ampleCapacity)
			for range 3 {
				edge.getNewViewerText("0/live.m3u8")
			}
			time.Sleep(testIdleTimeout/idleSegmentCount + overdueMargin + sweepInterval)
			sessions := edge.sessions.listSessions()
			for _, s := range sessions {
				s.mutex.Lock()
				s.presence.isConnectionClosed = func() bool { return isClosed }
				s.mutex.Unlock()
			}
			if isShared := detectSharedSilence(time.Now(), sessions); isShared == isClosed {
				t.Errorf("isClosed is %t, and the silence is shared: %t", isClosed, isShared)
			}
		})
	}
}
