package hls

import (
	"math"
	"time"

	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

const (
	// goodputMemory is the time of sending over which the rate is averaged.
	goodputMemory = 500 * time.Millisecond
	// A link is measured once it has delivered what assumedRate does in minMeasuredSeconds, which ends a slow start.
	minMeasuredSeconds = 0.64
	// burstRateFraction of the kernel's delivery rate is a safe goodput for a link that no response has filled.
	burstRateFraction = 0.7
)

// goodputFilter estimates the rate at which a viewer's link delivers a large response.
type goodputFilter struct {
	// bitCount and seconds are decaying sums over the measurements in which the link was the limit.
	bitCount, seconds float64
	// burstRate is the highest delivery rate since the latest of those, in bit/s.
	burstRate   float64
	totalLength int
	// restoredLength is the part of totalLength that another process has measured, and that does not count for isMeasured.
	restoredLength int
	// assumedRate is hlsformat.GetSlowLinkRate. It also bounds what slow viewers can take from the others' renditions.
	assumedRate float64
}

func (f *goodputFilter) addMeasurement(measurement *viewerhttp.PathMeasurement) {
	f.totalLength += measurement.AcknowledgedLength
	if measurement.BacklogDuration > 0 {
		decay := math.Exp(-measurement.BacklogDuration.Seconds() / goodputMemory.Seconds())
		f.bitCount = decay*f.bitCount + 8*float64(measurement.AcknowledgedLength)/wireOverheadFactor
		f.seconds, f.burstRate = decay*f.seconds+measurement.BacklogDuration.Seconds(), 0
	} else if isBulk(measurement) {
		f.burstRate = max(f.burstRate, measurement.DeliveryRate)
	}
}

func (f *goodputFilter) isMeasured() bool {
	return 8*float64(f.totalLength-f.restoredLength) > minMeasuredSeconds*f.assumedRate
}

// getRate returns bit/s, and at least 1.
func (f *goodputFilter) getRate() float64 {
	return max(f.bitCount/max(f.seconds, 1e-3), burstRateFraction*f.burstRate, 1)
}
