package ingest

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

func (e *encoder) checkEndCount(expected int) {
	e.t.Helper()
	if time.Sleep(time.Minute); e.sink.countEnds() != expected {
		e.t.Errorf("the stream has ended %d times, expected %d", e.sink.countEnds(), expected)
	}
}

func TestStreamEndsAfterACrashOfThePublisher(t *testing.T) {
	endCommand := []byte("#EXTM3U\n#EXT-X-ENDLIST\n")
	for _, isEnded := range []bool{false, true} {
		runScheduled(t, isEnded, func(t *testing.T, source *encoder) {
			source.pushUploads(scheduleBroadcast(t, cutPeriod("p", 0, 48), testTrack{name: "v", isEnded: isEnded}))
			if source.restartPublisher(true); !isEnded {
				source.checkEndCount(0)
				source.putFile("v/index.m3u8", endCommand)
			}
			source.checkEndCount(1)
			source.restartPublisher(true)
			source.putFile("v/index.m3u8", endCommand)
			source.checkEndCount(1)
		})
	}
	runScheduled(t, "state of 69f8337", func(t *testing.T, source *encoder) {
		testutil.RequireSuccess(t, os.CopyFS(source.channel.options.StateDirectory, os.DirFS("testdata/69f8337")))
		source.restartPublisher(true)
		source.putFile("0/index.m3u8", endCommand)
		source.checkEndCount(1)
		if count := len(source.channel.sessions[0].catalog.initSections); count != 2 || source.getStatus().ErrorCount > 0 {
			t.Errorf("the state has %d initialization sections and the error %q, expected 2", count, source.getStatus().LastError)
		}
	})
}

func TestOlderPlaylistDoesNotCancelTheEnd(t *testing.T) {
	for index := range 5 {
		runScheduled(t, index, func(t *testing.T, source *encoder) {
			uploads := scheduleBroadcast(t, cutPeriod("p", 0, 96), testTrack{name: "v", isEnded: true})
			uploads[2+2*index].offset = 6*roundDuration + time.Duration(index)*time.Second + time.Millisecond
			source.pushUploads(uploads)
			source.checkEndCount(1)
		})
	}
}

func TestEndWaitsForTheTakeoverOfAnotherPublisher(t *testing.T) {
	runScheduled(t, "no end delay", func(t *testing.T, source *encoder) {
		source.channel.options.EndDelay = 0
		// The origin's lease lasts 4 s.
		if source.pushUploads(scheduleBroadcast(t, cutPeriod("p", 0, 48), testTrack{name: "v", isEnded: true})); source.sink.countEnds() > 0 {
			t.Errorf("the stream has ended within %v", 2*roundDuration)
		}
		source.checkEndCount(1)
	})
}

func TestChannelIsNotIdleAfterATakeoverFromAnEndedEncoder(t *testing.T) {
	runScheduled(t, "own directory", func(t *testing.T, source *encoder) {
		source.pushUploads(scheduleBroadcast(t, cutPeriod("p", 0, 48), testTrack{name: "v", isEnded: true}),
			scheduleBroadcast(t, cutPeriod("q", 0, 128), testTrack{name: "v", directory: "backup/", delay: time.Second}))
		if source.channel.isIdle(time.Second) {
			t.Error("the channel is idle, expected it on air")
		}
	})
}

func TestShutdownWaitsForTheOtherRenditionsOfASegment(t *testing.T) {
	runScheduled(t, "registry", func(t *testing.T, source *encoder) {
		channels := &registry{channels: map[string]*registeredChannel{"final": {channel: source.channel}}}
		time.AfterFunc(2*roundDuration+tick, func() { channels.waitForRenditions(); channels.closeChannels() })
		source.pushUploads(scheduleBroadcast(t, cutPeriod("p", 0, 32), testTrack{name: "low"}, testTrack{name: "high", delay: 2 * tick}))
		source.checkLabels("|p0 p1", "low", "high")
	})
}

