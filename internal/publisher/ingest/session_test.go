package ingest

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

// listSessionFiles returns the names of each session's files in all tracks, by Submission.Session.
func (e *encoder) listSessionFiles() map[uint64][]string {
	e.sink.mutex.Lock()
	defer e.sink.mutex.Unlock()
	files := make(map[uint64][]string)
	for _, submission := range e.sink.submissions {
		for _, label := range labelPattern.FindAllSubmatch(slices.Concat(submission.Segments...), -1) {
			files[submission.Session] = append(files[submission.Session], fmt.Sprintf("%s:%s", label[2], label[1]))
		}
	}
	return files
}

// checkSessions requires one session for each of processes, which has each of its files once and no other.
func (e *encoder) checkSessions(processes ...[]timedUpload) {
	e.t.Helper()
	var actual, expected []string
	for _, files := range e.listSessionFiles() {
		actual = append(actual, strings.Join(slices.Sorted(slices.Values(files)), " "))
	}
	for _, uploads := range processes {
		var files []string
		for _, next := range uploads {
			if label := labelPattern.FindSubmatch(next.body); label != nil {
				files = append(files, fmt.Sprintf("%s:%s", label[2], label[1]))
			}
		}
		expected = append(expected, strings.Join(slices.Sorted(slices.Values(files)), " "))
	}
	slices.Sort(actual)
	if slices.Sort(expected); !slices.Equal(actual, expected) {
		e.t.Errorf("the sessions have the files\n%s\nexpected\n%s", strings.Join(actual, "\n"), strings.Join(expected, "\n"))
	}
}

// scheduleFFmpeg returns the uploads of one process in ffmpeg's order, in which the multivariant playlist follows the first segments.
func scheduleFFmpeg(t *testing.T, prefix string, segmentCount int, template testTrack) []timedUpload {
	var tracks []testTrack
	for index, name := range []string{"a", "s", "low", "high"} {
		track := template
		track.name, track.delay, track.isEncrypted = name, template.delay+time.Duration(index)*10*time.Millisecond, template.isEncrypted && name != "s"
		if len(name) == 1 {
			track.width = 0
		}
		tracks = append(tracks, track)
	}
	uploads := scheduleBroadcast(t, cutPeriod(prefix, 0, segmentCount*segmentTicks), tracks...)
	uploads[0].offset += roundDuration + 40*time.Millisecond
	return uploads
}

func TestRandomEncodersEachGetOneSession(t *testing.T) {
	t.Parallel()
	for seed := range *broadcastCount / 4 {
		runScheduled(t, seed, func(t *testing.T, source *encoder) {
			random, widths := rand.New(rand.NewPCG(seed, 2)), make(map[byte]int)
			drawDuration := func(limit time.Duration) time.Duration { return time.Duration(random.Int64N(int64(limit))) }
			format := random.IntN(3)
			var processes [][]timedUpload
			for encoderIndex := range 1 + random.IntN(3) {
				// Every third encoder starts together with the others.
				delay := drawDuration([]time.Duration{30 * time.Millisecond, roundDuration, 4 * roundDuration}[random.IntN(3)])
				for range 1 + random.IntN(2) {
					prefix, segmentCount := string(rune('b'+len(processes))), 2+random.IntN(8)
					// An ID, a directory or the sender separates the encoders.
					directory := []string{"@" + prefix + "/", strings.Repeat("backup/", encoderIndex), strings.Repeat(otherSenderPrefix, encoderIndex)}[seed%3]
					template := testTrack{directory: directory, delay: delay, isEncrypted: format == 1}
					if widths[prefix[0]] = 160 + 16*len(processes); format == 2 {
						template.width = widths[prefix[0]]
					}
					processes = append(processes, scheduleFFmpeg(t, prefix, segmentCount, template))
					delay += time.Duration(segmentCount)*roundDuration + tick + drawDuration(5*time.Second)
				}
			}
			uploads, faultOffset := slices.Concat(processes...), drawDuration(16*time.Second)
			switch random.IntN(4) {
			case 0:
				uploads = addPause(uploads, 3*roundDuration+faultOffset, 3*roundDuration+faultOffset+drawDuration(12*time.Second), nil)
			case 1:
				// The first process stalls.
				stalled := addPause(slices.Clone(processes[0]), faultOffset/2, min(faultOffset/2+drawDuration(6*time.Second), processes[0][len(processes[0])-1].offset), nil)
				uploads = append(stalled[:len(stalled)-1], uploads[len(processes[0]):]...)
			case 2:
				uploads = append(uploads, timedUpload{offset: faultOffset, path: "crash"})
			}
			source.pushUploads(uploads)
			time.Sleep(pendingTimeout)
			if source.checkSessions(processes...); format == 2 {
				source.checkWidths(widths)
			}
		})
	}
}

