package delivery

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
)

// listReportedDelays returns, for saves that trail one segment per 2 s by delays, how long after its due time each one came. All are in seconds.
func listReportedDelays(delays []float64) []float64 {
	var previous *Segment
	reported := make([]float64, len(delays))
	for index, delay := range delays {
		entry := &media.Entry{Start: time.Duration(index) * testSegmentDuration, Duration: testSegmentDuration, TargetDuration: testSegmentDuration}
		previous = NewSegment(entry, entry.Start+scaleDuration(time.Second, delay), previous)
		reported[index] = math.Round(10*previous.cadence.getDelay().Seconds()) / 10
	}
	return reported
}

func TestCadenceOutlastsLateSavesUntilEncoderKeepsAnother(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ delays, expected []float64 }{
		"jitter":               {[]float64{0, 0, 0.3, 0.1, 0.4, 0}, []float64{0, 0, 0.3, 0.1, 0.4, 0}},
		"encoder runs ahead":   {[]float64{0, 0, -1, -1, 0}, []float64{0, 0, 0, 0, 1}},
		"backlog":              {[]float64{0, 0, 11, 9, 7, 5, 3, 1, 0}, []float64{0, 0, 11, 9, 7, 5, 3, 1, 0}},
		"outage during outage": {[]float64{0, 0, 4, 7, 5, 3, 1, 0}, []float64{0, 0, 4, 7, 5, 3, 1, 0}},
		"encoder restart":      {[]float64{0, 0, 7, 7.1, 7}, []float64{0, 0, 7, 0.1, 0}},
		"small lasting delay":  {[]float64{0, 0, 1, 1, 1, 1, 1, 1, 1, 1, 1}, []float64{0, 0, 1, 1, 1, 1, 1, 1, 1, 0, 0}},
		"outage after that":    {[]float64{0, 0, 1, 1, 1, 1, 1, 1, 1, 6, 4, 2, 1}, []float64{0, 0, 1, 1, 1, 1, 1, 1, 1, 5, 3, 1, 0}},
		"slow catch-up":        {[]float64{0, 0, 9, 8.5, 8, 7.5, 7, 6.5}, []float64{0, 0, 9, 8.5, 8, 1.8, 1.3, 0.8}},
		"slow encoder":         {[]float64{0, 0, 2, 4, 6, 8, 10, 12}, []float64{0, 0, 2, 4, 6, 1.8, 1.8, 1.8}},
		"start after history":  {[]float64{4, 2, 0, 1.5, 1.5, 2.5}, []float64{0, 0, 0, 0, 0, 1}},
	} {
		if actual := listReportedDelays(test.delays); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: delays after the due times are %v, expected %v", name, actual, test.expected)
		}
	}
}

func TestCadenceOfShortSegmentsRestartsWithEncoder(t *testing.T) {
	t.Parallel()
	const duration, outage, restartIndex = testSegmentDuration / 5, 7 * time.Second, 4
	var segment *Segment
	for index := range restartIndex + 2 {
		entry := &media.Entry{Start: time.Duration(index) * duration, Duration: duration, TargetDuration: testSegmentDuration}
		savedTime := entry.Start
		if index >= restartIndex {
			savedTime += outage
		}
		segment = NewSegment(entry, savedTime, segment)
	}
	if delay := segment.cadence.getDelay(); delay != 0 {
		t.Errorf("the second save after the restart is %v after its due time, expected 0", delay)
	}
}
