package ingest

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"

	"github.com/bolero-sports/spillway/internal/media/remux"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// scheduleADTSBroadcast returns the tracks "v" and "a". A file of "a" is segmentTicks ADTS frames without a timestamp, of which the first has its label.
func scheduleADTSBroadcast(t *testing.T, segments []testSegment, startDelay, videoDelay time.Duration) []timedUpload {
	return convertToADTS(scheduleBroadcast(t, segments, testTrack{name: "a", delay: startDelay}, testTrack{name: "v", delay: startDelay + videoDelay}))
}

func convertToADTS(uploads []timedUpload) []timedUpload {
	for index, next := range uploads {
		if payload := labelPattern.Find(next.body); bytes.HasPrefix(payload, []byte("<<a:")) {
			var frames mpeg4audio.ADTSPackets
			for range segmentTicks {
				frames = append(frames, &mpeg4audio.ADTSPacket{Type: mpeg4audio.ObjectTypeAACLC, SampleRate: 8000, ChannelCount: 1, AU: payload})
				payload = []byte{1}
			}
			uploads[index].body = testutil.RequireValue(frames.Marshal())
		}
	}
	return uploads
}

func TestAudioWithoutTimestampsBeginsWithTheFirstVideo(t *testing.T) {
	for _, startTick := range []int{0, 11, 40, 800} {
		for _, videoDelay := range []time.Duration{-tick, tick, roundDuration + tick} {
			runScheduled(t, fmt.Sprint(startTick, " ", videoDelay), func(t *testing.T, source *encoder) {
				segments := cutPeriod("p", startTick, 6*segmentTicks)
				source.pushUploads(scheduleADTSBroadcast(t, segments, 0, videoDelay))
				if videoDelay > maxUploadSkew && time.Duration(startTick)*tick <= maxLateness {
					// These are also the uploads of video that begins after its audio.
					source.checkAudioStart(cutPeriod("p", 0, 6*segmentTicks)[4])
				} else {
					source.checkPackedAudio(joinNames(segments))
				}
			})
		}
	}
}

func (e *encoder) checkPackedAudio(expectedLabels string) {
	e.t.Helper()
	e.checkLabels(expectedLabels, "v")
	testutil.RequireSuccess(e.t, e.comparePackedAudio(expectedLabels))
}

func (e *encoder) comparePackedAudio(expectedLabels string) error {
	if labels := e.formatLabels("a"); labels != expectedLabels {
		return fmt.Errorf("the audio is %q, expected %q", labels, expectedLabels)
	}
	for index, entry := range e.sink.listSubmissions() {
		if entry.Segments[0] == nil || entry.Segments[1] == nil {
			continue
		}
		videoStart := testutil.RequireValue(remux.ParseMPEGTS(entry.Segments[0], 0)).GetStart()
		if audioStart := testutil.RequireValue(remux.ParsePackedAudio(entry.Segments[1], 0)).GetStart(); audioStart != videoStart {
			return fmt.Errorf("the audio of entry %d starts at %v, expected %v", index, audioStart, videoStart)
		}
	}
	return nil
}

func TestAudioWithoutTimestampsFollowsARestartedEncoder(t *testing.T) {
	for _, startTick := range []int{0, 11, 800} {
		for _, videoDelay := range []time.Duration{-tick, tick} {
			for _, pause := range []time.Duration{2 * tick, 5 * time.Second} {
				runScheduled(t, fmt.Sprint(startTick, " ", videoDelay, " ", pause), func(t *testing.T, source *encoder) {
					first, second := cutPeriod("p", 0, 6*segmentTicks), cutPeriod("q", startTick, 4*segmentTicks)
					source.pushUploads(scheduleADTSBroadcast(t, first, 0, videoDelay), scheduleADTSBroadcast(t, second, 6*roundDuration+pause, videoDelay))
					source.checkPackedAudio(joinNames(first) + " " + joinNames(second))
				})
			}
		}
	}
}

