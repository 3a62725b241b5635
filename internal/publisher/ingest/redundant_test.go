package ingest

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/remux"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// redundantEncoder sends a segment of two renditions every 2 s. Its frame duration identifies its segments.
type redundantEncoder struct {
	directory           string
	startTime, stopTime time.Duration
	firstTimestamp      int
	framesPerSecond     int
	sendsEndList        bool
	// hasSeparateAudio adds audio whose frames hold framesPerSecond. It precedes the video of each segment.
	hasSeparateAudio bool
}

// runEncoders returns a letter per entry for the encoder that it is from, with '|' for a discontinuity
// and '$' for the end of the stream, and the longest interval between two entries.
func runEncoders(t *testing.T, duration time.Duration, encoders ...redundantEncoder) (timeline string, longestInterval time.Duration) {
	options, sink := newTestOptions(t)
	reporter := newReporter(&options, prometheus.NewRegistry())
	source := &encoder{t, newChannel("final", &options, reporter, &memoryBudget{freeLength: maxHeldMemory}), sink}
	for _, next := range encoders {
		go next.pushSegments(source)
	}
	time.Sleep(duration)
	entries := slices.DeleteFunc(sink.origin.listEntries(0), func(entry *media.Entry) bool { return entry.IsEnd })
	for index := 1; index < len(entries); index++ {
		longestInterval = max(longestInterval, entries[index].SavedAt.Sub(entries[index-1].SavedAt))
	}
	for _, submission := range sink.listTimeline() {
		if submission.IsEnd {
			timeline += "$"
			continue
		}
		if submission.Discontinuity {
			timeline += "|"
		}
		var letters []byte
		for _, segment := range submission.Segments[:len(submission.Renditions)] {
			if segment == nil {
				t.Fatalf("entry %d has a gap", len(timeline))
			}
			clip := testutil.RequireValue(remux.ParseMPEGTS(segment, 0))
			index := slices.IndexFunc(encoders, func(e redundantEncoder) bool { return float64(e.framesPerSecond) == clip.GetFrameRate() })
			letters = append(letters, byte('a'+index))
			audio := submission.Segments[len(submission.Segments)-1]
			if own, other := bytes.Count(audio, encoders[index].getAudioFrame()), bytes.Count(audio, encoders[1-index].getAudioFrame()); encoders[index].hasSeparateAudio && (own < 14 || other > 0 && encoders[0].framesPerSecond != encoders[1].framesPerSecond) {
				t.Errorf("entry %d has %d audio frames of its encoder and %d of the other, expected about 16 and none", len(timeline), own, other)
			}
		}
		if timeline += string(letters[0]); letters[0] != letters[1] || len(letters) != 2 {
			t.Errorf("entry %d has renditions of the encoders %q", len(timeline), letters)
		}
	}
	return timeline, longestInterval
}

func (e redundantEncoder) getAudioFrame() []byte { return []byte{0xa5, 0x5a, byte(e.framesPerSecond)} }

func (e redundantEncoder) pushSegments(target *encoder) {
	time.Sleep(e.startTime)
	counters, audioCounters := map[string]remux.Counters{"low": {}, "high": {}}, remux.Counters{}
	for index := 0; e.startTime+time.Duration(index+1)*2*time.Second <= e.stopTime; index++ {
		time.Sleep(2 * time.Second)
		multivariant, playlist := twoVariants, fmt.Sprintf("#EXTM3U\n#EXT-X-MEDIA-SEQUENCE:%d\n", max(0, index-1))
		for listed := max(0, index-1); listed <= index; listed++ {
			playlist += fmt.Sprintf("#EXTINF:2,\n%d.ts\n", listed)
		}
		if e.hasSeparateAudio {
			multivariant = strings.ReplaceAll(twoVariants, "BANDWIDTH", `AUDIO="a",BANDWIDTH`) + `#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="a",URI="audio/index.m3u8"`
			audio := bytes.ReplaceAll(encodeAudio(target.t, 1000*(e.firstTimestamp+2*index), 2000), []byte{1, 2, 3}, e.getAudioFrame())
			audioCounters.Renumber(audio)
			target.putFile(fmt.Sprintf("%saudio/%d.ts", e.directory, index), audio)
			target.putFile(e.directory+"audio/index.m3u8", []byte(playlist))
		}
		for track, counter := range counters {
			body := encodeFrames(target.t, (e.firstTimestamp+2*index)*e.framesPerSecond, 2*e.framesPerSecond, time.Second/time.Duration(e.framesPerSecond), 100)
			counter.Renumber(body)
			playlist := playlist
			if e.sendsEndList && e.startTime+time.Duration(index+2)*2*time.Second > e.stopTime {
				playlist += "#EXT-X-ENDLIST\n"
			}
			target.putFile(fmt.Sprintf("%s%s/%d.ts", e.directory, track, index), body)
			target.putFile(e.directory+track+"/index.m3u8", []byte(playlist))
		}
		// ffmpeg sends it after the first segments.
		target.putFile(e.directory+"master.m3u8", []byte(multivariant))
	}
}

