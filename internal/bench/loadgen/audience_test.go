package loadgen

import (
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/config/units"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func parseScenario(t *testing.T, text string) *scenario.Scenario {
	t.Helper()
	plan, err := scenario.Parse([]byte(text), scenario.Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	return plan
}

func parseAudience(t *testing.T, group string) *scenario.Scenario {
	return parseScenario(t, `
duration: 100s
regions:
  - {name: north, share: 75%, edges: [{count: 1, capacity: 1Gbps, max_viewers: 100}]}
  - {name: south, share: 25%, edges: [{count: 1, capacity: 1Gbps, max_viewers: 100}]}
channels:
  - {name: match, count: 3, zipf_exponent: 1, renditions: [1Mbps], history: 60s}
links:
  - {name: fixed, share: 90%, bandwidth: 20Mbps, rtt: 20ms}
  - {name: mobile, share: 10%, bandwidth: 10Mbps, rtt: 50ms}
audience:
  - `+group)
}

var wholeAudience = []float64{1, 1}

func countVisits(visits []visit, matches func(visit) bool) float64 {
	return float64(len(slices.DeleteFunc(slices.Clone(visits), func(v visit) bool { return !matches(v) })))
}

func countPresent(visits []visit, now time.Duration) float64 {
	return countVisits(visits, func(v visit) bool { return v.join <= now && now < v.leave })
}

func TestVisitsFollowTheCurve(t *testing.T) {
	plan := parseAudience(t, `{viewers: {10s: 1000, 30s: 9000, 50s: 9000, 70s: 2000, 120s: 7000}, mean_session_duration: 40s, mean_channel_switch_interval: 30s}`)
	visits := drawVisits(plan, wholeAudience, 0)
	for second, tolerance := range map[int]float64{0: 0, 10: 0, 20: 0.03, 30: 0, 45: 0, 60: 0.03, 70: 0, 99: 0.03} {
		now := time.Duration(second) * time.Second
		testutil.ExpectNear(t, "viewers at "+now.String(), countPresent(visits, now), plan.Audience[0].GetViewerCount(now), tolerance)
	}
	testutil.ExpectNear(t, "viewers at -6s", countPresent(visits, -6*time.Second), 0, 0)
	testutil.ExpectNear(t, "viewers at -4s", countPresent(visits, -4*time.Second), 500, 0.005)
	steadyJoinCount := countVisits(visits, func(v visit) bool { return v.join >= 30*time.Second && v.join < 50*time.Second })
	testutil.ExpectNear(t, "joins while the curve is flat", steadyJoinCount, 9000*(20.0/40+20.0/30), 0.04)
	if !slices.Equal(visits, drawVisits(plan, wholeAudience, 0)) {
		t.Error("the same seed gave another schedule")
	}
}

func TestVisitsAreDrawnByShare(t *testing.T) {
	visits := drawVisits(parseAudience(t, `viewers: {0s: 40000}`), wholeAudience, 0)
	testutil.ExpectNear(t, "south", countVisits(visits, func(v visit) bool { return v.region == 1 }), 10000, 0.04)
	testutil.ExpectNear(t, "mobile", countVisits(visits, func(v visit) bool { return v.link == 1 }), 4000, 0.06)
	testutil.ExpectNear(t, "third channel", countVisits(visits, func(v visit) bool { return v.channel == 2 }), 40000*2.0/11, 0.04)
}

func TestGroupFixesRegionChannelAndReplayOffset(t *testing.T) {
	visits := drawVisits(parseAudience(t, `{viewers: {0s: 100}, region: south, channel: match-2, replay_offset: 10s..20s}`), wholeAudience, 0)
	testutil.ExpectNear(t, "matching visits", countVisits(visits, func(v visit) bool {
		return v.region == 1 && v.channel == 1 && v.replayOffset >= 10*time.Second && v.replayOffset <= 20*time.Second
	}), 100, 0)
}

func TestSwitchKeepsLinkAndChangesChannel(t *testing.T) {
	visits := drawVisits(parseAudience(t, `{viewers: {0s: 1}, mean_channel_switch_interval: 1s}`), wholeAudience, 0)
	testutil.ExpectNear(t, "visits", float64(len(visits)), 104, 0.4)
	for index, next := range visits[1:] {
		if previous := visits[index]; next.join != previous.leave || next.channel == previous.channel ||
			next.linkSeed != previous.linkSeed || next.linkStart != previous.linkStart {
			t.Fatalf("%+v follows %+v", next, previous)
		}
	}
}

func TestGeneratorsDivideTheAudience(t *testing.T) {
	plan := parseAudience(t, `viewers: {0s: 8000}`)
	ids := make(map[uint64]bool)
	for machine, shares := range [][]float64{{0.5, 0}, {0.5, 0}, {0, 1}} {
		visits := drawVisits(plan, shares, machine)
		testutil.ExpectNear(t, "viewers in own region", countVisits(visits, func(v visit) bool { return shares[v.region] > 0 }), 6000*shares[0]+2000*shares[1], 0)
		for _, visit := range visits {
			ids[visit.id] = true
		}
	}
	testutil.ExpectNear(t, "distinct viewer IDs", float64(len(ids)), 8000, 0)
}

func TestEstimatesMatchTheDrawnAudience(t *testing.T) {
	plan := parseAudience(t, `{viewers: {0s: 1000, 10s: 5000, 20s: 2000}, mean_session_duration: 30s, mean_channel_switch_interval: 20s}`)
	testutil.ExpectNear(t, "estimateVisitCount", estimateVisitCount(plan, wholeAudience), float64(len(drawVisits(plan, wholeAudience, 0))), 0.1)
	plan.Nodes[0].Capacity = units.Tbps
	bufferSize := getSegmentBufferSize(&plan.Channels[0], len(plan.Channels[0].Renditions)-1)
	testutil.ExpectNear(t, "estimateBufferBytes", estimateBufferBytes(plan, wholeAudience), receivingShare*5000*float64(bufferSize), 0.001)
}