func TestAudioWithoutTimestampsContinuesInARestartedPublisher(t *testing.T) {
	for _, action := range []string{"restart", "crash"} {
		for _, restartDelay := range []time.Duration{tick / 2, 8 * tick} {
			runScheduled(t, fmt.Sprint(action, " ", restartDelay), func(t *testing.T, source *encoder) {
				segments := cutPeriod("p", 0, 10*segmentTicks)
				source.pushUploads(scheduleADTSBroadcast(t, segments, 0, tick), []timedUpload{{offset: 6*roundDuration + restartDelay, path: action}})
				savedCount := int((6*roundDuration + restartDelay - tick) / roundDuration)
				source.checkPackedAudio(joinNames(segments[:savedCount]) + " " + joinNames(segments[savedCount:]))
			})
		}
	}
}

// checkAudioStart expects the saved audio file of segment to begin at its startTick.
func (e *encoder) checkAudioStart(segment testSegment) {
	for _, entry := range e.sink.listSubmissions() {
		if len(entry.Segments) > 1 && string(labelPattern.Find(entry.Segments[1])) == "<<a:"+segment.name+">>" {
			if start, expected := testutil.RequireValue(remux.ParsePackedAudio(entry.Segments[1], 0)).GetStart(), time.Duration(segment.startTick)*tick; start != expected {
				e.t.Errorf("audio file %s starts at %v, expected %v", segment.name, start, expected)
			}
			return
		}
	}
	e.t.Errorf("the audio %q lacks %s", e.formatLabels("a"), segment.name)
}

func TestAudioWithoutTimestampsKeepsItsStartIfVideoStartsLater(t *testing.T) {
	runScheduled(t, "between keyframes", func(t *testing.T, source *encoder) {
		audio, video, segments := testTrack{name: "a"}, testTrack{name: "v", delay: 13 * tick}, cutPeriod("p", 0, 8*segmentTicks)
		source.pushUploads([]timedUpload{{0, "master.m3u8", formatMultivariant(audio, video)}},
			convertToADTS(audio.scheduleUploads(t, segments)), video.scheduleUploads(t, cutPeriod("p", 13, 7*segmentTicks)))
		source.checkAudioStart(segments[5])
	})
}

func TestAudioWithoutTimestampsKeepsItsStartIfFirstVideoIsLost(t *testing.T) {
	for _, firstSequence := range []int{0, 1} {
		for _, lostCount := range []int{2, 5} {
			runScheduled(t, fmt.Sprint(firstSequence, " ", lostCount), func(t *testing.T, source *encoder) {
				segments := cutPeriod("p", 0, 12*segmentTicks)
				uploads := scheduleBroadcast(t, segments, testTrack{name: "a", firstSequence: firstSequence}, testTrack{name: "v", firstSequence: firstSequence, delay: tick})
				source.pushUploads(slices.DeleteFunc(convertToADTS(uploads), func(next timedUpload) bool { return next.path[0] == 'v' && int(next.offset/roundDuration) <= lostCount }))
				source.checkAudioStart(segments[8])
			})
		}
	}
}

func TestRestartWithEqualBytesKeepsSecondAudioFileWithoutTimestamps(t *testing.T) {
	runScheduled(t, "clean stop", func(t *testing.T, source *encoder) {
		segments := cutPeriod("p", 0, 7*segmentTicks)
		first := scheduleBroadcast(t, segments[:3], testTrack{name: "a", isEnded: true}, testTrack{name: "v", delay: tick / 2, isEnded: true})
		source.pushUploads(convertToADTS(first), scheduleADTSBroadcast(t, segments, 3*roundDuration+tick, tick/2))
		if labels, expectedSuffix := source.formatLabels("a"), " p1 p2 p3 p4 p5 p6"; !strings.HasSuffix(labels, expectedSuffix) {
			t.Errorf("the audio is %q, expected the suffix %q", labels, expectedSuffix)
		}
		source.checkPackedAudio(joinNames(segments[:3]) + " " + joinNames(segments))
	})
}

func TestAudioWithoutTimestampsFollowsASplice(t *testing.T) {
	for _, jumpTicks := range []int{0, 800} {
		runScheduled(t, jumpTicks, func(t *testing.T, source *encoder) {
			segments := splicePeriods(cutPeriod("p", 0, 4*segmentTicks), cutPeriod("q", 4*segmentTicks+jumpTicks, 4*segmentTicks))
			source.pushUploads(scheduleADTSBroadcast(t, segments, 0, tick))
			source.checkPackedAudio(joinNames(segments))
		})
	}
}
