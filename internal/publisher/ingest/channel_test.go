package ingest

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts/codecs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/bolero-sports/spillway/internal/publisher"
)

const twoVariants = "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=900000\nhigh/index.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=400000\nlow/index.m3u8\n"

// encodeVideo returns an MPEG-TS segment with 2 frames a second. All times are in seconds.
func encodeVideo(t testing.TB, start, duration, keyframeInterval int) []byte {
	return encodeFrames(t, 2*start, 2*duration, time.Second/2, 2*keyframeInterval)
}

// encodeFrames returns an MPEG-TS segment. keyframeInterval is in frames.
func encodeFrames(t testing.TB, firstFrame, frameCount int, frameDuration time.Duration, keyframeInterval int, missingFrames ...int) []byte {
	var output bytes.Buffer
	track := &mpegts.Track{Codec: &codecs.H264{}}
	writer := &mpegts.Writer{W: &output, Tracks: []*mpegts.Track{track}}
	err := writer.Initialize()
	for frame := range frameCount {
		if slices.Contains(missingFrames, frame) {
			continue
		}
		const idrSlice, nonIDRSlice = 5, 1
		unit := []byte{nonIDRSlice, 1, 2}
		if frame%keyframeInterval == 0 {
			unit[0] = idrSlice
		}
		timestamp := int64(firstFrame+frame) * frameDuration.Milliseconds() * 90
		err = errors.Join(err, writer.WriteH264(track, timestamp, timestamp, [][]byte{unit}))
	}
	if err != nil {
		t.Fatal(err)
	}
	return output.Bytes()
}

// encodeOutage returns what ffmpeg sends for the seconds 2 to 8 if it could not begin the uploads at 4 and 6: one segment without those keyframes.
func encodeOutage(t testing.TB) []byte {
	const frameDuration = 100 * time.Millisecond
	return encodeFrames(t, 20, 60, frameDuration, 60, 20, 40)
}

// encodeAudio returns an MPEG-TS segment of AAC frames of 128 ms. Times are in milliseconds.
func encodeAudio(t testing.TB, start, duration int) []byte {
	return encodeAudioPackets(t, start, duration, duration)
}

// encodeAudioPackets is like encodeAudio, with one PES packet for each packetDuration.
func encodeAudioPackets(t testing.TB, start, duration, packetDuration int) []byte {
	var output bytes.Buffer
	config := mpeg4audio.AudioSpecificConfig{Type: mpeg4audio.ObjectTypeAACLC, SampleRate: 8000, ChannelConfig: 1}
	track := &mpegts.Track{Codec: &codecs.MPEG4Audio{Config: config}}
	writer := &mpegts.Writer{W: &output, Tracks: []*mpegts.Track{track}}
	frames := slices.Repeat([][]byte{{1, 2, 3}}, (packetDuration+127)/128)
	err := writer.Initialize()
	for offset := 0; offset < duration; offset += packetDuration {
		err = errors.Join(err, writer.WriteMPEG4Audio(track, int64(start+offset)*90, frames))
	}
	if err != nil {
		t.Fatal(err)
	}
	return output.Bytes()
}

// encoder is a scripted source. It runs inside testing/synctest.
type encoder struct {
	t       *testing.T
	channel *channel
	sink    *recordingSink
}

func newEncoder(t *testing.T) *encoder {
	options, sink := newTestOptions(t)
	return &encoder{t, newChannel("final", &options, newReporter(&options, prometheus.NewRegistry()), &memoryBudget{freeLength: maxHeldMemory}), sink}
}

func (e *encoder) putFile(path string, body []byte) {
	if err := e.channel.addUpload(upload{path: path, body: body, arrivalTime: time.Now()}); err != nil {
		e.t.Fatal(err)
	}
}

