package scenario

import (
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/config/units"
)

const minimalScenario = `duration: 30s
regions:
  - {name: city, count: 2, edges: [{count: 4, capacity: 1Gbps, max_viewers: 250}]}
channels:
  - {name: match, renditions: [400kbps, 2.5Mbps, 8Mbps]}
links:
  - {name: home, bandwidth: 20Mbps..100Mbps, rtt: 20ms}
audience:
  - viewers: {0s: 50, 10s: 800}
faults:
  - {at: 20s, action: kill, role: edge, count: 1}
`

func mustParse(t *testing.T, text string) *Scenario {
	t.Helper()
	scenario, err := Parse([]byte(text), Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	return scenario
}

func expectEqual[T any](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("%s = %+v, expected %+v", name, actual, expected)
	}
}

func TestParseAppliesDefaults(t *testing.T) {
	s := mustParse(t, minimalScenario)
	expectEqual(t, "seed", s.Seed, 1)
	expectEqual(t, "scale", s.Scale, Scale{1, 1, 1, 1})
	expectEqual(t, "regions", s.Regions, []Region{{"city-1", 0.5}, {"city-2", 0.5}})
	expectEqual(t, "RTT between regions", s.GetRegionRTT(1, 0), 30*time.Millisecond)
	expectEqual(t, "RTT inside a region", s.GetRegionRTT(1, 1), 0)
	expectEqual(t, "shield count", len(s.ListNodes(RoleShield, Any)), 2)
	expectEqual(t, "origins in the first region", len(s.ListNodes(RoleOrigin, 0)), 2)
	expectEqual(t, "channel", s.Channels[0], Channel{
		Name: "match", Share: 1, Renditions: []units.Rate{400_000, 2_500_000, 8_000_000}, Phase: s.Channels[0].Phase,
		SegmentDuration: 2 * time.Second, SegmentSizeFactor: Range[float64]{1, 1}, History: 6 * time.Second,
	})
	expectEqual(t, "link", s.Links[0], Link{
		Name: "home", Share: 1, Bandwidth: Range[units.Rate]{20 * units.Mbps, 100 * units.Mbps},
		RTT: Range[time.Duration]{20 * time.Millisecond, 20 * time.Millisecond}, QueueDepth: 100 * time.Millisecond,
	})
	expectEqual(t, "group", s.Audience[0], Group{Viewers: []CurvePoint{{0, 50}, {10 * time.Second, 800}}, Region: Any, Channel: Any})
}

func TestLoadScalesCupFinal(t *testing.T) {
	s, err := Load("../../../scenarios/cup-final.yaml", Overrides{Seed: new(uint64(7)), Scale: Scale{Viewers: 0.004, Nodes: 0.05, Bytes: 0.1}})
	if err != nil {
		t.Fatal(err)
	}
	expectEqual(t, "seed", s.Seed, 7)
	expectEqual(t, "edge count", s.EdgeCount, 120)
	expectEqual(t, "shield count", len(s.ListNodes(RoleShield, Any)), 40)
	expectEqual(t, "first edge", s.Nodes[0], Node{Name: "metro-1-edge-1", Role: RoleEdge, Capacity: 320 * units.Mbps, MaxViewers: 800})
	expectEqual(t, "lowest rendition", s.Channels[0].Renditions[0], 40*units.Kbps)
	expectEqual(t, "fiber bandwidth", s.Links[0].Bandwidth, Range[units.Rate]{5 * units.Mbps, 30 * units.Mbps})
	expectEqual(t, "peak audience", s.Audience[0].Viewers[8].ViewerCount+s.Audience[1].Viewers[1].ViewerCount, 26_400)
	if ratio := s.Regions[16].Share / s.Regions[17].Share; math.Abs(ratio-math.Pow(2, 0.1)) > 1e-9 {
		t.Errorf("share of rural-1 / rural-2 = %v, expected 2^0.1", ratio)
	}
}

