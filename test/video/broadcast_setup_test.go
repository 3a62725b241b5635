package video_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/video"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/testutil/broadcasttest"
)

const (
	// broadcastTimeout bounds an encoder or viewer that should exit by itself.
	broadcastTimeout = 150 * time.Second
	// beforeFirstSegment starts a replay at the beginning of a channel.
	beforeFirstSegment = "2000-01-01T00:00:00Z"

	pictureInput = "-f lavfi -i testsrc2=size=128x72:rate=25"
	toneInput    = "-f lavfi -i sine=sample_rate=48000"
	x264Flags    = "-c:v libx264 -preset ultrafast -tune zerolatency -threads 1 -sc_threshold 0 -b:v 60k"
	pushFlags    = "-f hls -hls_time 2 -method PUT -master_pl_name master.m3u8"
)

// broadcast is one channel of a deployment that has no encoder of its own.
type broadcast struct {
	*deployment
	channel, ingestURL, directory string
}

func (d *deployment) newBroadcast(t *testing.T, channel string) *broadcast {
	own := *d
	own.t = t
	return &broadcast{&own, channel, strings.TrimSuffix(d.GetIngestURL(), video.Channel) + channel, t.TempDir()}
}

func findPackager(t *testing.T) string {
	path := testutil.RequireValue(broadcasttest.GetPackagerPath(repositoryRoot))
	if _, err := os.Stat(path); err != nil {
		testutil.SkipOutsideCI(t, "Shaka Packager is missing; run `npm ci`")
	}
	return path
}

// newCommand splits arguments at spaces. '~' is a space inside an argument, and URL is the channel's ingest URL.
func (b *broadcast) newCommand(program string, arguments ...string) *exec.Cmd {
	fields := strings.Fields(strings.Join(arguments, " "))
	for index, field := range fields {
		fields[index] = strings.NewReplacer("~", " ", "URL", b.ingestURL).Replace(field)
	}
	ctx, cancel := context.WithTimeout(b.t.Context(), broadcastTimeout)
	b.t.Cleanup(cancel)
	command := exec.CommandContext(ctx, program, fields...)
	command.Dir, command.Stderr = b.directory, b.t.Output()
	return command
}

func (b *broadcast) newFFmpeg(arguments ...string) *exec.Cmd {
	return b.newCommand("ffmpeg", append([]string{"-nostdin -v error"}, arguments...)...)
}

// startProgram returns a function that waits for command, which must succeed. Otherwise the command ends with the test.
func (b *broadcast) startProgram(command *exec.Cmd) (wait func()) {
	testutil.RequireSuccess(b.t, command.Start())
	// The test's context has killed the process by then.
	b.t.Cleanup(func() { _ = command.Wait() })
	return func() {
		b.t.Helper()
		if err := command.Wait(); err != nil {
			b.t.Fatalf("%s: %v", command, err)
		}
	}
}

func (b *broadcast) runFFmpeg(arguments ...string) { b.startProgram(b.newFFmpeg(arguments...))() }

func (b *broadcast) writeFile(name, content string) {
	testutil.RequireSuccess(b.t, os.WriteFile(filepath.Join(b.directory, name), []byte(content), 0o600))
}

func (b *broadcast) readFile(name string) string {
	return string(testutil.RequireValue(os.ReadFile(filepath.Join(b.directory, name))))
}

// insertProxy passes the encoder's uploads through rewrite, which returns the body to send.
func (b *broadcast) insertProxy(rewrite func(request *http.Request, body []byte) []byte) {
	target := testutil.RequireValue(url.Parse(b.ingestURL))
	proxy := &httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		request.SetURL(target)
		// ffmpeg closes its connection without waiting for the response.
		request.Out = request.Out.WithContext(b.t.Context())
		body, _ := io.ReadAll(request.In.Body)
		body = rewrite(request.Out, body)
		request.Out.Body, request.Out.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	}}
	server := httptest.NewServer(proxy)
	b.t.Cleanup(server.Close)
	b.ingestURL = server.URL
}

// watchEvent has the fields of all events of `spillway watch --json`.
type watchEvent struct {
	Event, Tag    string
	Sequence      uint64
	Discontinuity int
	DurationMS    int       `json:"duration_ms"`
	StallMS       int       `json:"stall_ms"`
	ProgramTime   time.Time `json:"program_time"`
	Tracks        []struct {
		Kind, Name, Language string
		Selected             bool
	}
}

// recording is what one `spillway watch` has received.
type recording struct {
	*broadcast
	name   string
	events []watchEvent
}

// startWatch returns a function that waits until the viewer has exited at the end of the stream.
func (b *broadcast) startWatch(name string, flags ...string) (wait func() *recording) {
	command := b.newCommand(executablePath, append([]string{"watch", b.channel, "--json --config", b.GetConfigPath(), "--output", name}, flags...)...)
	var output bytes.Buffer
	command.Stdout = &output
	waitForExit := b.startProgram(command)
	return func() *recording {
		waitForExit()
		result := &recording{broadcast: b, name: name}
		for decoder := json.NewDecoder(&output); decoder.More(); {
			result.events = append(result.events, watchEvent{})
			testutil.RequireSuccess(b.t, decoder.Decode(&result.events[len(result.events)-1]))
		}
		return result
	}
}

// recordFromPipe checks a replay on standard output, which watch writes in parts.
func (b *broadcast) recordFromPipe(name string, frameCount int, audioSeconds float64) {
	b.t.Helper()
	command := b.newCommand(executablePath, "watch", b.channel, "--config", b.GetConfigPath(), "--output - --from", beforeFirstSegment)
	command.Stderr = nil
	b.writeFile(name, string(testutil.RequireValue(command.Output())))
	b.expectMedia(name, frameCount, audioSeconds)
}

