package hls

import (
	"testing"

	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

func TestSpuriousRetransmissionIsNoLoss(t *testing.T) {
	var path PathEstimator
	path.AddMeasurement(&viewerhttp.PathMeasurement{AcknowledgedLength: 150_000, RetransmittedLength: 4500, SpuriousLength: 3000, PacketLength: 1500})
	if path.lostCount != 1 {
		t.Errorf("%v packets count as lost, expected 1", path.lostCount)
	}
}
