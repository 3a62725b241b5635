package ingest

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// withInitialBurst sends the uploads of the first segmentCount segments at once, and the others in real time after them.
func withInitialBurst(uploads []timedUpload, startOffset time.Duration, segmentCount int) []timedUpload {
	for index := range uploads {
		offset := uploads[index].offset - startOffset
		uploads[index].offset = startOffset + max(offset/1000, offset-time.Duration(segmentCount)*roundDuration+tick)
	}
	return uploads
}

func TestEncoderThatBeginsWithABurstIsNotWithheld(t *testing.T) {
	for name, testCase := range map[string]struct {
		previousCount int
		maxDelay      time.Duration
	}{"restart": {4, time.Second}, "first encoder": {0, roundDuration + tick + maxUploadSkew}} {
		runScheduled(t, name, func(t *testing.T, source *encoder) {
			if testCase.previousCount > 0 {
				source.pushUploads(scheduleFFmpeg(t, "p", testCase.previousCount, testTrack{directory: "@1/"}))
			}
			var pushes sync.WaitGroup
			defer pushes.Wait()
			pushes.Go(func() {
				source.pushUploads(withInitialBurst(scheduleFFmpeg(t, "q", 6, testTrack{directory: "@2/"}), 0, 2))
			})
			if time.Sleep(testCase.maxDelay); source.getStatus().EntryCount < testCase.previousCount+2 {
				t.Errorf("%d entries have left %v after the burst, expected %d", source.getStatus().EntryCount, testCase.maxDelay, testCase.previousCount+2)
			}
		})
	}
}

func TestCrashAfterAnInitialBurstLosesNoSegment(t *testing.T) {
	for _, burstCount := range []int{6, 12, 30} {
		runScheduled(t, burstCount, func(t *testing.T, source *encoder) {
			segments := cutPeriod("p", 0, (burstCount+4)*segmentTicks)
			uploads := withInitialBurst(scheduleBroadcast(t, segments, testTrack{name: "v"}, testTrack{name: "a"}), 0, burstCount)
			source.pushUploads(uploads, []timedUpload{{offset: 2 * tick, path: "crash"}})
			source.checkLabels(joinNames(segments), "v", "a")
		})
	}
}

func TestLostUploadDoesNotReturnARestartedEncoderToItsPredecessor(t *testing.T) {
	for _, lostCount := range []int{1, 2} {
		runScheduled(t, lostCount, func(t *testing.T, source *encoder) {
			restarted := testTrack{name: "v", delay: 7 * roundDuration}
			uploads := slices.DeleteFunc(scheduleBroadcast(t, cutPeriod("q", 0, 10*segmentTicks), restarted), func(next timedUpload) bool {
				return next.offset <= 14*roundDuration && next.offset > time.Duration(14-lostCount)*roundDuration
			})
			source.pushUploads(scheduleBroadcast(t, cutPeriod("p", 0, 7*segmentTicks), testTrack{name: "v"}), uploads)
			source.checkLabels("|p0 p1 p2 p3 p4 p5 p6 |q0 q1 q2 q3 q4 "+map[int]string{1: "q5", 2: "-"}[lostCount]+" - q7 q8 q9", "v")
		})
	}
}

func TestCMAFTracksHaveTheirNamesFromTheFirstEntry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, sources := startFormatPublisher(t), newCMAFSources(50, 1001*time.Second)
		// With delay_moov, ffmpeg sends each header with its first fragment. The first audio segment ends at 1,002 s.
		for index := 0; index < 200; index += 25 {
			time.Sleep(time.Second)
			for _, source := range slices.Backward(sources) {
				header, firstIndex := source.encodeHeader(), index
				if source.width > 0 {
					firstIndex -= 25
				}
				if firstIndex > 0 {
					header = nil
				}
				if source.width == 0 || firstIndex%50 == 0 {
					p.expectAccepted("Streams("+source.name+")", header, source.encodeFragment(firstIndex, index+25-firstIndex))
				}
			}
		}
		p.expectAccepted("Streams(low)", endOfTrack)
		time.Sleep(time.Minute)
		entries := p.sink.listSubmissions()
		if first, last := entries[0].Tracks[0], entries[len(entries)-1].Tracks[0]; first.Group != last.Group || first.Name != last.Name {
			t.Errorf("the audio is %q of group %q in the first entry, and %q of %q in the last", first.Name, first.Group, last.Name, last.Group)
		}
	})
}

