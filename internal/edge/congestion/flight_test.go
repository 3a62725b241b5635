package congestion

import (
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/linkmeter"
)

// At the estimated link rate, the lost packets would take longer than the period of a wire.Timestamp.
func TestWindowOpensAfterALongFlightIsLost(t *testing.T) {
	t.Parallel()
	controller := NewController(0, Prior{Rate: 1e6, BurstLimit: MaxBurstCount, RTT: 20 * time.Millisecond})
	for range 100 {
		controller.StartBurst(time.Second, 10, 1200)
	}
	for now := time.Second; controller.IsWindowFull(); now += linkmeter.ReportInterval {
		if now > 5*time.Second {
			t.Fatal("IsWindowFull is true after 4 s of reports without symbols, expected false")
		}
		controller.HandleReport(now, &linkmeter.Measurement{})
	}
}