func TestBackupEncoderTakesOver(t *testing.T) {
	t.Parallel()
	const tenth = 100 * time.Millisecond
	for index, directory := range []string{"", "", "backup/", "backup/"} {
		hasSeparateAudio := index%2 == 1
		for _, firstTimestamp := range []int{0, 6, 5000} {
			for _, delay := range []time.Duration{1 * tenth, 9 * tenth, 19 * tenth, 21 * tenth, 43 * tenth, 75 * tenth} {
				t.Run(fmt.Sprint(directory, hasSeparateAudio, " from ", firstTimestamp, " after ", delay), func(t *testing.T) {
					sampleIfShort(t)
					synctest.Test(t, func(t *testing.T) {
						timeline, longestInterval := runEncoders(t, 40*time.Second,
							redundantEncoder{stopTime: 20 * time.Second, framesPerSecond: 10, hasSeparateAudio: hasSeparateAudio},
							redundantEncoder{directory: directory, startTime: delay, stopTime: 36 * time.Second, firstTimestamp: firstTimestamp, framesPerSecond: 5, hasSeparateAudio: hasSeparateAudio},
						)
						// The backup's first segment after the last one on air overlaps it, so no content is missing.
						if expected := "|" + strings.Repeat("a", 10) + "|" + strings.Repeat("b", 8); timeline != expected || longestInterval > 3010*time.Millisecond {
							t.Errorf("timeline is %q with up to %v between entries, expected %q with up to 3s", timeline, longestInterval, expected)
						}
					})
				})
			}
		}
	}
}

func TestEndOfStream(t *testing.T) {
	first := redundantEncoder{stopTime: 6 * time.Second, framesPerSecond: 10, sendsEndList: true}
	for name, testCase := range map[string]struct {
		second   redundantEncoder
		expected string
	}{
		"no other encoder":       {redundantEncoder{}, "|aaa$"},
		"restart":                {redundantEncoder{startTime: 15 * time.Second, stopTime: 19 * time.Second, framesPerSecond: 5}, "|aaa|bb"},
		"next stream":            {redundantEncoder{startTime: 20 * time.Second, stopTime: 24 * time.Second, framesPerSecond: 5, sendsEndList: true}, "|aaa$|bb$"},
		"backup continues":       {redundantEncoder{directory: "b/", startTime: time.Second, stopTime: 11 * time.Second, framesPerSecond: 5}, "|aaa|bbb"},
		"backup ends afterwards": {redundantEncoder{startTime: time.Second, stopTime: 11 * time.Second, framesPerSecond: 5, sendsEndList: true}, "|aaa|bbb$"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				if timeline, _ := runEncoders(t, time.Minute, first, testCase.second); timeline != testCase.expected {
					t.Errorf("timeline is %q, expected %q", timeline, testCase.expected)
				}
			})
		})
	}
}

func TestBackupThatRepeatsTheSameBytesTakesOver(t *testing.T) {
	t.Parallel()
	for delay := 300 * time.Millisecond; delay < 6*time.Second; delay += 500 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				primary := redundantEncoder{stopTime: 20 * time.Second, framesPerSecond: 10, hasSeparateAudio: true}
				backup := primary
				backup.startTime, backup.stopTime = delay, 36*time.Second
				timeline, longestInterval := runEncoders(t, 40*time.Second, primary, backup)
				// A backup that is under one segment behind continues the stream without a takeover, one segment later.
				if !regexp.MustCompile(`^\|a{10}\|?a{7,8}$`).MatchString(timeline) || longestInterval > 4*time.Second {
					t.Errorf("timeline is %q with up to %v between entries, expected at most one discontinuity and 4s", timeline, longestInterval)
				}
			})
		})
	}
}