func TestMediaFactorKeepsLinkBandwidth(t *testing.T) {
	s := mustParse(t, minimalScenario+"scale: {media: 0.01}")
	expectEqual(t, "capacity", s.Nodes[0].Capacity, 10*units.Mbps)
	expectEqual(t, "lowest rendition", s.Channels[0].Renditions[0], 4*units.Kbps)
	expectEqual(t, "bandwidth", s.Links[0].Bandwidth.Min, 20*units.Mbps)
}

func TestRenditionsIncludeHighestAudioBitrate(t *testing.T) {
	tracks := "8Mbps], audio_tracks: [{language: en, bitrate: 64kbps, share: 75%}, {language: es, bitrate: 100kbps, share: 25%}]"
	s := mustParse(t, strings.Replace(minimalScenario, "8Mbps]", tracks, 1)+"scale: {media: 0.5}")
	expectEqual(t, "tracks", s.Channels[0].AudioTracks, []AudioTrack{{"en", 32 * units.Kbps, 0.75}, {"es", 50 * units.Kbps, 0.25}})
	expectEqual(t, "lowest rendition", s.Channels[0].Renditions[0], 250*units.Kbps)
	stream := s.BuildPlan().Schedules[0].Stream
	expectEqual(t, "segment lengths", []int{stream.GetLength(0, 1), stream.GetLength(3, 1), stream.GetLength(4, 1)}, []int{50_000, 8000, 12_500})
}

func TestParseAcceptsTypedVariants(t *testing.T) {
	variant := "\ufeff" + strings.NewReplacer("\n", "\r\n", "8Mbps", "8 mbps", "kill", "KILL", "duration", "Duration",
		"20Mbps..", "20 Mbps .. ").Replace(minimalScenario)
	expectEqual(t, "scenario", mustParse(t, variant), mustParse(t, minimalScenario))
}

func TestParseNamesLineKeyAndValue(t *testing.T) {
	for _, testCase := range []struct{ old, replacement, expected string }{
		{"duration: 30s", "duration: 0s", "line 1: duration: must be above 0s, got 0s"},
		{"duration: 30s", "durration: 30s", `line 1: durration: unknown key with value "30s"`},
		{"count: 4", "count: 0", "line 3: regions[0].edges[0].count: must be between 1 and 1000000, got 0"},
		{"count: 2,", "count: 2, share: 60%,", "regions: must be a list whose shares sum to 100%, got 60%"},
		{"2.5Mbps", "9Mbps", "line 5: channels[0].renditions[2]: must be above the previous bitrate, got 8Mbps"},
		{"8Mbps", "80Mbps", "renditions[2]: must be low enough for segments under 16 MiB, got 80Mbps"},
		{"8Mbps]", "8Mbps], audio_tracks: [{language: en, bitrate: 0kbps}]", "line 5: channels[0].audio_tracks[0].bitrate: must be positive"},
		{"8Mbps]", "8Mbps], audio_tracks: [{language: en, bitrate: 1kbps}, {language: EN, bitrate: 1kbps}]", "audio_tracks[1].language: must be unique"},
		{"100Mbps", "10Mbps", `line 7: links[0].bandwidth: must be a range from the lower to the higher value, got "20Mbps..10Mbps"`},
		{"rtt: 20ms", "rtt: 20ms, loss: 120%", `links[0].loss: must be between 0% and 100%, got "120%"`},
		{"10s: 800}", "10s: -1}", "line 9: audience[0].viewers.10s: must be between 0"},
		{"800}", "800}\n    replay_offset: 7s", "line 10: audience[0].replay_offset: must not exceed the history of channel match, 6s, got 7s"},
		{"800}", "800}\n    mean_channel_switch_interval: 5s", "needs at least 2 channels with a share, got 1"},
		{"role: edge", "region: city", `line 11: faults[0].region: must be one instance, such as city-1, got "city"`},
		{"role: edge", "role: publisher, region: city-2", `must be a region that has a node of role publisher, got "city-2"`},
		{"role: edge, ", "", "line 11: faults[0]: a fault needs role, region or both"},
		{"kill", "pause", "faults[0].duration: required key of this pause fault is missing"},
		{"kill", "kill, disk: wipe", "faults[0].disk: this kill fault does not take the key"},
		{"kill, role: edge", "drop_reports, duration: 1s, role: shield", "faults[0].role: must be edge for this action and select, got shield"},
		{"at: 20s", "at: 31s", "faults[0].at: must be within the duration of 30s, got 31s"},
		{"faults:", "windows: {late: 40s..50s}\nfaults:", "line 10: windows.late: must be an interval that starts before the end"},
		{"faults:", "scale: {nodes: 2}\nfaults:", "line 10: scale.nodes: must be above 0 and at most 1, got 2"},
	} {
		_, err := Parse([]byte(strings.Replace(minimalScenario, testCase.old, testCase.replacement, 1)), Overrides{})
		if err == nil || !strings.Contains(err.Error(), testCase.expected) {
			t.Errorf("with %q: error = %v, expected %q", testCase.replacement, err, testCase.expected)
		}
	}
}

