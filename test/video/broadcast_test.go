package video_test

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"net/http"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/asticode/go-astits"

	"github.com/bolero-sports/spillway/client"
	"github.com/bolero-sports/spillway/internal/bench/video"
	"github.com/bolero-sports/spillway/internal/config/units"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/testutil"
)

const (
	subtitleFile = "WEBVTT\n\n00:00:00.500 --> 00:00:01.500\nKickoff\n\n00:00:04.500 --> 00:00:07.000\nGoal\n\n00:00:07.200 --> 00:00:07.900\nReplay\n"
	// The languages differ in sample rate, by which a test recognizes them.
	spanishRate, englishRate = 44100, 48000
	fromStart                = "--from " + beforeFirstSegment
)

var segmentFlags = map[string]string{"ts": "-hls_segment_filename URL/%v/%d.ts", "fmp4": "-hls_segment_type fmp4 -hls_segment_filename URL/%v/%d.m4s"}

// broadcastCases each push one kind of input with a real encoder, and check it at the viewer.
var broadcastCases = map[string]func(b *broadcast){
	"audio-pause-ts":   func(b *broadcast) { checkAudioPause(b, "ts") },
	"audio-pause-fmp4": func(b *broadcast) { checkAudioPause(b, "fmp4") },
	"still-ts":         func(b *broadcast) { checkStillPicture(b, "ts", "v:0,a:0") },
	"still-fmp4":       func(b *broadcast) { checkStillPicture(b, "fmp4", "v:0,a:0") },
	"still-separate":   func(b *broadcast) { checkStillPicture(b, "ts", "v:0,agroup:a~a:0,agroup:a") },
	"languages-ts":     func(b *broadcast) { checkLanguages(b, "ts") },
	"languages-fmp4":   func(b *broadcast) { checkLanguages(b, "fmp4") },
	"metadata":         checkMetadata,
	"backup":           checkBackupEncoder,
	"hls-time-6":       func(b *broadcast) { checkLongSegments(b, "-g 50 -hls_time 6", "v:0,a:0", 24, `(6 ){4}\$`) },
	"keyframe-250":     func(b *broadcast) { checkLongSegments(b, "-g 250", "v:0,agroup:a~a:0,agroup:a", 30, `(10 ){3}\$`) },
	"end":              checkEndAndRestart,
	"webdav":           checkOtherHTTPClient,
	"av1-opus":         func(b *broadcast) { checkCodecs(b, "-c:v libaom-av1 -cpu-used 8 -usage realtime -threads 1", "av1") },
	"h264-opus":        func(b *broadcast) { checkCodecs(b, x264Flags, "h264") },
}

func TestBroadcastReachesViewersWhole(t *testing.T) { runBroadcasts(t, broadcastCases) }

// Shaka Packager uploads each track from its own thread, as fast as the CPU allows. The threads drift apart by up to its whole run time.
func TestPackagedBroadcastReachesViewersWhole(t *testing.T) {
	runBroadcasts(t, map[string]func(b *broadcast){
		"packed-aac":      func(b *broadcast) { checkPackager(b, "aac", "ts", "aac") },
		"packed-mp3":      func(b *broadcast) { checkPackager(b, "libmp3lame", "ts", "mp3") },
		"packed-ac3":      func(b *broadcast) { checkPackager(b, "ac3", "ts", "ac3") },
		"packed-aac-fmp4": func(b *broadcast) { checkPackager(b, "aac", "m4s", "aac") },
		"packager-fmp4":   func(b *broadcast) { checkPackager(b, "aac", "m4s", "m4s") },
	})
}

func runBroadcasts(t *testing.T, checks map[string]func(b *broadcast)) {
	reserveCores(t)
	d := startDeploymentWithOptions(t, video.Options{EdgeCount: 1, EdgeCapacity: units.Gbps, MaxViewers: 100, OmitsEncoder: true})
	// The cases mostly wait for real time, so t.Parallel's limit of one per core would only make them slow.
	var cases sync.WaitGroup
	for name, check := range checks {
		cases.Go(func() { t.Run(name, func(t *testing.T) { check(d.newBroadcast(t, name)) }) })
		time.Sleep(time.Second)
	}
	cases.Wait()
}

func checkAudioPause(b *broadcast, container string) {
	wait := b.startWatch("out.ts", fromStart)
	b.runFFmpeg("-re", pictureInput, toneInput, "-t 24 -af aselect='not(between(t,8,16))' -max_interleave_delta 200000", x264Flags, "-g 50 -c:a aac", pushFlags,
		segmentFlags[container], "-var_stream_map v:0,agroup:a~a:0,agroup:a URL/%v/index.m3u8")
	wait().expectTimeline(`(2 ){12}\$`)
	b.expectMedia("out.ts", 600, 24)
	b.expectAudio("out.ts", withoutSilence, 16)
}

