package wholecore

import (
	"math"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/config/units"
)

func newTestBenchmark(t *testing.T, maxBitrate units.Rate) *benchmark {
	source, err := scenario.Load("../../../../scenarios/broadcast.yaml", scenario.Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	return &benchmark{Options: Options{MaxBitrate: maxBitrate, ViewerCount: 10, Duration: time.Second}, source: source}
}

func TestViewersHaveTheLinksOfTheirKind(t *testing.T) {
	b := newTestBenchmark(t, 2500*units.Kbps)
	// A fifth of the source's viewers have mobile links, and a quarter of those use HLS. Of all, 65% do.
	for isNative, expectedShare := range map[bool]float64{false: 0.05 / 0.65, true: 0.15 / 0.35} {
		plan, err := b.buildScenario(contender{isNative: isNative}, 1)
		if err != nil {
			t.Fatal(err)
		}
		if mobile := plan.Links[2]; math.Abs(mobile.Share-expectedShare) > 1e-9 || plan.HasHLSViewers() == isNative {
			t.Errorf("with isNative %t, the mobile class is %+v, expected a share of %g", isNative, mobile, expectedShare)
		}
		if renditions := plan.Channels[0].Renditions; len(renditions) != 3 {
			t.Errorf("the renditions are %v, expected the three up to 2.5Mbps", renditions)
		}
	}
	if _, err := newTestBenchmark(t, 100*units.Kbps).buildScenario(contender{}, 1); err == nil {
		t.Error("a MaxBitrate below the lowest rendition was accepted")
	}
}

func TestBusyFractionExcludesStolenTime(t *testing.T) {
	start := coreSample{time: time.Unix(0, 0), idleTime: time.Second, stolenTime: time.Second}
	end := coreSample{time: time.Unix(10, 0), idleTime: 3 * time.Second, stolenTime: 3 * time.Second}
	if fraction := end.computeBusyFraction(start); fraction != 0.75 {
		t.Errorf("the busy fraction is %g, expected 0.75", fraction)
	}
}

func TestCoreMaskHasGroupsOf32(t *testing.T) {
	if mask := formatCoreMask([]int{0, 5, 65}); mask != "2,0,21" {
		t.Errorf("the mask is %s, expected 2,0,21", mask)
	}
}

func TestPackagerListsTheNewestSegments(t *testing.T) {
	plan, err := newTestBenchmark(t, units.Mbps).buildScenario(contender{}, 1)
	if err != nil {
		t.Fatal(err)
	}
	files := packager{&plan.BuildPlan().Schedules[0], t.TempDir()}
	if err := files.writeSegment(1, 8); err != nil {
		t.Fatal(err)
	}
	playlist, _ := os.ReadFile(filepath.Join(files.directory, "1", "live.m3u8"))
	if text := string(playlist); !strings.Contains(text, "SEQUENCE:3\n#EXTINF:2.000,\n3.ts\n") || !strings.HasSuffix(text, "\n8.ts\n") {
		t.Errorf("the playlist does not list segments 3 to 8:\n%s", text)
	}
	if text := string(formatMultivariantPlaylist(&files.schedule.Stream, netip.MustParseAddrPort("192.0.2.1:443"))); !strings.Contains(text, `LANGUAGE="es",URI="https://192.0.2.1:443/3/live.m3u8"`) {
		t.Errorf("the second language does not follow the two renditions:\n%s", text)
	}
}
