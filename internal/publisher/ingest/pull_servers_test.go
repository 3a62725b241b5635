package ingest

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// newRedundantOrigin has 20 segments on two servers. The backup answers with backupView, and isFailing selects the requests that fail.
func newRedundantOrigin(backupView originView, isFailing func(isBackup bool, path string, elapsed time.Duration) bool) *runOrigin {
	origin := newRunOrigin(encoderRun{segmentCount: 20})
	origin.getMultivariant = func() string {
		return pulledMultivariant + strings.ReplaceAll("#EXT-X-MEDIA:TYPE=AUDIO,NAME=\"Spanish\",GROUP-ID=\"a\",URI=\"URL/audio/index.m3u8\"\n"+
			"#EXT-X-STREAM-INF:BANDWIDTH=200000,AUDIO=\"a\"\nURL/low/index.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=400000,AUDIO=\"a\"\nURL/high/index.m3u8\n", "URL", "http://backup.test/live")
	}
	origin.getView = func(request *http.Request, elapsed time.Duration) (view originView) {
		isBackup := request.URL.Host == "backup.test"
		if isBackup {
			view = backupView
		}
		view.fails = !strings.HasSuffix(request.URL.Path, "master.m3u8") && isFailing(isBackup, request.URL.Path, elapsed)
		return view
	}
	return origin
}

// separateEncoderView has the segments 100 to 119, with other timestamps than the primary's.
var separateEncoderView = originView{encoder: &encoderRun{firstSample: 5000, firstTimestamp: 500 * time.Second}}

// expectPulledSuffix requires that every track ends with the segments from firstIndex to 119.
func (p *formatPublisher) expectPulledSuffix(firstIndex int) {
	p.t.Helper()
	var expected []int
	for index := firstIndex; index < 120; index++ {
		expected = append(expected, index)
	}
	for track := range strings.FieldsSeq(pulledTracks) {
		if actual := p.listPulledSegments()[track]; !slices.Equal(actual[max(0, len(actual)-len(expected)):], expected) {
			p.t.Errorf("%s has the segments %v, expected it to end with %v; the timeline is %s", track, actual, expected, p.sink.formatTimeline())
		}
	}
}

func TestEarlyPullTakesAllTracksFromOneServer(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		listTime, lateTrack := time.Duration(2000+random.IntN(3000))*time.Millisecond, chooseValue(random, "/audio/", "/low/")
		delay := time.Duration(300+random.IntN(1500)) * time.Millisecond
		t.Logf("the playlists appear at %v, and %s %v later", listTime, lateTrack, delay)
		p := pullRuns(t, newRedundantOrigin(separateEncoderView, func(_ bool, path string, elapsed time.Duration) bool {
			return elapsed < listTime || strings.Contains(path, lateTrack) && elapsed < listTime+delay
		}), 0, 0)
		firstIndex := p.listPulledSegments()["high"][0] / 100 * 100
		p.expectPulledSegments(pulledTracks, firstIndex, firstIndex+20)
		p.expectSessionCount(1)
	})
}

func TestPullWaitsForTheFirstSegmentOfATrackOnItsServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		origin := newRedundantOrigin(separateEncoderView, func(isBackup bool, path string, elapsed time.Duration) bool {
			return !isBackup && strings.Contains(path, "/audio/") && elapsed < 6*time.Second
		})
		time.Sleep(3 * time.Second)
		pullRuns(t, origin, 0, 0).expectPulledSegments(pulledTracks, 0, 20)
	})
}

func TestPullMovesForATrackThatOnlyTheBackupHas(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		missingTrack := chooseValue(random, "/audio/", "/low/")
		origin := newRedundantOrigin(separateEncoderView, func(isBackup bool, path string, _ time.Duration) bool {
			return !isBackup && strings.Contains(path, missingTrack)
		})
		time.Sleep(time.Duration(2000+random.IntN(4000)) * time.Millisecond)
		pullRuns(t, origin, 0, 0).expectPulledSuffix(114)
	})
}

