package ingest

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// pushInRealTimeOrder uploads the segments that ffmpeg wrote to directory, in the order of their end times.
// segmentSeconds holds the segment duration of each track, whose directory is named by its index.
func pushInRealTimeOrder(t *testing.T, prefix, directory string, totalSeconds float64, segmentSeconds ...float64) {
	type file struct {
		pattern    string
		endSeconds float64
	}
	var files []file
	for track, seconds := range segmentSeconds {
		for number := 0; float64(number)*seconds < totalSeconds; number++ {
			files = append(files, file{fmt.Sprintf("%d/%d.*", track, number), min(float64(number+1)*seconds, totalSeconds)})
		}
	}
	slices.SortStableFunc(files, func(a, b file) int { return cmp.Compare(a.endSeconds, b.endSeconds) })
	putFiles(t, prefix, directory, "*.m3u8", "*/*.m3u8", "*/init*")
	for _, next := range files {
		putFiles(t, prefix, directory, next.pattern)
	}
}

// Keyframes every 2.4 s against audio segments of 2 s give in 12 s the drift that 29.97 frames/s gives in 33 minutes.
func TestSeparateAudioThatDriftsFromVideoIsComplete(t *testing.T) {
	testutil.SkipIfShort(t)
	for container, flags := range containerFlags {
		t.Run(fmt.Sprint(container), func(t *testing.T) {
			t.Parallel()
			directory := t.TempDir()
			if err := newFFmpeg(t, directory, "", flags, separateAudio, "-g 60 -t 24 -hls_list_size 0").Run(); err != nil {
				t.Fatal(err)
			}
			prefix, sink, stop := startPushServer(t)
			pushInRealTimeOrder(t, prefix, directory, 24, 2.4, 2.4, 2)
			// ffmpeg ends the audio with a file of one frame. The first entry waits for further tracks.
			putFiles(t, prefix, directory, "2/12.*")
			waitForSubmissions(t, sink, 1)
			time.Sleep(DefaultRenditionDeadline)
			timeline := sink.formatTimeline()
			stop()
			if expected := "|" + strings.Repeat("2.4xx ", 9) + "2.4xx"; timeline != expected {
				t.Fatalf("timeline before any deadline is %q, expected %q", timeline, expected)
			}
			checkPlayback(t, sink.listSubmissions(), 24)
		})
	}
}

func TestAudioOnlyVariantIsOmittedBesideVideo(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	const streams = "-map 1:a -map 1:a -map 1:a -var_stream_map v:0,a:0~v:1,a:1~a:2"
	if err := newFFmpeg(t, directory, "", containerFlags[media.ContainerMPEGTS], streams, "-g 60 -t 12").Run(); err != nil {
		t.Fatal(err)
	}
	prefix, sink, stop := startPushServer(t)
	pushInRealTimeOrder(t, prefix, directory, 12, 2.4, 2.4, 2)
	stop()
	if timeline, expected := sink.formatTimeline(), "|2.4xx 2.4xx 2.4xx 2.4xx 2.4xx"; timeline != expected {
		t.Fatalf("timeline is %q, expected %q", timeline, expected)
	}
	checkPlayback(t, sink.listSubmissions(), 12)
}

func TestTimestampWrapIsNoDiscontinuity(t *testing.T) {
	t.Parallel()
	// ffmpeg adds 1.4 s, so the 33-bit timestamps wrap 10 ms before the third video segment, and after the start of its audio.
	offset := time.Duration(1<<33)*time.Second/90_000 - 5390*time.Millisecond
	directory := t.TempDir()
	flags := fmt.Sprint("-t 8 -output_ts_offset ", offset.Seconds())
	if err := newFFmpeg(t, directory, "", containerFlags[media.ContainerMPEGTS], separateAudio, flags).Run(); err != nil {
		t.Fatal(err)
	}
	prefix, sink, stop := startPushServer(t)
	pushInRealTimeOrder(t, prefix, directory, 8, 2, 2, 2)
	stop()
	if timeline, expected := sink.formatTimeline(), "|2xx 2xx 2xx 2xx"; timeline != expected {
		t.Fatalf("timeline is %q, expected %q", timeline, expected)
	}
	checkPlayback(t, sink.listSubmissions(), 8)
}