func checkStillPicture(b *broadcast, container, streamMap string) {
	wait := b.startWatch("out.ts", fromStart)
	b.runFFmpeg("-f lavfi -i testsrc2=size=128x72:rate=0.5 -re", toneInput, "-t 12", x264Flags, "-g 1 -c:a aac", pushFlags,
		segmentFlags[container], "-var_stream_map", streamMap, "URL/%v/index.m3u8")
	wait().expectTimeline(`(2 ){6}\$`)
	b.expectMedia("out.ts", 6, 12)
}

var packagerMutex sync.Mutex

// runPackager runs one packager at a time, because each takes all the CPU time that it gets.
func (b *broadcast) runPackager(packager *exec.Cmd) {
	packagerMutex.Lock()
	defer packagerMutex.Unlock()
	startTime := time.Now()
	b.startProgram(packager)()
	b.t.Logf("the packager took %s", time.Since(startTime))
}

// checkPackager pushes two renditions, audio, subtitles and a cue with Shaka Packager, which revises BANDWIDTH with every segment.
func checkPackager(b *broadcast, audioCodec, videoExtension, audioExtension string) {
	b.writeFile("in.vtt", subtitleFile)
	// The packager reads MP3 only from MPEG-TS.
	audioFile := map[bool]string{true: "audio.ts", false: "audio.mp4"}[audioExtension == "mp3"]
	b.runFFmpeg(pictureInput, toneInput, "-t 8 -an", x264Flags, "-g 50 -b:v 200k high.mp4 -t 8 -an -s 64x36", x264Flags, "-g 50 low.mp4",
		"-t 8 -vn -muxdelay 0 -c:a", audioCodec, audioFile)
	describe := func(input, stream, name, extension string) string {
		descriptor := fmt.Sprintf("in=%s,stream=%s,playlist_name=%s.m3u8,segment_template=URL/%[3]s$Number$.%s", input, stream, name, extension)
		if extension == "m4s" {
			descriptor += ",init_segment=URL/" + name + ".mp4"
		}
		return descriptor
	}
	wait := b.startWatch("out.ts", fromStart, "--subtitles en --subtitles-output out.vtt")
	packager := b.newCommand(findPackager(b.t), describe("high.mp4", "video", "high", videoExtension), describe("low.mp4", "video", "low", videoExtension),
		describe(audioFile, "audio", "audio", audioExtension)+",lang=en,hls_name=Commentary", describe("in.vtt", "text", "text", "vtt")+",lang=en,hls_name=English",
		"--quiet --segment_duration 2 --ad_cues 4 --hls_playlist_type EVENT --hls_master_playlist_output URL/master.m3u8",
		"--generate_static_live_mpd --mpd_output URL/dash.mpd")
	packager.Args = slices.DeleteFunc(packager.Args, func(argument string) bool { return audioExtension != "m4s" && strings.Contains(argument, "mpd") })
	b.runPackager(packager)
	// This version of the packager never ends a playlist that it has published.
	code, _ := testutil.SendRequest(http.DefaultClient, testutil.RequireValue(http.NewRequest(http.MethodPut, b.ingestURL+"/low.m3u8", strings.NewReader("#EXTM3U\n#EXT-X-ENDLIST\n"))))
	result := wait()
	result.expectTimeline(`(2 ){4}\$`)
	b.expectMedia("out.ts", 200, 8)
	expectMatch(b.t, "the subtitles", b.readFile("out.vtt"), `^WEBVTT\n(X-TIMESTAMP-MAP.*\n)?\n.*\nKickoff\n\n.*\nGoal\n\n.*\nReplay\n\n$`)
	if tags := result.listEvents("tag"); code != http.StatusOK || len(tags) != 1 || tags[0].Tag != "#EXT-X-PLACEMENT-OPPORTUNITY" || tags[0].Sequence != 3 {
		b.t.Errorf("the tags are %+v after status %d, expected the cue before segment 3", tags, code)
	}
	multivariant, _ := b.fetchReplay()
	b.downloadPlaylist(expectMatch(b.t, "the multivariant playlist", multivariant, `TYPE=SUBTITLES.*NAME="English",LANGUAGE="en".*URI="(.*)"`)[1], "hls.vtt")
	expectMatch(b.t, "the HLS subtitles", b.readFile("hls.vtt"), `(?s)Kickoff.*Goal.*Replay`)
	if audioExtension == "m4s" {
		status := runProgram(b.t, executablePath, "status", "--config", b.GetConfigPath())
		expectMatch(b.t, "the status", string(status), "Channel "+b.channel+" does not carry:\n  files of the type .mpd\n")
	}
}