func TestPullStaysOnItsServerIfNoServerHasATrack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		origin := newRedundantOrigin(separateEncoderView, func(_ bool, path string, _ time.Duration) bool { return strings.Contains(path, "/low/") })
		time.Sleep(3 * time.Second)
		pullRuns(t, origin, 0, 0).expectPulledSegments("high audio", 0, 20)
	})
}

func TestPulledTracksBeginOnTheBackupWhereTheStalledOneDoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		origin := newRedundantOrigin(separateEncoderView, func(isBackup bool, path string, elapsed time.Duration) bool {
			return !isBackup && !strings.Contains(path, "/audio/") && elapsed > 15*time.Second
		})
		time.Sleep(3 * time.Second)
		pullRuns(t, origin, 0, 0).expectPulledSuffix(107)
	})
}

func TestPullTakesAFailedSegmentOfItsBacklogFromTheBackup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		origin := newRedundantOrigin(originView{}, func(isBackup bool, path string, _ time.Duration) bool {
			return !isBackup && path == "/live/high/3.m4s"
		})
		time.Sleep(10200 * time.Millisecond)
		pullRuns(t, origin, 0, 0).expectPulledSegments(pulledTracks, 2, 20)
	})
}

func TestPullSkipsOnlyTheSegmentThatNoServerHas(t *testing.T) {
	for _, isBackupDown := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			origin := newRedundantOrigin(originView{}, func(isBackup bool, path string, _ time.Duration) bool {
				return isBackup && isBackupDown || path == "/live/high/8.m4s"
			})
			time.Sleep(3 * time.Second)
			p := pullRuns(t, origin, 0, 0)
			p.expectPulledSegments("low audio", 0, 20)
			p.expectPulledSegments("high", 0, 8, 9, 20)
		})
	}
}

func TestPullLeavesABackupThatIsNoLongerListed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		origin := newRedundantOrigin(originView{}, func(isBackup bool, _ string, elapsed time.Duration) bool {
			return !isBackup && elapsed > 9*time.Second && elapsed < 18*time.Second
		})
		redundantMultivariant := origin.getMultivariant()
		origin.getMultivariant = func() string {
			if time.Since(origin.startTime) > 20*time.Second {
				return pulledMultivariant
			}
			return redundantMultivariant
		}
		time.Sleep(3 * time.Second)
		pullRuns(t, origin, 0, 0).expectPulledSegments(pulledTracks, 0, 20)
	})
}

func TestPullSavesASkippedSegmentOnceTheOriginServesIt(t *testing.T) {
	// Segment 8 is listed at 18 s, and segment 18 at 38 s.
	for _, testCase := range []struct {
		failingPath string
		repairTime  time.Duration
	}{
		{"/live/high/8.m4s", 23 * time.Second}, {"/live/high/8.m4s", 25500 * time.Millisecond}, {"/live/audio/8.m4s", 24 * time.Second},
		{"/8.m4s", 24 * time.Second}, {"/live/low/18.m4s", 45 * time.Second},
	} {
		for _, hasBackup := range []bool{false, true} {
			t.Run(fmt.Sprint(testCase, hasBackup), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					origin := newRedundantOrigin(originView{}, func(_ bool, path string, elapsed time.Duration) bool {
						return strings.HasSuffix(path, testCase.failingPath) && elapsed < testCase.repairTime
					})
					if !hasBackup {
						origin.getMultivariant = func() string { return pulledMultivariant }
					}
					time.Sleep(3 * time.Second)
					p := pullRuns(t, origin, 0, 0)
					p.expectPulledSegments(pulledTracks, 0, 20)
					if status := p.getChannelStatus(); status.UnplacedCount > 0 || p.sink.countEnds() != 1 {
						t.Errorf("got %d unplaced segments and %d ends, expected none and one", status.UnplacedCount, p.sink.countEnds())
					}
				})
			})
		}
	}
}