// putSegment sends the playlist first for odd file numbers, and the segment first for even ones.
func (e *encoder) putSegment(track string, start int, body []byte) {
	number := start / 2
	steps := []func(){
		func() { e.putFile(fmt.Sprintf("%s/%d.ts", track, number), body) },
		func() {
			e.putFile(track+"/index.m3u8", fmt.Appendf(nil, "#EXTM3U\r\n#EXT-X-TARGETDURATION:6\r\n#EXTINF:0,\r\n%d.ts\r\n", number))
		},
	}
	steps[number%2]()
	steps[1-number%2]()
}

// putTracks sends a 2 s segment of each of tracks.
func (e *encoder) putTracks(start int, tracks ...string) {
	for _, track := range tracks {
		e.putSegment(track, start, encodeVideo(e.t, start, 2, 2))
	}
}

// putRound is putTracks followed by one segment interval.
func (e *encoder) putRound(start int, tracks ...string) {
	e.putTracks(start, tracks...)
	time.Sleep(2 * time.Second)
}

// putRounds sends both tracks in real time.
func (e *encoder) putRounds(starts ...int) {
	for _, start := range starts {
		e.putRound(start, "low", "high")
	}
}

// putDamagedSegments sends both tracks for the seconds 2 to 8, at 10 frames a second and without missingFrames.
func (e *encoder) putDamagedSegments(missingFrames ...int) {
	for _, track := range []string{"low", "high"} {
		e.putSegment(track, 2, encodeFrames(e.t, 20, 60, 100*time.Millisecond, 60, missingFrames...))
	}
}

// putAudioOnly sends consecutive audio segments with durations in milliseconds, and waits until no video is expected.
func (e *encoder) putAudioOnly(durations ...int) {
	start := 0
	for index, duration := range durations {
		e.putSegment("audio", 2*index, encodeAudioPackets(e.t, start, duration, 256))
		start += duration
	}
	time.Sleep(2 * videoTimeout)
}