func checkLanguages(b *broadcast, container string) {
	waitForDefault, waitForSpanish := b.startWatch("default.ts", fromStart), b.startWatch("es.ts", fromStart, "--audio ES")
	b.runFFmpeg("-re", pictureInput, toneInput, "-t 8 -map 0 -map 1 -map 1", x264Flags, "-g 50 -c:a aac -ar:a:0", fmt.Sprint(spanishRate), pushFlags, segmentFlags[container],
		"-var_stream_map v:0,agroup:a~a:0,agroup:a,language:es~a:1,agroup:a,language:en,default:yes URL/%v/index.m3u8")
	checkSelectTracks(b)
	b.recordFromPipe("pipe.ts", 200, 8)
	for rate, result := range map[int]*recording{englishRate: waitForDefault(), spanishRate: waitForSpanish()} {
		result.expectTimeline(`(2 ){4}\$`)
		b.expectMedia(result.name, 200, 8)
		tracks := result.listEvents("tracks")[0].Tracks
		if actual := b.probeStream(result.name, "audio").SampleRate; actual != rate || len(tracks) != 2 || tracks[0].Name != "audio_1" || tracks[0].Selected != (rate == spanishRate) {
			b.t.Errorf("%s has the sample rate %d and the tracks %+v, expected %d and two", result.name, actual, tracks, rate)
		}
	}
	multivariant, _ := b.fetchReplay()
	for rate, attributes := range map[int]string{spanishRate: `NAME="audio_1",LANGUAGE="es",PATHWAY`, englishRate: `NAME="audio_2",LANGUAGE="en",DEFAULT=YES`} {
		b.downloadPlaylist(expectMatch(b.t, "the multivariant playlist", multivariant, attributes+`.*URI="(.*)"`)[1], "audio")
		if audio := b.probeStream("audio", "audio"); audio.SampleRate != rate || audio.FrameCount < 8*rate/1024-1 {
			b.t.Errorf("the HLS track with %s is %+v, expected 8 s at %d Hz", attributes, audio, rate)
		}
	}
}

// checkSelectTracks changes the language after the first segment of a replay.
func checkSelectTracks(b *broadcast) {
	stream := testutil.RequireValue(client.OpenStream(b.t.Context(), client.Options{
		Token: testutil.RequireValue(b.MintToken(auth.AudienceUDP, b.channel)), Channel: b.channel, SeparateAudio: true, StartTime: time.Now().Add(-time.Hour),
		Regions: []client.Region{{Steering: []string{b.Config.Regions[0].Steering[0].ViewerAddress}}},
	}))
	defer stream.Close()
	for sequence, language := uint64(1), 1; sequence <= 2; {
		segment, isSegment := testutil.RequireValue(stream.ReadEvent(b.t.Context())).(client.Segment)
		if !isSegment {
			continue
		}
		if segment.Sequence != sequence || segment.Tracks[language].Data == nil || segment.Tracks[1-language].Data != nil {
			b.t.Errorf("got segment %d, expected segment %d with only the audio in %s", segment.Sequence, sequence, segment.Tracks[language].Language)
		}
		testutil.RequireSuccess(b.t, stream.SelectTracks("es", ""))
		sequence, language = sequence+1, 0
	}
}

// encodeID3 returns an MPEG-TS stream with an ID3 tag in each of the first count seconds.
func encodeID3(t *testing.T, count int) string {
	const pid, privateStreamID = 0x100, 0xbd
	var output bytes.Buffer
	muxer := astits.NewMuxer(t.Context(), &output)
	muxer.SetPCRPID(pid)
	descriptor := &astits.Descriptor{Tag: 0x26, Length: 13, Unknown: &astits.DescriptorUnknown{Tag: 0x26, Content: []byte("\xff\xffID3 \xffID3 \x00\x0f")}}
	testutil.RequireSuccess(t, muxer.AddElementaryStream(astits.PMTElementaryStream{
		ElementaryPID: pid, StreamType: astits.StreamTypeMetadata, ElementaryStreamDescriptors: []*astits.Descriptor{descriptor},
	}))
	for second := range int64(count) {
		header := &astits.PESOptionalHeader{MarkerBits: 2, PTSDTSIndicator: astits.PTSDTSIndicatorOnlyPTS, PTS: &astits.ClockReference{Base: 90_000 * second}}
		testutil.RequireValue(muxer.WriteData(&astits.MuxerData{PID: pid, PES: &astits.PESData{
			Header: &astits.PESHeader{StreamID: privateStreamID, OptionalHeader: header},
			Data:   fmt.Appendf(nil, "ID3\x04\x00\x00\x00\x00\x00\x12TIT2\x00\x00\x00\x08\x00\x00\x03score %d", second),
		}}))
	}
	return output.String()
}