func TestRetryAfterEndListIsDiscarded(t *testing.T) {
	t.Parallel()
	for _, segmentCount := range []int{5, 8} {
		for index := 1; index < segmentCount; index++ {
			for _, delay := range []time.Duration{4 * tick, 2 * DefaultEndDelay} {
				runScheduled(t, fmt.Sprint("segment ", index, " of ", segmentCount, " after ", delay), func(t *testing.T, source *encoder) {
					segments := cutPeriod("p", 0, segmentCount*segmentTicks)
					uploads := scheduleBroadcast(t, segments, testTrack{name: "v", isEnded: true, isEncrypted: index%2 == 0})
					file, playlist := uploads[1+2*index], uploads[2+2*index]
					file.offset = uploads[len(uploads)-1].offset + delay
					playlist.offset = file.offset
					source.pushUploads(uploads, []timedUpload{file, playlist})
					time.Sleep(2 * pendingTimeout)
					if source.checkLabels(joinNames(segments), "v"); source.sink.countEnds() != 1 || source.getStatus().ErrorCount > 0 {
						t.Errorf("got %d ends and the status %+v, expected 1 end and no error", source.sink.countEnds(), source.getStatus())
					}
				})
			}
		}
	}
}

func TestAudioThatEndsEarlyAddsNoEntry(t *testing.T) {
	runScheduled(t, "restarted encoder", func(t *testing.T, source *encoder) {
		for range 2 {
			video, audio := testTrack{name: "v", isEnded: true}, testTrack{name: "a", isEnded: true}
			source.putFile("master.m3u8", formatMultivariant(video, audio))
			source.pushUploads(video.scheduleUploads(t, cutPeriod("p", 0, 48)), audio.scheduleUploads(t, cutPeriod("p", 0, 40)))
		}
		source.checkLabels("|p0 p1 p2 |p0 p1 p2", "v", "a")
	})
}

func TestOperatorEndsAStreamAfterATakeover(t *testing.T) {
	for offset, endCount := range map[time.Duration]int{6*roundDuration + 8*tick: 0, 12 * roundDuration: 1} {
		runScheduled(t, offset, func(t *testing.T, source *encoder) {
			source.pushUploads(scheduleBroadcast(t, cutPeriod("p", 0, 32), testTrack{name: "v"}), scheduleBroadcast(t, cutPeriod("q", 0, 128), testTrack{name: "v", directory: "backup/", delay: tick}),
				[]timedUpload{{offset, "v/index.m3u8", []byte("#EXTM3U\n#EXT-X-ENDLIST\n")}})
			time.Sleep(2 * DefaultEndDelay)
			source.checkEndCount(endCount)
		})
	}
}

func TestLateLastAudioIsSavedWithoutEndList(t *testing.T) {
	runScheduled(t, "1 s", func(t *testing.T, source *encoder) {
		source.pushUploads(scheduleBroadcast(t, cutPeriod("p", 0, 48), testTrack{name: "v"}, testTrack{name: "a", delay: time.Second}))
		time.Sleep(audioQueueTimeout)
		source.checkAudioFiles(cutPeriod("p", 0, 48))
	})
}

func TestOperatorEndsAStreamWhoseSegmentsStillWait(t *testing.T) {
	runScheduled(t, "packager that reads a file", func(t *testing.T, source *encoder) {
		uploads := scheduleBroadcast(t, cutPeriod("p", 0, 64), testTrack{name: "v"})
		for index := range uploads {
			uploads[index].offset = time.Duration(index) * time.Millisecond
		}
		source.pushUploads(uploads, []timedUpload{{tick, "v/index.m3u8", []byte("#EXTM3U\n#EXT-X-ENDLIST\n")}})
		source.checkEndCount(1)
		source.checkLabels("|p0 p1 p2 p3", "v")
	})
}

func TestOperatorEndsAStreamOnASparePublisher(t *testing.T) {
	runScheduled(t, "separate audio and subtitles", func(t *testing.T, source *encoder) {
		source.channel.options.Sink = source.sink.origin.publisher
		source.putFile("master.m3u8", formatMultivariant(testTrack{name: "a"}, testTrack{name: "s"}, testTrack{name: "v"}))
		source.putFile("v/index.m3u8", []byte("#EXTM3U\n#EXT-X-ENDLIST\n"))
		if time.Sleep(2 * DefaultEndDelay); !source.getStatus().IsEnded || source.getStatus().ErrorCount > 0 {
			t.Errorf("the status is %+v, expected the end and no error", source.getStatus())
		}
	})
}