func TestIDIsNoPartOfATrackOrOfAListedPath(t *testing.T) {
	for _, base := range []string{"", "http://host.test/token/T/ingest/final/site/@1/v/", "https://cdn.test/final/site/@1/v/"} {
		runScheduled(t, base, func(t *testing.T, source *encoder) {
			segments := cutPeriod("p", 0, 32)
			source.pushUploads(testTrack{name: "a", directory: "site/@1/"}.scheduleUploads(t, segments),
				replaceInPlaylists(testTrack{name: "v", directory: "site/@1/"}.scheduleUploads(t, segments), strings.NewReplacer(",\n", ",\n"+base).Replace))
			source.checkLabels("|p0 p1", "v", "a")
			if entry := source.sink.listSubmissions()[0]; entry.Tracks[0].Name != "site/a/index" || entry.SessionName != "@1/site/v/index.m3u8" {
				t.Errorf("the track is named %q and the session %q, expected the ID only in the latter", entry.Tracks[0].Name, entry.SessionName)
			}
		})
	}
}

func TestRestartWithTheSameIDIsAnotherSession(t *testing.T) {
	runScheduled(t, "@main", func(t *testing.T, source *encoder) {
		first, second := scheduleFFmpeg(t, "p", 4, testTrack{directory: "@main/"}), scheduleFFmpeg(t, "q", 6, testTrack{directory: "@main/", delay: 5 * roundDuration})
		source.pushUploads(first, second)
		source.checkSessions(first, second)
	})
}

func TestPoolOfAddressesIsOneSession(t *testing.T) {
	runScheduled(t, "with a restart", func(t *testing.T, source *encoder) {
		first, second := scheduleFFmpeg(t, "p", 4, testTrack{}), scheduleFFmpeg(t, "q", 8, testTrack{delay: 5 * roundDuration})
		random := rand.New(rand.NewPCG(0, 0))
		source.pushFromSenders(func(int) uint32 { return 1 + random.Uint32N(3) }, first, second)
		source.checkSessions(first, second)
	})
}

// pushFromSenders sends each upload of processes as the result of getSender for the index of its process. It returns the refusals.
func (e *encoder) pushFromSenders(getSender func(processIndex int) uint32, processes ...[]timedUpload) (errs []error) {
	var files []upload
	for index, uploads := range processes {
		for _, next := range uploads {
			files = append(files, upload{path: next.path, body: next.body, arrivalTime: time.Now().Add(next.offset), sender: getSender(index)})
		}
	}
	slices.SortStableFunc(files, func(a, b upload) int { return a.arrivalTime.Compare(b.arrivalTime) })
	for _, file := range files {
		time.Sleep(time.Until(file.arrivalTime))
		if err := e.channel.addUpload(file); err != nil {
			errs = append(errs, err)
			e.channel.reporter.reportError("final", err)
		}
	}
	time.Sleep(2 * roundDuration)
	return errs
}