const (
	dateRange = `#EXT-X-DATERANGE:ID="break",START-DATE="2027-01-07T20:31:00Z",PLANNED-DURATION=2,SCTE35-OUT=0xFC302000`
	cueOut    = "#EXT-X-CUE-OUT:2"
	cueIn     = "#EXT-X-CUE-IN"
)

// insertCues does what an advertisement inserter behind the encoder would: it marks the segment with a number as a break.
func insertCues(number int) func(*http.Request, []byte) []byte {
	return func(_ *http.Request, body []byte) []byte {
		for offset, tags := range []string{dateRange + "\n" + cueOut, cueIn} {
			body = regexp.MustCompile(fmt.Sprintf(`(?m)^%d\.(ts|m4s)$`, number+offset)).ReplaceAll(body, []byte(tags+"\n$0"))
		}
		return body
	}
}

func checkMetadata(b *broadcast) {
	b.writeFile("id3.ts", encodeID3(b.t, 8))
	b.insertProxy(insertCues(2))
	waitForLive := b.startWatch("out.ts", fromStart)
	b.runFFmpeg("-re", pictureInput, toneInput, "-f mpegts -i id3.ts -map 0 -map 2 -t 8", x264Flags, "-g 50 -c:d copy",
		"-f hls -method PUT -hls_flags program_date_time -hls_segment_filename URL/video/%d.ts URL/video/index.m3u8 -map 1 -t 8 -c:a aac -f hls -method PUT URL/audio/index.m3u8")
	live := waitForLive()
	live.expectTimeline(`(2 ){4}\$`)
	b.expectMedia("out.ts", 200, 8)
	if id3 := b.probeStream("out.ts", "data"); id3.Codec != "timed_id3" || id3.PacketCount != 8 {
		b.t.Errorf("the metadata stream is %+v, expected 8 ID3 tags", id3)
	}
	goalTime := live.listEvents("segment")[2].ProgramTime
	replay := b.startWatch("replay.ts", "--from", goalTime.Add(time.Second).Format(time.RFC3339Nano))()
	replay.expectTimeline(`2 2 \$`)
	b.recordFromPipe("pipe.ts", 200, 8)
	for _, result := range []*recording{live, replay} {
		var tags []string
		for _, event := range result.listEvents("tag") {
			tags = append(tags, fmt.Sprint(event.Sequence, event.Tag))
		}
		if expected := []string{"3" + dateRange, "3" + cueOut, "4" + cueIn}; !slices.Equal(tags, expected) {
			b.t.Errorf("%s has the tags %q, expected %q", result.name, tags, expected)
		}
	}
	_, playlist := b.fetchReplay()
	expected := fmt.Sprintf("2.ts\n#EXT-X-PROGRAM-DATE-TIME:%s\n%s\n%s\n#EXTINF:2.000,\n3.ts\n", goalTime.Format("2006-01-02T15:04:05.000Z"), dateRange, cueOut)
	expectMatch(b.t, "the media playlist", playlist, regexp.QuoteMeta(expected)+".*\n"+cueIn+"\n.*\n4.ts\n#EXT-X-ENDLIST\n$")
}

// checkBackupEncoder runs the same command twice, 5 s apart, and kills the first after 13 s.
func checkBackupEncoder(b *broadcast) {
	wait := b.startWatch("out.ts")
	arguments := []string{"-re", pictureInput, toneInput, "-t 20", x264Flags, "-g 50 -c:a aac", pushFlags, "URL/index.m3u8"}
	primary := b.newFFmpeg(arguments...)
	b.startProgram(primary)
	time.Sleep(5 * time.Second)
	waitForBackup := b.startProgram(b.newFFmpeg(arguments...))
	time.Sleep(8 * time.Second)
	testutil.RequireSuccess(b.t, primary.Process.Kill())
	waitForBackup()
	// The feed lasts 25 s. The takeover may lose or repeat one segment of it.
	result := wait()
	result.expectTimeline(`(2 ){5,6}\|(2 ){6,8}\$`)
	result.expectNoStall()
	if count := len(result.listEvents("segment")); count < 12 || count > 13 {
		b.t.Errorf("the viewer has received %d segments, expected 12 or 13", count)
	}
}