// timelineCases run after a multivariant playlist with the tracks low and high.
var timelineCases = map[string]struct {
	script        func(e *encoder)
	expected      string
	expectedError string
	hasNewEncoder bool
}{
	"steady":                      {script: func(e *encoder) { e.putRounds(0, 2, 4) }, expected: "|2xx 2xx 2xx"},
	"duplicate":                   {script: func(e *encoder) { e.putRounds(0, 2, 2, 4) }, expected: "|2xx 2xx 2xx"},
	"restart with the same bytes": {script: func(e *encoder) { e.putRounds(0, 2, 4, 0, 2) }, expected: "|2xx 2xx 2xx |2xx 2xx", hasNewEncoder: true},
	"timestamps jump forward":     {script: func(e *encoder) { e.putRounds(0, 5000, 5002) }, expected: "|2xx |2xx 2xx", hasNewEncoder: true},
	"outage":                      {script: func(e *encoder) { e.putRounds(0, 6) }, expected: "|2xx 2-- 2-- 2xx"},
	"first multivariant playlist lacks a track": {
		script: func(e *encoder) {
			e.putFile("master.m3u8", []byte("#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1000\nlow/index.m3u8\n"))
			e.putTracks(0, "low")
			e.putFile("master.m3u8", []byte(twoVariants))
			e.putRound(0, "high")
			e.putRounds(2)
		},
		expected: "|2xx 2xx",
	},
	"packager that reads a file declares a starved track late": {
		script: func(e *encoder) {
			e.putFile("master.m3u8", []byte("#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1000\nlow/index.m3u8\n"))
			for start := 0; start < 6; start += 2 {
				e.putTracks(start, "low")
				time.Sleep(100 * time.Millisecond)
			}
			time.Sleep(3 * time.Second)
			e.putTracks(0, "high")
			e.putFile("master.m3u8", []byte(twoVariants))
			e.putTracks(2, "high")
			e.putTracks(4, "high")
			time.Sleep(3 * time.Second)
		},
		expected: "|2xx 2xx 2xx",
	},
	"missing rendition": {
		script:   func(e *encoder) { e.putRounds(0); e.putRound(2, "high"); e.putRounds(4) },
		expected: "|2xx 2-x 2xx",
	},
	"late rendition": {
		script:   func(e *encoder) { e.putRound(0, "low"); e.putRounds(2); e.putRound(0, "high"); e.putRounds(4) },
		expected: "|2xx+ 2xx 2xx",
	},
	"out of order within the deadline": {
		script:   func(e *encoder) { e.putRounds(0); e.putTracks(4, "low", "high"); e.putRounds(2) },
		expected: "|2xx 2xx 2xx",
	},
	"rendition dropped across a restart": {
		script:   func(e *encoder) { e.putRounds(0, 2); e.putRound(4, "low"); e.putRound(0, "low"); e.putRounds(2, 4) },
		expected: "|2xx 2xx 2x- |2x- 2xx 2xx", hasNewEncoder: true,
	},
	"rendition delayed across a restart": {
		script: func(e *encoder) {
			e.putRounds(0, 2, 4)
			e.putRound(6, "low")
			e.putRounds(0)
			e.putTracks(6, "high")
			e.putRounds(2)
		},
		expected: "|2xx 2xx 2xx 2xx+ |2xx 2xx", hasNewEncoder: true,
	},
	"rendition too late": {
		script: func(e *encoder) {
			e.putRounds(0)
			for start := 2; start <= 80; start += 2 {
				e.putRound(start, "low")
			}
			e.putRound(2, "high")
		},
		expected: "|2xx" + strings.Repeat(" 2x-", 40), expectedError: "at most 32 segments late",
	},
	"rendition over 10 s late": {
		script: func(e *encoder) {
			e.putRounds(0)
			for start := 2; start <= 16; start += 2 {
				e.putRound(start, "low")
			}
			e.putRound(2, "high")
		},
		expected: "|2xx 2xx+" + strings.Repeat(" 2x-", 7),
	},
	"overlong segment is split": {
		script: func(e *encoder) {
			e.putRounds(0)
			e.putSegment("low", 2, encodeVideo(e.t, 2, 6, 1))
			e.putTracks(2, "high")
			e.putSegment("high", 4, encodeVideo(e.t, 4, 4, 2))
			e.putRounds(8)
		},
		expected: "|2xx 2xx 2xx 2xx 2xx",
	},
	"short segment keeps its position": {
		script: func(e *encoder) {
			e.putRounds(0)
			for _, track := range []string{"low", "high"} {
				e.putSegment(track, 2, encodeFrames(e.t, 20, 3, 100*time.Millisecond, 3))
				e.putSegment(track, 4, encodeFrames(e.t, 23, 20, 100*time.Millisecond, 20))
			}
			if entry := e.sink.listSubmissions()[1]; !bytes.Equal(entry.Segments[0], entry.Segments[1]) {
				e.t.Error("the renditions of the short entry hold different segments")
			}
		},
		expected: "|2xx 0.3xx 2xx",
	},
	"overlong segment without keyframes": {
		script: func(e *encoder) {
			e.putRounds(0)
			e.putSegment("low", 2, encodeVideo(e.t, 2, 6, 6))
			e.putSegment("high", 2, encodeVideo(e.t, 2, 6, 6))
			e.putRounds(8)
		},
		expected: "|2xx 2xx 2xx 2xx 2xx",
	},
	"overlong segment that lacks its keyframes": {
		script: func(e *encoder) {
			e.putRounds(0)
			e.putSegment("low", 2, encodeOutage(e.t))
			e.putSegment("high", 2, encodeOutage(e.t))
			e.putRounds(8)
		},
		expected: "|2xx 2xx 2-- 2-- 2xx", expectedError: "segment of 6s lacks frames",
	},
	"first segment that lacks its keyframes does not raise the target duration": {
		script:   func(e *encoder) { e.putDamagedSegments(20, 40); e.putRounds(8) },
		expected: "|2xx 2-- 2-- 2xx", expectedError: "segment of 6s lacks frames",
	},
	"first segment that lacks keyframes which are closer than segments": {
		script:   func(e *encoder) { e.putDamagedSegments(20, 30, 40, 50); e.putRounds(8) },
		expected: "|2xx 2-- 2-- 2xx", expectedError: "segment of 6s lacks frames",
	},
	"first segment that lacks other frames is carried, and does not keep the target duration raised": {
		script:   func(e *encoder) { e.putDamagedSegments(20, 33); e.putRounds(8, 16) },
		expected: "|6xx 2xx 2-- 2-- 2-- 2xx",
	},
	"long first audio segment does not raise the target duration": {
		script:   func(e *encoder) { e.putAudioOnly(6144, 2048) },
		expected: "|2x 2x 2x 2x",
	},
	"long audio segments that recur raise the target duration": {
		script:   func(e *encoder) { e.putAudioOnly(6144, 6144, 6144) },
		expected: "|2x 2x 2x 2x 2x 2x 6.1x",
	},
	"long segments that recur raise the target duration": {
		script: func(e *encoder) {
			e.putRounds(0)
			for start := 2; start <= 14; start += 6 {
				e.putSegment("low", start, encodeVideo(e.t, start, 6, 6))
				e.putSegment("high", start, encodeVideo(e.t, start, 6, 6))
			}
		},
		expected: "|2xx 2xx 2xx 2xx 6xx 6xx",
	},
	"separate audio early, late and in fragments as ffmpeg sends it after an outage": {
		script: func(e *encoder) {
			e.putFile("master.m3u8", []byte("#EXTM3U\n#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"a\",NAME=\"a\",URI=\"audio/index.m3u8\"\n"+
				strings.ReplaceAll(strings.TrimPrefix(twoVariants, "#EXTM3U\n"), "BANDWIDTH", `AUDIO="a",BANDWIDTH`)))
			e.putRounds(0)
			for number, times := range [][2]int{{0, 2000}, {2000, 2000}, {7010, 20}, {7030, 950}} {
				e.putSegment("audio", 2*number, encodeAudio(e.t, times[0], times[1]))
			}
			time.Sleep(time.Second)
			e.putSegment("low", 2, encodeOutage(e.t))
			e.putSegment("high", 2, encodeOutage(e.t))
			e.putRounds(8)
			e.putSegment("audio", 8, encodeAudio(e.t, 8000, 2000))
		},
		expected: "|2xx 2xx 2-- 2-- 2xx", expectedError: "no keyframe",
	},
	"truncated segment": {
		script: func(e *encoder) {
			e.putSegment("low", 0, encodeVideo(e.t, 0, 2, 2)[:500])
			e.putRound(0, "high")
		},
		expected: "|2-x", expectedError: "low/0.ts: MPEG-TS length must be a multiple of 188, got 500",
	},
	"segment without a playlist": {
		script: func(e *encoder) {
			e.putFile("stray.ts", encodeVideo(e.t, 0, 2, 2))
			time.Sleep(pendingTimeout + time.Second)
			e.putRounds(0)
		},
		expected: "|2xx", expectedError: "stray.ts: no media playlist lists the segment",
	},
	"other encoder without a multivariant playlist": {
		script: func(e *encoder) {
			e.putRounds(0)
			for start := 100; start <= 102; start += 2 {
				e.putRound(start, "a", "b", "c")
			}
		},
		expected: "|2xx |2xxx 2xxx", hasNewEncoder: true,
	},
	"unlisted audio waits for its video": {
		script: func(e *encoder) {
			e.putSegment("audio", 0, encodeAudio(e.t, 0, 2000))
			time.Sleep(1800 * time.Millisecond)
			e.putRound(0, "a", "b")
		},
		expected: "|2xx",
	},
	"unlisted audio arrives first after a long outage": {
		script: func(e *encoder) {
			e.putSegment("audio", 0, encodeAudio(e.t, 0, 2000))
			e.putRounds(0)
			e.putSegment("audio", 2, encodeAudio(e.t, 2048, 2000))
			time.Sleep(maxLateness + time.Second)
			e.putSegment("audio", 100, encodeAudio(e.t, 100_000, 2000))
			time.Sleep(1800 * time.Millisecond)
			e.putRounds(100, 102)
		},
		expected: "|2xx |2xx 2xx", hasNewEncoder: true,
	},
	"audio-only encoder replaces one with video": {
		script: func(e *encoder) {
			e.putRounds(100)
			for start := 0; start <= 18; start += 2 {
				e.putSegment("audio", start, encodeAudio(e.t, 1024*start, 2048))
				time.Sleep(2 * time.Second)
			}
		},
		expected: "|2xx |2x" + strings.Repeat(" 2x", 9), hasNewEncoder: true,
	},
	"audio-only encoder without a multivariant playlist": {
		script: func(e *encoder) {
			for start := 0; start <= 6; start += 2 {
				e.putSegment("a", start, encodeAudio(e.t, 1024*start, 2048))
				e.putSegment("b", start, encodeAudio(e.t, 1024*start, 2048))
				time.Sleep(2 * time.Second)
			}
			time.Sleep(videoTimeout)
		},
		expected: "|2xx 2xx 2xx 2xx",
	},
	"leading rendition returns after a lost segment in a backlog": {
		script: func(e *encoder) {
			e.putTracks(0, "low", "high")
			e.putTracks(2, "high")
			e.putRounds(4, 6, 8, 10, 12, 14)
		},
		expected: "|2xx 2-x 2xx 2xx 2xx 2xx 2xx 2xx",
	},
	"leading rendition returns after a restart that another one began": {
		script:   func(e *encoder) { e.putRound(0, "low"); e.putRounds(100, 102, 104, 106) },
		expected: "|2x- |2xx 2xx 2xx 2xx", hasNewEncoder: true,
	},
	"two segments overtake their predecessor": {
		script: func(e *encoder) {
			e.putTracks(0, "low", "high")
			for _, start := range []int{4, 6, 2} {
				e.putTracks(start, "low", "high")
			}
			time.Sleep(10 * time.Second)
		},
		expected: "|2xx 2xx 2xx 2xx",
	},
	"short audio-only push without a multivariant playlist": {
		script: func(e *encoder) {
			e.putSegment("a", 0, encodeAudio(e.t, 0, 2048))
			time.Sleep(time.Minute)
		},
		expected: "|2x",
	},
	"audio-only file faster than real time, until the publisher stops": {
		script: func(e *encoder) {
			for start := 0; start < 4*maxTrackCount+2; start += 2 {
				e.putSegment("a", start, encodeAudio(e.t, 1024*start, 2048))
			}
			e.channel.closeChannel()
		},
		expected: "|2x" + strings.Repeat(" 2x", 2*maxTrackCount),
	},
	"spool refuses a segment": {
		script: func(e *encoder) {
			e.putRounds(0)
			e.sink.setError(errors.New("spool is full"))
			e.putRounds(2)
			e.sink.setError(nil)
			e.putRounds(4, 6)
		},
		expected: "|2xx |2xx 2xx", expectedError: "segment is lost: spool is full",
	},
	"spool keeps a segment in memory": {
		script: func(e *encoder) {
			e.putRounds(0)
			e.sink.setError(publisher.ErrNotSynced)
			e.putRounds(2, 4)
		},
		expected: "|2xx 2xx 2xx", expectedError: publisher.ErrNotSynced.Error(),
	},
	"shutdown submits an incomplete segment": {
		script:   func(e *encoder) { e.putTracks(0, "low"); e.channel.closeChannel() },
		expected: "|2x-",
	},
}

