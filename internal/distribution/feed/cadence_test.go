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
		"one late save":            {delays: []int64{0, 0, 1500, 0}, expectedLateness: []int64{0, 0, 1500, 0}},
		"outage and backlog":       {delays: []int64{0, 9000, 7000, 5000, 3000, 1000, 0}, expectedLateness: []int64{0, 9000, 7000, 5000, 3000, 1000, 0}},
		"encoder gets ahead":       {delays: []int64{0, -1000, -1000, 0}, expectedLateness: []int64{0, 0, 0, 1000}},
		"history before the live":  {delays: []int64{5000, 3000, 1000, -1000, 0, 0}, expectedLateness: []int64{0, 0, 0, 0, 0, 0}},
		"restart":                  {delays: []int64{0, 0, 7000, 7000}, expectedLateness: []int64{0, 0, 0, 0}, hasRestart: true},
		"restart of the publisher": {delays: []int64{0, 0, 4000, 2000, 0}, expectedLateness: []int64{0, 0, 4000, 2000, 0}},
		"steady delay":             {delays: []int64{0, 7000, 7000, 7000}, expectedLateness: []int64{0, 7000, 0, 0}},
		"unsteady delay": {
			delays:           []int64{0, 7000, 7500, 7000, 7500, 7000, 7500, 7000, 7500},
			expectedLateness: []int64{0, 7000, 7500, 1800, 2300, 1800, 2300, 1800, 500},
		},
	} {
		var cadence Cadence
		var lateness []int64
		for index, delay := range testCase.delays {
			entry := &media.Entry{Start: time.Duration(index) * duration, Duration: duration, TargetDuration: duration}
			if index >= restartIndex {
				entry.Discontinuity, entry.BeginsEncoder = 1, testCase.hasRestart && index == restartIndex
			}
			savedTime := time.Hour + entry.Start + time.Duration(delay)*time.Millisecond
			lateness = append(lateness, (savedTime - cadence.AddSave(entry, savedTime)).Milliseconds())
		}
		if !slices.Equal(lateness, testCase.expectedLateness) {
			t.Errorf("%s: expected saves %d ms after their due times, got %d", name, testCase.expectedLateness, lateness)
		}
	}
}

func TestOnlyEarlyArrivalsOfLiveSourceAreHeld(t *testing.T) {
	const duration = 2 * time.Second
	// All values are in milliseconds. Entries that arrive together are one upload.
	for name, testCase := range map[string]struct{ arrivalTimes, expectedHolds []int64 }{
		"jitter":                   {[]int64{0, 2100, 3700, 6200, 7700}, []int64{0, 0, 0, 0, 0}},
		"outage and backlog":       {[]int64{0, 2000, 9000, 9100, 9200, 10000}, []int64{0, 0, 0, 0, 0, 0}},
		"file":                     {[]int64{0, 1000, 2000, 3000}, []int64{0, 0, 0, 0}},
		"encoder gets 1.5 s ahead": {[]int64{0, 2000, 2500, 4500, 6500, 8500}, []int64{0, 0, 1100, 1100, 1100, 0}},
		"encoder gets 8 s ahead":   {[]int64{0, 2000, 4000, 4000, 4000, 4000, 4000, 6000, 8000}, []int64{0, 0, 0, 0, 0}},
	} {
		var cadence Cadence
		var holds []int64
		var end time.Duration
		for index, milliseconds := range testCase.arrivalTimes {
			if slices.Contains(testCase.arrivalTimes[index+1:], milliseconds) {
				continue
			}
			arrivalTime, uploadEnd := time.Duration(milliseconds)*time.Millisecond, time.Duration(index+1)*duration
			hold := cadence.GetHoldDuration(arrivalTime, uploadEnd)
			for holds = append(holds, hold.Milliseconds()); end < uploadEnd; end += duration {
				cadence.AddSave(&media.Entry{Start: end, Duration: duration, TargetDuration: duration, HoldDuration: hold}, arrivalTime+hold)
			}
		}
		if !slices.Equal(holds, testCase.expectedHolds) {
			t.Errorf("%s: expected holds of %d ms, got %d", name, testCase.expectedHolds, holds)
		}
	}
}