func checkLongSegments(b *broadcast, flags, streamMap string, seconds int, timeline string) {
	wait := b.startWatch("out.ts")
	b.runFFmpeg("-re", pictureInput, toneInput, "-t", fmt.Sprint(seconds), x264Flags, "-c:a aac", pushFlags, segmentFlags["ts"], flags, "-var_stream_map", streamMap, "URL/%v/index.m3u8")
	result := wait()
	result.expectTimeline(timeline)
	result.expectNoStall()
	b.expectMedia("out.ts", 25*seconds, float64(seconds))
}

func checkEndAndRestart(b *broadcast) {
	push := func() {
		b.runFFmpeg("-re", pictureInput, toneInput, "-t 4", x264Flags, "-g 50 -c:a aac", pushFlags, "URL/index.m3u8")
	}
	wait := b.startWatch("first.ts", fromStart)
	push()
	time.Sleep(3 * time.Second)
	push()
	first := wait()
	first.expectTimeline(`2 2 (- )+2 2 \$`)
	// A stock recorder exits, and gets the whole replay.
	b.runFFmpeg("-i", b.getJoinURL("?from="+beforeFirstSegment), "-map 0:v:0 -map 0:a:0 -c copy hls.ts")
	_, replay := b.fetchReplay()
	var pauseSeconds float64
	for _, match := range regexp.MustCompile(`(?s)FILLER\n.*?#EXTINF:([\d.]+)`).FindAllStringSubmatch(replay, -1) {
		pauseSeconds += testutil.RequireValue(strconv.ParseFloat(match[1], 64))
	}
	b.expectMedia("hls.ts", 200+int(25*pauseSeconds+0.5), 8+pauseSeconds)
	b.expectAudio("hls.ts", withoutSilence, 8)

	wait = b.startWatch("second.ts", fromStart, "--follow --segments 6")
	push()
	wait().expectTimeline(`2 2 (- )+2 2 \$\|2 2 `)
	if live := string(b.fetchWithCacheControl(listURIs(b.fetchWithCacheControl(b.getJoinURL(""), "no-store"))[0], "max-age=1")); !strings.Contains(live, fmt.Sprintf("MEDIA-SEQUENCE:%d\n", 6+len(first.listEvents("skip")))) {
		b.t.Errorf("the live playlist does not begin with the second stream:\n%s", live)
	}
}

// checkOtherHTTPClient sends ffmpeg's files as a WebDAV client with compression does.
func checkOtherHTTPClient(b *broadcast) {
	match := expectMatch(b.t, "the ingest URL", b.ingestURL, `^(.*)/token/([^/]+)(/ingest/.*)`)
	b.ingestURL = strings.Replace(match[1], "//", "//encoder:"+match[2]+"@", 1) + match[3]
	if code, text := testutil.SendRequest(http.DefaultClient, testutil.RequireValue(http.NewRequest("MKCOL", b.ingestURL+"/", nil))); code != http.StatusCreated {
		b.t.Errorf("MKCOL got %d %q, expected 201", code, text)
	}
	b.insertProxy(func(request *http.Request, body []byte) []byte {
		request.SetBasicAuth("encoder", match[2])
		request.Header.Set("Content-Encoding", "gzip")
		var compressed bytes.Buffer
		writer := gzip.NewWriter(&compressed)
		_, _ = writer.Write(body)
		_ = writer.Close()
		return compressed.Bytes()
	})
	wait := b.startWatch("out.ts", fromStart)
	b.runFFmpeg("-re", pictureInput, toneInput, "-t 4", x264Flags, "-g 50 -c:a aac", pushFlags, "URL/index.m3u8")
	wait().expectTimeline(`2 2 \$`)
	b.expectMedia("out.ts", 100, 4)
}

// checkCodecs restarts the encoder with another picture size, which one file must also hold.
func checkCodecs(b *broadcast, videoFlags, codec string) {
	wait := b.startWatch("out", fromStart)
	for _, size := range []string{"128x72", "64x64"} {
		b.runFFmpeg("-re", pictureInput, toneInput, "-t 4 -s", size, videoFlags, "-g 50 -c:a libopus -strict experimental", pushFlags, "-hls_segment_type fmp4 URL/index.m3u8")
	}
	wait().expectTimeline(`2 2 \|2 2 \$`)
	b.expectMedia("out", 200, 8)
	if picture, sound := b.probeStream("out", "video"), b.probeStream("out", "audio"); picture.Codec != codec || sound.Codec != "opus" {
		b.t.Errorf("the file has the codecs %s and %s, expected %s and opus", picture.Codec, sound.Codec, codec)
	}
}