func TestTimeline(t *testing.T) {
	for name, testCase := range timelineCases {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				options, sink := newTestOptions(t)
				reporter := newReporter(&options, prometheus.NewRegistry())
				source := &encoder{t, newChannel("final", &options, reporter, &memoryBudget{freeLength: maxHeldMemory}), sink}
				source.putFile("master.m3u8", []byte("\uFEFF"+strings.ReplaceAll(twoVariants, "\n", "\r\n")))
				testCase.script(source)
				source.channel.mutex.Lock()
				source.channel.isClosed = true
				source.channel.mutex.Unlock()
				if timeline := sink.formatTimeline(); timeline != testCase.expected {
					t.Errorf("timeline is %q, expected %q", timeline, testCase.expected)
				}
				for index, submission := range sink.listSubmissions() {
					if expected := index > 0 && submission.Discontinuity && testCase.hasNewEncoder; submission.BeginsEncoder != expected {
						t.Errorf("BeginsEncoder of entry %d is %t, expected %t", index, submission.BeginsEncoder, expected)
					}
				}
				lastError := reporter.getStatus().Channels["final"].LastError
				if !strings.Contains(lastError, testCase.expectedError) || testCase.expectedError == "" && lastError != "" {
					t.Errorf("last error is %q, expected %q", lastError, testCase.expectedError)
				}
			})
		})
	}
}