func (r *recording) listEvents(name string) []watchEvent {
	return slices.DeleteFunc(slices.Clone(r.events), func(event watchEvent) bool { return event.Event != name })
}

// expectTimeline compares the segments' durations in whole seconds, with '|' for a discontinuity, '-' for a skip and '$' for the end.
func (r *recording) expectTimeline(pattern string) {
	r.t.Helper()
	var timeline string
	discontinuity := -1
	for _, event := range r.events {
		if event.Event == "segment" {
			if discontinuity >= 0 && event.Discontinuity != discontinuity {
				timeline += "|"
			}
			timeline, discontinuity = fmt.Sprintf("%s%d ", timeline, (event.DurationMS+500)/1000), event.Discontinuity
		}
		timeline += map[string]string{"skip": "- ", "end": "$"}[event.Event]
	}
	if !regexp.MustCompile("^" + pattern + "$").MatchString(timeline) {
		r.t.Errorf("%s has the timeline %q, expected %q", r.name, timeline, pattern)
	}
}

func (r *recording) expectNoStall() {
	r.t.Helper()
	for _, segment := range r.listEvents("segment") {
		if segment.StallMS > 0 {
			r.t.Errorf("%s stalled for %d ms before segment %d", r.name, segment.StallMS, segment.Sequence)
		}
	}
}

// probedStream is a stream of a file, as ffprobe decodes it.
type probedStream struct {
	Codec       string `json:"codec_name"`
	Type        string `json:"codec_type"`
	SampleRate  int    `json:"sample_rate,string"`
	FrameCount  int    `json:"nb_read_frames,string"`
	PacketCount int    `json:"nb_read_packets,string"`
}

// probeStream returns the only stream of a type in a file.
func (b *broadcast) probeStream(name, streamType string) probedStream {
	b.t.Helper()
	output, err := b.newCommand("ffprobe", "-v error -analyzeduration 60M -count_frames -count_packets -show_streams -of json", name).Output()
	testutil.RequireSuccess(b.t, err)
	var probed struct{ Streams []probedStream }
	testutil.RequireSuccess(b.t, json.Unmarshal(output, &probed))
	streams := slices.DeleteFunc(probed.Streams, func(stream probedStream) bool { return stream.Type != streamType })
	if len(streams) != 1 {
		b.t.Fatalf("%s has the %s streams %+v, expected one", name, streamType, streams)
	}
	return streams[0]
}

// expectMedia decodes a file. Its audio may differ from audioSeconds by an encoder's padding.
func (b *broadcast) expectMedia(name string, frameCount int, audioSeconds float64) {
	b.t.Helper()
	if actual := b.probeStream(name, "video").FrameCount; actual != frameCount {
		b.t.Errorf("%s has %d video frames, expected %d", name, actual, frameCount)
	}
	b.expectAudio(name, "", audioSeconds)
}

// withoutSilence is a filter that drops silent frames.
const withoutSilence = "astats=metadata=1:reset=1,ametadata=select:key=lavfi.astats.Overall.RMS_level:value=-26:function=greater,"

func (b *broadcast) expectAudio(name, filter string, audioSeconds float64) {
	b.t.Helper()
	const sampleRate = 1000
	samples, err := b.newFFmpeg("-analyzeduration 60M -i", name, "-vn -af "+filter+"asetpts=N/SR/TB -ac 1 -ar", fmt.Sprint(sampleRate), "-f u8 -").Output()
	if actual := float64(len(samples)) / sampleRate; err != nil || actual < audioSeconds-0.15 || actual > audioSeconds+0.15 {
		b.t.Errorf("%s has %.2f s of audio and the error %v, expected %v s", name, actual, err, audioSeconds)
	}
}

func (b *broadcast) getJoinURL(query string) string {
	base := testutil.RequireValue(url.Parse(b.JoinURL))
	return hlsformat.FormatJoinURL(base.Host, testutil.RequireValue(b.MintToken(auth.AudienceHLS, b.channel)), b.channel) + query
}

// fetchReplay returns the multivariant playlist of a replay from the beginning, and the media playlist of its first variant.
func (b *broadcast) fetchReplay() (multivariant, playlist string) {
	multivariant = string(b.fetchWithCacheControl(b.getJoinURL("?from="+beforeFirstSegment), "no-store"))
	return multivariant, string(b.fetchWithCacheControl(listURIs([]byte(multivariant))[0], "max-age=1"))
}

// downloadPlaylist concatenates the initialization section and the segments of a media playlist into a file.
func (b *broadcast) downloadPlaylist(playlistURL, name string) {
	playlist, base := b.fetchWithCacheControl(playlistURL, "max-age=1"), testutil.RequireValue(url.Parse(playlistURL))
	uris := listURIs(playlist)
	if match := regexp.MustCompile(`#EXT-X-MAP:URI="(.*)"`).FindSubmatch(playlist); match != nil {
		uris = slices.Insert(uris, 0, string(match[1]))
	}
	var content []byte
	for _, uri := range uris {
		content = append(content, b.fetchWithCacheControl(testutil.RequireValue(base.Parse(uri)).String(), "max-age=7200, immutable")...)
	}
	b.writeFile(name, string(content))
}

func expectMatch(t *testing.T, name, text, pattern string) []string {
	t.Helper()
	match := regexp.MustCompile(pattern).FindStringSubmatch(text)
	if match == nil {
		t.Fatalf("%s does not match %q:\n%s", name, pattern, text)
	}
	return match
}