func TestSelectTargets(t *testing.T) {
	s := mustParse(t, minimalScenario+`  - {at: 21s, action: pause, role: edge, count: 30%, select: busiest, duration: 2s}
  - {at: 22s, action: partition, role: edge, duration: 1s}
  - {at: 23s, action: kill, region: city-2}
`)
	if first := s.SelectTargets(nil, nil); len(first) != 1 || !slices.Equal(first, s.SelectTargets(nil, nil)) {
		t.Errorf("targets of the first fault = %v, expected the same single edge each time", first)
	}
	viewerCounts := []int{1, 9, 2, 8, 3, 7, 4, 6}
	expectEqual(t, "busiest 30% of the 7 running edges", s.SelectTargets([][]int{{1}}, viewerCounts), []int{3, 5, 7})
	expectEqual(t, "edges neither dead nor paused", s.SelectTargets([][]int{{1}, {3, 5, 7}}, nil), []int{0, 2, 4, 6})
	expectEqual(t, "region after the pause", s.SelectTargets([][]int{{1}, {3, 5, 7}, {0}}, nil), s.ListNodes("", 1))
}

func TestParseScale(t *testing.T) {
	scale, err := ParseScale("Viewers=0.1, media = 1e-2")
	if err != nil || scale != (Scale{Viewers: 0.1, Media: 0.01}) {
		t.Errorf("scale = %+v, error = %v", scale, err)
	}
	for _, text := range []string{"viewers", "viewers=0", "viewers=NaN", "edges=0.5"} {
		if _, err := ParseScale(text); err == nil {
			t.Errorf("ParseScale(%q) returned no error", text)
		}
	}
}

func TestShippedScenariosLoad(t *testing.T) {
	paths, _ := filepath.Glob("../../../scenarios/*.yaml")
	if len(paths) == 0 {
		t.Fatal("found no scenario file")
	}
	for _, path := range paths {
		if _, err := Load(path, Overrides{}); err != nil {
			t.Error(err)
		}
	}
}

func FuzzParse(f *testing.F) {
	kickoff, err := os.ReadFile("../../../scenarios/kickoff.yaml")
	if err != nil {
		f.Fatal(err)
	}
	f.Add(kickoff, "viewers=0.5")
	f.Add([]byte(minimalScenario), "")
	f.Fuzz(func(t *testing.T, text []byte, scaleText string) {
		scale, _ := ParseScale(scaleText)
		s, err := Parse(text, Overrides{Scale: scale})
		if err != nil {
			return
		}
		if err := s.BuildPlan().Validate(); err != nil {
			t.Errorf("an accepted scenario has an invalid plan: %v", err)
		}
	})
}
