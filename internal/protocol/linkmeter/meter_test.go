package linkmeter

import (
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

func TestPairsOfSymbolsMeasureTheLink(t *testing.T) {
	var meter Meter
	var measurement wire.Measurement
	for burst := range 2 {
		now := time.Duration(burst) * ReportInterval
		for position := range 2 {
			symbol := wire.Symbol{PacketNumber: uint16(2*burst + position + 1), SendTime: wire.NewTimestamp(now), Payload: make([]byte, 1152)}
			meter.Observe(now+time.Duration(position)*time.Millisecond, &symbol)
		}
		measurement = meter.TakeMeasurement(now + ReportInterval/2)
	}
	if measurement.SpacingWeight == 0 || measurement.Spacing <= 0 {
		t.Errorf("one pair in each of two reports gave no spacing: %+v", measurement)
	}
}
