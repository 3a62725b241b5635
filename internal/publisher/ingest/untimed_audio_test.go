package ingest

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"

	"github.com/bolero-sports/spillway/internal/media/remux"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// scheduleADTSBroadcast returns the tracks "v" and "a". A file of "a" is segmentTicks ADTS frames without a timestamp, of which the first has its label.
func scheduleADTSBroadcast(t *testing.T, segments []testSegment, startDelay, videoDelay time.Duration) []timedUpload {
	uploads := scheduleBroadcast(t, segments, testTrack{name: "a", delay: startDelay}, testTrack{name: "v", delay: startDelay + videoDelay})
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
				source.checkPackedAudio(joinNames(segments))
			})
		}
	}
}

func (e *encoder) checkPackedAudio(expectedLabels string) {
	e.t.Helper()
	e.checkLabels(expectedLabels, "v", "a")
	for index, entry := range e.sink.listSubmissions() {
		if entry.Segments[0] == nil || entry.Segments[1] == nil {
			continue
		}
		videoStart := testutil.RequireValue(remux.ParseMPEGTS(entry.Segments[0], 0)).GetStart()
		if audioStart := testutil.RequireValue(remux.ParsePackedAudio(entry.Segments[1], 0)).GetStart(); audioStart != videoStart {
			e.t.Fatalf("the audio of entry %d starts at %v, expected %v", index, audioStart, videoStart)
		}
	}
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