func TestEncodersWithEqualPathsNumbersAndTimestamps(t *testing.T) {
	schedulePair := func(t *testing.T, delay time.Duration) (primary, backup []timedUpload) {
		return scheduleFFmpeg(t, "p", 5, testTrack{width: 160}), scheduleFFmpeg(t, "q", 8, testTrack{width: 320, delay: delay})
	}
	for name, delay := range map[string]time.Duration{"interleaved": 5 * time.Millisecond, "in turn": 60 * time.Millisecond} {
		runScheduled(t, "two senders, "+name, func(t *testing.T, source *encoder) {
			primary, backup := schedulePair(t, delay)
			testutil.RequireSuccess(t, errors.Join(source.pushFromSenders(func(index int) uint32 { return uint32(1 + index) }, primary, backup)...))
			source.checkSessions(primary, backup)
			source.checkWidths(map[byte]int{'p': 160, 'q': 320})
		})
	}
	runScheduled(t, "one sender with two cadences", func(t *testing.T, source *encoder) {
		primary, backup := schedulePair(t, 4*tick)
		source.pushUploads(delayUpload(primary, "low/2.seg", time.Second), backup)
		source.checkSessions(primary, backup)
	})
	runScheduled(t, "one sender with one cadence", func(t *testing.T, source *encoder) {
		primary, backup := scheduleFFmpeg(t, "p", 5, testTrack{width: 160}), scheduleFFmpeg(t, "q", 8, testTrack{width: 160, delay: 45 * time.Millisecond})
		errs := source.pushFromSenders(func(int) uint32 { return 1 }, primary, backup)
		if status := source.getStatus(); len(errs) == 0 || !strings.Contains(errs[0].Error(), "@ID") || status.ConflictCount != len(errs) || !strings.Contains(fmt.Sprint(status.Omissions), "@ID") {
			t.Errorf("got the refusals %v and the status %+v, expected conflicts that name the remedy", errs, status)
		}
		source.checkLabels("|p0 p1 p2 p3 p4 q5 q6 q7", "low", "high", "a", "s")
	})
}

func TestSessionsAreBounded(t *testing.T) {
	runScheduled(t, "restarts", func(t *testing.T, source *encoder) {
		var processes [][]timedUpload
		for index := range 3 * maxSessionCount {
			template := testTrack{directory: fmt.Sprint("@", index, "/"), delay: time.Duration(index) * (2*roundDuration + tick)}
			processes = append(processes, scheduleFFmpeg(t, string(rune('b'+index)), 2, template))
		}
		source.pushUploads(processes...)
		source.checkSessions(processes...)
		if count := len(source.getStatus().Sessions); count != maxSessionCount {
			t.Errorf("the channel has %d sessions, expected %d", count, maxSessionCount)
		}
	})
	t.Run("running", func(t *testing.T) {
		options, _ := newTestOptions(t)
		options.SegmentDuration = maxTargetDuration
		url, _ := startServer(t, options)
		for index := range maxSessionCount + 1 {
			code, text := sendRequest(t, http.MethodPut, fmt.Sprint(url, "/ingest/final/@", index, "/index.m3u8"), "Bearer "+testToken, strings.NewReader("#EXTM3U\n#EXTINF:2,\n0.ts\n"))
			if expected := map[bool]int{false: http.StatusOK, true: http.StatusConflict}[index == maxSessionCount]; code != expected {
				t.Errorf("encoder %d got %d %q, expected %d", index, code, text, expected)
			}
		}
		if _, text := sendRequest(t, http.MethodGet, url+"/metrics", "Bearer "+testToken, nil); !strings.Contains(text, `spillway_ingest_conflicts_total{channel="final"} 1`) {
			t.Error("the metrics count no conflict")
		}
	})
}

