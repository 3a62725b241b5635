package ingest

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

// scheduleTrackRestart returns a broadcast in which the process of track stops after 3 segments, and the uploads
// of its successor, which misses missedCount segments. expectedNames are those of the track's files.
func scheduleTrackRestart(t *testing.T, track testTrack, missedCount int) (uploads, restartedUploads []timedUpload, expectedNames []string) {
	segments, resumeIndex, restarted := cutPeriod("p", 0, (8+missedCount)*segmentTicks), 3+missedCount, track
	restarted.delay, restarted.width, restarted.isEnded = time.Duration(resumeIndex)*roundDuration+tick/2, 2*track.width, false
	uploads = scheduleBroadcast(t, segments, testTrack{name: "low", width: track.width, isEncrypted: track.isEncrypted},
		testTrack{name: "high", width: track.width, isEncrypted: track.isEncrypted}, testTrack{name: "a", isEncrypted: track.isEncrypted}, testTrack{name: "s"})
	return append(dropUploads(uploads, track.name+"/", 0), track.scheduleUploads(t, segments[:3])...), restarted.scheduleUploads(t, segments[resumeIndex:]),
		strings.Fields(joinNames(slices.Concat(segments[:3], segments[resumeIndex:]))[1:])
}

func TestProcessOfOneTrackRestartsWithinItsSession(t *testing.T) {
	for name, changeUpload := range map[string]func(*timedUpload){
		"same sender":  func(*timedUpload) {},
		"other sender": func(next *timedUpload) { next.path = otherSenderPrefix + next.path },
		"playlist first": func(next *timedUpload) {
			if strings.HasSuffix(next.path, ".seg") {
				next.offset += tick / 4
			}
		},
	} {
		for _, track := range []testTrack{{name: "high"}, {name: "low", isEnded: true}, {name: "a"}, {name: "s"}, {name: "high", width: 160},
			{name: "high", isEncrypted: true}, {name: "low", isEncrypted: true, isEnded: true}, {name: "a", isEncrypted: true}} {
			for _, missedCount := range []int{0, 1, 8} {
				runScheduled(t, fmt.Sprint(name, " ", track.name, track.width, track.isEncrypted, " ", missedCount), func(t *testing.T, source *encoder) {
					sampleIfShort(t)
					uploads, restartedUploads, expectedNames := scheduleTrackRestart(t, track, missedCount)
					for index := range restartedUploads {
						changeUpload(&restartedUploads[index])
					}
					source.pushUploads(uploads, restartedUploads)
					if names := source.listNames(track.name); !slices.Equal(names, expectedNames) {
						t.Errorf("track %s has %q, expected %q", track.name, names, expectedNames)
					}
					if entries := source.sink.listSubmissions(); entries[len(entries)-1].Renditions[1].Width != 2*track.width {
						t.Errorf("the last entry has the width %d, expected %d", entries[len(entries)-1].Renditions[1].Width, 2*track.width)
					}
				})
			}
		}
	}
}

func TestStandbyThatSendsSubtitlesFirstKeepsThem(t *testing.T) {
	for _, videoDelay := range []time.Duration{tick, 12 * tick} {
		runScheduled(t, videoDelay, func(t *testing.T, source *encoder) {
			const delay = 5*roundDuration + tick
			primary := dropUploads(scheduleBroadcast(t, cutPeriod("p", 0, 160), testTrack{name: "v"}, testTrack{name: "s"}), "s/", 3*roundDuration)
			standby := scheduleBroadcast(t, cutPeriod("q", 0, 64), testTrack{name: "s", delay: delay}, testTrack{name: "v", delay: delay + videoDelay})
			source.pushUploads(primary, standby)
			source.checkSessions(primary, standby)
		})
	}
}
