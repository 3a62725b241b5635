package hls

import (
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/edge/admission"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

func TestOnlyAQueueAtASharedRateCountsAgainstTheUplink(t *testing.T) {
	const baseRTT, linkRate = 20 * time.Millisecond, 20e6
	var estimator pathEstimator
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
		actual := estimator.addMeasurement(&viewerhttp.PathMeasurement{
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
