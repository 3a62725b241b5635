package ingest

import (
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

var namePattern = regexp.MustCompile(`[pq]\d+`)

func TestSegmentThatIsOver10SecondsLateIsSavedForReplay(t *testing.T) {
	for _, late := range []struct {
		track  string
		tracks []testTrack
	}{
		{"v", []testTrack{{name: "v"}}},
		{"high", []testTrack{{name: "low"}, {name: "high"}}},
		{"high", []testTrack{{name: "low", isEncrypted: true}, {name: "high", isEncrypted: true}}},
		{"a", []testTrack{{name: "v"}, {name: "a"}}},
	} {
		runScheduled(t, late.track, func(t *testing.T, source *encoder) {
			segments := cutPeriod("p", 0, 12*segmentTicks)
			source.pushUploads(delayUpload(scheduleBroadcast(t, segments, late.tracks...), late.track+"/2.seg", 15*time.Second))
			source.checkLabels(joinNames(segments), late.tracks[0].name)
			source.checkLabelOrder(segments, late.track)
		})
	}
}

// checkLabelOrder is checkLabels for audio, whose late files can travel in another entry.
func (e *encoder) checkLabelOrder(segments []testSegment, tracks ...string) {
	e.t.Helper()
	for _, track := range tracks {
		if labels := e.formatLabels(track); !slices.Equal(namePattern.FindAllString(labels, -1), namePattern.FindAllString(joinNames(segments), -1)) {
			e.t.Errorf("track %s is %q, expected the files %q", track, labels, joinNames(segments))
		}
	}
}

func TestTrackThatStallsFor30SecondsIsSavedForReplay(t *testing.T) {
	for _, track := range []string{"high", "a"} {
		for _, splice := range []string{"none", "marked", "unmarked"} {
			for _, firstLateSequence := range []int{3, 6} {
				runScheduled(t, fmt.Sprint(track, " ", splice, " ", firstLateSequence), func(t *testing.T, source *encoder) {
					segments := cutPeriod("p", 0, 26*segmentTicks)
					if program, advertisement := segments[:6:6], cutPeriod("q", 0, 20*segmentTicks); splice == "marked" {
						segments = splicePeriods(program, advertisement)
					} else if splice == "unmarked" {
						segments = slices.Concat(program, advertisement)
					}
					uploads := scheduleBroadcast(t, segments, testTrack{name: "low"}, testTrack{name: "high"}, testTrack{name: "a"})
					index := slices.IndexFunc(uploads, func(next timedUpload) bool { return next.path == fmt.Sprintf("%s/%d.seg", track, firstLateSequence) })
					source.pushUploads(stallUploads(uploads, index, 30*time.Second, func(next timedUpload) bool { return strings.HasPrefix(next.path, track+"/") }))
					source.checkLabels(source.formatLabels("low"), "high")
					source.checkLabelOrder(segments, "low", "a")
				})
			}
		}
	}
}

func TestPullSavesASegmentThatFailsWhileItIsListed(t *testing.T) {
	for _, failingPath := range []string{"/live/high/8.m4s", "/live/audio/8.m4s", "/8.m4s"} {
		synctest.Test(t, func(t *testing.T) {
			// Segment 8 is listed from 18 s to 58 s.
			origin := newRunOrigin(encoderRun{segmentCount: 30})
			origin.windowLength = 20
			origin.getView = func(request *http.Request, elapsed time.Duration) originView {
				return originView{fails: strings.HasSuffix(request.URL.Path, failingPath) && elapsed < 55*time.Second}
			}
			pullRuns(t, origin, 0, 0).expectPulledSegments(pulledTracks, 0, 30)
		})
	}
}

func TestPullSavesASegmentThatFailsForOver10Seconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// Segment 18 is listed from 38 s on, and stays in the ended playlist.
		origin := newRunOrigin(encoderRun{segmentCount: 20})
		origin.getView = func(request *http.Request, elapsed time.Duration) originView {
			return originView{fails: request.URL.Path == "/live/high/18.m4s" && elapsed < 50*time.Second}
		}
		pullRuns(t, origin, 0, 0).expectPulledSegments(pulledTracks, 0, 20)
	})
}