func TestSegmentsOfALateRenditionAreSavedOrUnplaced(t *testing.T) {
	for _, delay := range []time.Duration{1500 * time.Millisecond, 3 * time.Second, 6 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			const segmentCount = 8
			p, sources := startFormatPublisher(t), newCMAFSources(50, 0)
			var tracks sync.WaitGroup
			for _, source := range sources {
				tracks.Go(func() {
					if source.name != "high" {
						p.streamTrack("Streams("+source.name+")", source, 50, 50*segmentCount, rand.New(rand.NewPCG(0, 0)), 0)
						return
					}
					startTime := time.Now()
					for index := range segmentCount {
						time.Sleep(time.Until(startTime.Add(max(2*time.Second+delay, time.Duration(2+2*index)*time.Second))))
						p.expectAccepted("Streams(high)", source.encodeHeader(), source.encodeFragment(50*index, 50))
					}
				})
			}
			tracks.Wait()
			time.Sleep(time.Minute)
			savedCount := 0
			for _, entry := range p.sink.listSubmissions() {
				savedCount += strings.Count(string(slices.Concat(entry.Segments...)), "<<high:") / 50
			}
			if status := p.getChannelStatus(); savedCount+status.UnplacedCount != segmentCount {
				t.Errorf("after a delay of %v, %d segments are saved and %d unplaced, expected %d in all; the last error is %q", delay, savedCount, status.UnplacedCount, segmentCount, status.LastError)
			}
		})
	}
}

func TestPunctualAudioAfterAGapIsInTheEntryOfItsVideo(t *testing.T) {
	for _, audioDelay := range []time.Duration{-10 * time.Millisecond, 10 * time.Millisecond, 300 * time.Millisecond} {
		for _, lostCount := range []int{1, 2} {
			runScheduled(t, fmt.Sprint(audioDelay, lostCount), func(t *testing.T, source *encoder) {
				uploads := scheduleBroadcast(t, cutPeriod("p", 0, 7*segmentTicks), testTrack{name: "v", delay: tick}, testTrack{name: "a", delay: tick + audioDelay})
				source.pushUploads(slices.DeleteFunc(uploads, func(next timedUpload) bool {
					return next.offset > 4*roundDuration && next.offset < time.Duration(4+lostCount)*roundDuration
				}))
				source.checkLabels("|p0 p1 p2 - "+map[int]string{1: "p4", 2: "-"}[lostCount]+" p5 p6", "v", "a")
			})
		}
	}
}

func TestFirstEncryptedEntryAfterARestartSaysWhetherItFollowsTheLast(t *testing.T) {
	for name, testCase := range map[string]struct {
		downtime   time.Duration
		tags       string
		isExpected bool
	}{"next segment": {0, "", true}, "marked segment": {0, discontinuityTag, false}, "missed segment": {roundDuration, "", false}} {
		runScheduled(t, name, func(t *testing.T, source *encoder) {
			segments := cutPeriod("p", 0, 7*segmentTicks)
			segments[3].tags = testCase.tags
			restartOffset := 3*roundDuration + time.Second
			source.pushUploads(addDowntime(scheduleBroadcast(t, segments, testTrack{name: "v", isEncrypted: true}), "restart", restartOffset, restartOffset+testCase.downtime))
			if first := source.sink.listSubmissions()[3]; (first.FollowsLastSegment && first.Segments[0] != nil) != testCase.isExpected {
				t.Errorf("FollowsLastSegment is %t, expected %t", first.FollowsLastSegment, testCase.isExpected)
			}
		})
	}
}

func TestShortRunsThatEndInTurnKeepTheirOwnSegments(t *testing.T) {
	for delay, isEnded := range map[time.Duration]bool{1500 * time.Millisecond: true, 3 * time.Second: true, 3500 * time.Millisecond: false, 5 * time.Second: false} {
		runScheduled(t, delay, func(t *testing.T, source *encoder) {
			var uploads []timedUpload
			for index, prefix := range []string{"p", "q"} {
				run := scheduleBroadcast(t, cutPeriod(prefix, 0, 2*segmentTicks), testTrack{name: "low", isEnded: isEnded}, testTrack{name: "high", isEnded: isEnded})
				// A copy of finished files has only the last version of each playlist.
				for _, next := range run {
					if next.offset != roundDuration || strings.HasSuffix(next.path, ".seg") {
						uploads = append(uploads, timedUpload{time.Duration(index) * delay, next.path, next.body})
					}
				}
			}
			source.pushUploads(uploads)
			time.Sleep(maxLateness)
			source.checkLabels("|p0 p1 |q0 q1", "low", "high")
		})
	}
}
