package hls

import (
	"net/http"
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
		{"the viewer's own queue", 5 * baseRTT, linkRate, admission.PathSample{SentBytes: 30_000, DeliveredBytes: 30_000}},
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
		if actual := edge.options.Ledger.TakeObservation(); actual != expected {
			t.Errorf("observation %+v, expected %+v", actual, expected)
		}
	})
}