func TestTimestampsThatRestartWithinOnePlaylistAreADiscontinuity(t *testing.T) {
	for _, startTick := range []int{0, 8000} {
		for _, audioDelay := range []time.Duration{-tick, tick} {
			runScheduled(t, fmt.Sprint(startTick, " ", audioDelay), func(t *testing.T, source *encoder) {
				source.pushUploads(scheduleBroadcast(t, append(cutPeriod("p", 800, 64), cutPeriod("q", startTick, 64)...), testTrack{name: "v"}, testTrack{name: "a", delay: audioDelay}))
				source.checkLabels("|p0 p1 p2 p3 |q0 q1 q2 q3", "v", "a")
			})
		}
	}
}

func TestTrackThatARestartedEncoderSendsFirstReturnsToItsSession(t *testing.T) {
	runScheduled(t, "crash in the first segment", func(t *testing.T, source *encoder) {
		low, high := testTrack{name: "low", delay: 2*roundDuration + tick}, testTrack{name: "high", delay: 2 * roundDuration}
		source.pushUploads(dropUploads(scheduleBroadcast(t, cutPeriod("p", 0, 16), testTrack{name: "low"}, testTrack{name: "high"}), "high/", 0),
			scheduleBroadcast(t, cutPeriod("q", 0, 96), low, high))
		source.checkLabels("|p0 |q0 q1 q2 q3 q4 q5", "low")
		source.checkLabels("|- |q0 q1 q2 q3 q4 q5", "high")
	})
}

func TestSharedTimestampsAreDeclaredOnlyOnRequest(t *testing.T) {
	for _, isShared := range []bool{false, true} {
		runScheduled(t, isShared, func(t *testing.T, source *encoder) {
			source.channel.options.HasSharedTimestamps = isShared
			source.pushUploads(delayUpload(scheduleBroadcast(t, cutPeriod("p", 0, 96), testTrack{name: "v"}), "v/3.seg", 3500*time.Millisecond))
			if actual := source.sink.listSubmissions()[0].HasSharedTimestamps; actual != isShared {
				t.Errorf("HasSharedTimestamps is %t, expected %t", actual, isShared)
			}
			if late := source.sink.lastLate; late == nil || late.HasSharedTimestamps != isShared {
				t.Errorf("expected a late submission whose HasSharedTimestamps is %t, got %+v", isShared, late)
			}
		})
	}
}

func TestIncompleteEntryOfAKilledEncoderPrecedesItsSuccessor(t *testing.T) {
	for _, directory := range []string{"", "@next/"} {
		for _, speed := range []int64{1, 4} {
			runScheduled(t, fmt.Sprint(directory, speed), func(t *testing.T, source *encoder) {
				source.channel.options.RenditionDeadline = maxLateness
				uploads := append(dropUploads(scheduleFFmpeg(t, "p", 16, testTrack{}), "high/", 16*roundDuration),
					scheduleFFmpeg(t, "q", 3, testTrack{directory: directory, delay: 16*roundDuration + tick})...)
				for index := range uploads {
					uploads[index].offset /= time.Duration(speed)
				}
				source.pushUploads(uploads)
				time.Sleep(maxLateness)
				source.checkLabels(joinNames(cutPeriod("p", 0, 16*segmentTicks))+" |q0 q1 q2", "low")
			})
		}
	}
}

func TestSessionThatYieldsToANewOneDoesNotEndTheStream(t *testing.T) {
	runScheduled(t, "files", func(t *testing.T, source *encoder) {
		for index := range maxSessionCount + 4 {
			source.putFile(fmt.Sprint("@", index, "/0.ts"), encodeVideo(t, 0, 2, 2))
			source.putFile(fmt.Sprint("@", index, "/index.m3u8"), []byte(endedPlaylist))
			time.Sleep(10 * time.Millisecond)
		}
		if source.checkEndCount(1); len(source.sink.listSubmissions()) != maxSessionCount+4 {
			t.Errorf("the timeline is %q, expected %d entries", source.sink.formatTimeline(), maxSessionCount+4)
		}
	})
}