func TestLastEntryWaitsForItsAudio(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options, sink := newTestOptions(t)
		source := &encoder{t, newChannel("final", &options, newReporter(&options, prometheus.NewRegistry()), &memoryBudget{freeLength: maxHeldMemory}), sink}
		source.putSegment("audio", 0, encodeAudio(t, 0, 2048))
		source.putRound(0, "video")
		source.putFile("video/1.ts", encodeVideo(t, 2, 2, 2))
		source.putFile("video/index.m3u8", []byte("#EXTM3U\n#EXTINF:2,\n1.ts\n#EXT-X-ENDLIST\n"))
		// The final fragment overtakes the segment before it.
		source.putSegment("audio", 4, encodeAudio(t, 3968, 128))
		time.Sleep(2 * time.Second)
		source.putSegment("audio", 2, encodeAudio(t, 2048, 1920))
		time.Sleep(time.Minute)
		if count := bytes.Count(sink.listSubmissions()[1].Segments[1], []byte{1, 2, 3}); count < 15 || sink.countEnds() != 1 {
			t.Errorf("the last entry has %d audio frames and %d ends follow it, expected about 16 and 1", count, sink.countEnds())
		}
	})
}

func TestEachAdvertisementKeepsItsOwnAudio(t *testing.T) {
	t.Parallel()
	for container, extension := range map[media.Container]string{media.ContainerMPEGTS: "ts", media.ContainerFMP4: "m4s"} {
		clips := []string{t.TempDir(), t.TempDir()}
		for index, directory := range clips {
			testutil.RequireSuccess(t, newFFmpeg(t, directory, "", containerFlags[container], separateAudio, fmt.Sprintf("-t 4 -vf hue=h=%[1]d0 -af aeval=sin(%[1]d700*t):c=same", index+1)).Run())
		}
		readSegment := func(track, number int) []byte {
			return testutil.RequireValue(os.ReadFile(fmt.Sprintf("%s/%d/%d.%s", clips[number/2], track, number%2, extension)))
		}
		// Each step is a track's digit and a segment's, or a wait of 1 s.
		for name, steps := range map[string]string{
			"video first": "00 10 20 - - 01 11 21 - - 02 12 22 - - 03 13 23", "audio first": "20 00 10 - - 21 01 11 - - 22 02 12 - - 23 03 13",
			"at once": "00 10 20 01 11 21 02 12 22 03 13 23", "all audio first": "20 00 21 22 23 10 01 11 02 12 03 13", "track by track": "00 01 02 03 10 11 12 13 20 21 22 23",
		} {
			t.Run(extension+" "+name, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					source := newEncoder(t)
					for _, path := range slices.Concat(testutil.RequireValue(filepath.Glob(clips[0]+"/*/init*")), []string{clips[0] + "/master.m3u8"}) {
						source.putFile(strings.TrimPrefix(path, clips[0]+"/"), testutil.RequireValue(os.ReadFile(path)))
					}
					var playlists [3]string
					for step := range strings.FieldsSeq(steps) {
						if step == "-" {
							time.Sleep(time.Second)
							continue
						}
						track, number := int(step[0]-'0'), int(step[1]-'0')
						playlists[track] += fmt.Sprintf("%s#EXTINF:2,\n%d.%s\n", map[int]string{2: "#EXT-X-DISCONTINUITY\n"}[number], number, extension)
						source.putFile(fmt.Sprintf("%d/%d.%s", track, number, extension), readSegment(track, number))
						source.putFile(fmt.Sprint(track, "/index.m3u8"), fmt.Appendf(nil, "#EXTM3U\n#EXT-X-MAP:URI=\"init_%d.mp4\"\n%s", track, playlists[track]))
					}
					time.Sleep(time.Minute)
					if timeline, expected := source.sink.formatTimeline(), "|2xx 2xx |2xx 2xx"; timeline != expected {
						t.Fatalf("timeline is %q, expected %q", timeline, expected)
					}
					for number, entry := range source.sink.listSubmissions() {
						if !bytes.Equal(entry.Segments[2][entry.Tracks[0].InitLength:], readSegment(2, number)) ||
							!bytes.HasSuffix(entry.Segments[0], readSegment(1, number)) || !bytes.HasSuffix(entry.Segments[1], readSegment(0, number)) {
							t.Errorf("entry %d does not hold the encoder's segments with that number", number)
						}
					}
				})
			})
		}
	}
}

func TestDeclaredHighEfficiencyAACIsKept(t *testing.T) {
	for declared, expected := range map[string]string{"mp4a.40.5": "mp4a.40.5", "mp4a.40.29": "mp4a.40.29", "ac-3": "mp4a.40.2"} {
		runScheduled(t, declared, func(t *testing.T, source *encoder) {
			uploads := scheduleBroadcast(t, cutPeriod("p", 0, 16), testTrack{name: "v"}, testTrack{name: "a"})
			uploads[0].body = bytes.Replace(uploads[0].body, []byte("BANDWIDTH"), []byte(`CODECS="avc1.64001f,`+declared+`",BANDWIDTH`), 1)
			source.pushUploads(uploads)
			if codecs := source.sink.listSubmissions()[0].Tracks[0].Codecs; codecs != expected {
				t.Errorf("the audio track has the format %q, expected %q", codecs, expected)
			}
		})
	}
}
