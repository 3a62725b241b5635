package feed

import (
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
)

func TestDueTimeFollowsOnlyPersistentDelay(t *testing.T) {
	const duration, restartIndex = 2 * time.Second, 2
	// Each delay is that of a save against the encoder's first cadence, in milliseconds.
	for name, testCase := range map[string]struct {
		delays, expectedLateness []int64
		hasRestart               bool
	}{
		"one late save":           {delays: []int64{0, 0, 1500, 0}, expectedLateness: []int64{0, 0, 1500, 0}},
		"outage and backlog":      {delays: []int64{0, 9000, 7000, 5000, 3000, 1000, 0}, expectedLateness: []int64{0, 9000, 7000, 5000, 3000, 1000, 0}},
		"encoder gets ahead":      {delays: []int64{0, -1000, -1000, 0}, expectedLateness: []int64{0, 0, 0, 1000}},
		"history before the live": {delays: []int64{5000, 3000, 1000, -1000, 0, 0}, expectedLateness: []int64{0, 0, 0, 0, 0, 0}},
		"restart":                 {delays: []int64{0, 0, 7000, 7000}, expectedLateness: []int64{0, 0, 0, 0}, hasRestart: true},
		"steady delay":            {delays: []int64{0, 7000, 7000, 7000}, expectedLateness: []int64{0, 7000, 0, 0}},
		"unsteady delay": {
			delays:           []int64{0, 7000, 7500, 7000, 7500, 7000, 7500, 7000, 7500},
			expectedLateness: []int64{0, 7000, 7500, 1800, 2300, 1800, 2300, 1800, 500},
		},
	} {
		var cadence Cadence
		var lateness []int64
		for index, delay := range testCase.delays {
			entry := &media.Entry{Start: time.Duration(index) * duration, Duration: duration, TargetDuration: duration}
			if testCase.hasRestart && index >= restartIndex {
				entry.Discontinuity = 1
			}
			savedTime := time.Hour + entry.Start + time.Duration(delay)*time.Millisecond
			lateness = append(lateness, (savedTime - cadence.AddSave(entry, savedTime)).Milliseconds())
		}
		if !slices.Equal(lateness, testCase.expectedLateness) {
			t.Errorf("%s: expected saves %d ms after their due times, got %d", name, testCase.expectedLateness, lateness)
		}
	}
}