func TestSegmentsPostponeEndWhileOneTracksPlaylistIsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options, sink := newTestOptions(t)
		source := &encoder{t, newChannel("final", &options, newReporter(&options, prometheus.NewRegistry()), &memoryBudget{freeLength: maxHeldMemory}), sink}
		source.putFile("master.m3u8", []byte(twoVariants))
		source.putRounds(0)
		source.putFile("high/index.m3u8", []byte("#EXTM3U\n#EXT-X-ENDLIST\n"))
		for start := 2; start <= 30; start += 2 {
			source.putRound(start, "low")
		}
		source.channel.closeChannel()
		if endCount := sink.countEnds(); endCount != 0 {
			t.Errorf("the stream ended %d times while segments arrived, expected never", endCount)
		}
	})
}

// After its outage, a publisher receives ffmpeg's queued files at once and in any order.
func TestReorderedUploadsOfOneEncoderCauseNoPanic(t *testing.T) {
	t.Parallel()
	for seed := range *broadcastCount / 4 {
		synctest.Test(t, func(t *testing.T) {
			options, sink := newTestOptions(t)
			options.Logger = slog.New(slog.DiscardHandler)
			source := &encoder{t, newChannel("final", &options, newReporter(&options, prometheus.NewRegistry()), &memoryBudget{freeLength: maxHeldMemory}), sink}
			var files []upload
			for _, track := range []string{"low", "high"} {
				for number := range 4 {
					files = append(files, upload{path: fmt.Sprintf("%s/%d.ts", track, number), body: encodeVideo(t, 2*number, 2, 2)},
						upload{path: track + "/index.m3u8", body: fmt.Appendf(nil, "#EXTM3U\n#EXTINF:2,\n%d.ts\n", number)})
				}
			}
			for _, index := range rand.New(rand.NewPCG(seed, 0)).Perm(len(files)) {
				source.putFile(files[index].path, files[index].body)
				time.Sleep(time.Duration(seed%4) * 50 * time.Millisecond)
			}
			source.channel.closeChannel()
			if len(sink.listSubmissions()) == 0 {
				t.Errorf("seed %d: no segment was submitted", seed)
			}
		})
	}
}

func FuzzAddUpload(f *testing.F) {
	const listing = "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXTINF:2,\n0.ts\n"
	f.Add([]byte(twoVariants), []byte(listing), encodeVideo(f, 0, 6, 2), encodeVideo(f, 10, 2, 2))
	f.Fuzz(func(t *testing.T, multivariant, listing, first, second []byte) {
		options, sink := newTestOptions(t)
		target := newChannel("final", &options, newReporter(&options, prometheus.NewRegistry()), &memoryBudget{freeLength: maxHeldMemory})
		for _, file := range []upload{{path: "master.m3u8", body: multivariant}, {path: "low/index.m3u8", body: listing}, {path: "low/0.ts", body: first}, {path: "low/0.ts", body: second}} {
			file.arrivalTime = time.Now()
			_ = target.addUpload(file)
		}
		target.closeChannel()
		for _, submission := range sink.listSubmissions() {
			if submission.Duration <= 0 || submission.Duration.Round(time.Second) > submission.TargetDuration {
				t.Errorf("duration is %v, expected a positive one that rounds to at most %v", submission.Duration, submission.TargetDuration)
			}
		}
	})
}
