package ingest

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4/seekablebuffer"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/bolero-sports/spillway/internal/testutil"
)

var formatSeedCount = flag.Uint64("format-seeds", 6, "number of random broadcasts in each of CMAF ingest, DASH push and pull")

// sampleDuration is that of every sample of a cmafSource.
const sampleDuration = 40 * time.Millisecond

var samplePattern = regexp.MustCompile(`<<(\w+):(\d+)>>`)

// runSeeds calls check in simulated time for each seed.
func runSeeds(t *testing.T, check func(t *testing.T, random *rand.Rand)) {
	t.Parallel()
	for seed := range *formatSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { check(t, rand.New(rand.NewPCG(seed, 0))) })
		})
	}
}

func chooseValue[Value any](random *rand.Rand, values ...Value) Value {
	return values[random.IntN(len(values))]
}

// cmafSource encodes one track, whose samples name it and their index.
type cmafSource struct {
	name string
	// width is 0 for audio. A keyframe recurs every keyframeInterval samples.
	width, keyframeInterval int
	firstTimestamp          time.Duration
}

func newCMAFSources(keyframeInterval int, firstTimestamp time.Duration) []cmafSource {
	return []cmafSource{{"low", 160, keyframeInterval, firstTimestamp}, {"high", 320, keyframeInterval, firstTimestamp}, {"audio", 0, 1, firstTimestamp}}
}

func (s cmafSource) encodeHeader() []byte {
	var codec codecs.Codec = &codecs.Opus{ChannelCount: 2}
	if s.width > 0 {
		codec = &codecs.VP9{Width: s.width, Height: 90, BitDepth: 8, ChromaSubsampling: 1}
	}
	var buffer seekablebuffer.Buffer
	track := &fmp4.InitTrack{ID: 1, TimeScale: 1000, Codec: codec, AvgBitrate: uint32(1000*s.width + 32_000), MaxBitrate: 1e6}
	if err := (fmp4.Init{Tracks: []*fmp4.InitTrack{track}}).Marshal(&buffer); err != nil {
		panic(err)
	}
	return buffer.Bytes()
}

// encodeFragment returns count samples from firstIndex on.
func (s cmafSource) encodeFragment(firstIndex, count int) []byte {
	track := &fmp4.PartTrack{ID: 1, BaseTime: uint64((s.firstTimestamp + time.Duration(firstIndex)*sampleDuration).Milliseconds())}
	for index := firstIndex; index < firstIndex+count; index++ {
		payload := fmt.Appendf(nil, "<<%s:%d>>%*s", s.name, index, s.width, "")
		track.Samples = append(track.Samples, &fmp4.Sample{Duration: uint32(sampleDuration.Milliseconds()), IsNonSyncSample: index%s.keyframeInterval != 0, Payload: payload})
	}
	var buffer seekablebuffer.Buffer
	if err := (&fmp4.Part{Tracks: []*fmp4.PartTrack{track}}).Marshal(&buffer); err != nil {
		panic(err)
	}
	return buffer.Bytes()
}

// formatPublisher is an ingest server without a listener, for simulated time.
type formatPublisher struct {
	t       *testing.T
	options Options
	sink    *recordingSink

	// mutex guards server, which a crash replaces, and its order.
	mutex  sync.Mutex
	server *server
}

func startFormatPublisher(t *testing.T) *formatPublisher {
	p := &formatPublisher{t: t}
	p.options, p.sink = newTestOptions(t)
	p.openServer()
	t.Cleanup(func() { p.server.channels.closeChannels() })
	return p
}

func (p *formatPublisher) openServer() {
	p.server = &server{options: p.options}
	p.server.reporter = newReporter(&p.server.options, prometheus.NewRegistry())
	p.server.channels = newRegistry(&p.server.options, p.server.reporter)
}

// crashAndRestart loses all that is only in memory. No request may be in progress.
func (p *formatPublisher) crashAndRestart() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, open := range p.server.channels.channels {
		open.mutex.Lock()
		open.isClosed = true
		open.mutex.Unlock()
	}
	p.openServer()
}

// sendUpload posts body to path, which follows /ingest/.
func (p *formatPublisher) sendUpload(path string, body io.Reader) (int, string) {
	p.mutex.Lock()
	current := p.server
	ctx := context.WithValue(p.t.Context(), ticketKey{}, current.order.addTicket(""))
	p.mutex.Unlock()
	recorder := httptest.NewRecorder()
	current.newHandler(http.NotFoundHandler()).ServeHTTP(recorder, httptest.NewRequestWithContext(ctx, http.MethodPost, "/token/"+testToken+"/ingest/"+path, body))
	return recorder.Code, recorder.Body.String()
}

func (p *formatPublisher) expectAccepted(path string, parts ...[]byte) {
	p.t.Helper()
	if code, text := p.sendUpload("final/"+path, bytes.NewReader(slices.Concat(parts...))); code != http.StatusOK {
		p.t.Errorf("%s got %d %q, expected status 200", path, code, text)
	}
}

// expectSamples checks that the selected entries have the samples of each source from firstIndex up to endIndex, once and in order, and that each rendition's segment begins with a keyframe.
func (p *formatPublisher) expectSamples(sources []cmafSource, firstIndex, endIndex int) {
	p.t.Helper()
	indexes := map[string][]int{}
	for _, submission := range p.sink.listSubmissions() {
		for segmentIndex, segment := range submission.Segments {
			for position, match := range samplePattern.FindAllSubmatch(segment, -1) {
				name, index := string(match[1]), testutil.RequireValue(strconv.Atoi(string(match[2])))
				if indexes[name] = append(indexes[name], index); segmentIndex < len(submission.Renditions) && position == 0 && index%sources[0].keyframeInterval != 0 {
					p.t.Errorf("a segment of %s begins with the sample %d, expected a keyframe", name, index)
				}
			}
		}
	}
	for _, source := range sources {
		actual := indexes[source.name]
		for position := range max(len(actual), endIndex-firstIndex) {
			if position >= len(actual) || actual[position] != firstIndex+position || firstIndex+position >= endIndex {
				p.t.Errorf("%s has %d samples, from position %d on %v, expected those from %d to %d; the timeline is %s",
					source.name, len(actual), position, actual[position:min(position+3, len(actual))], firstIndex, endIndex-1, p.sink.formatTimeline())
				break
			}
		}
	}
}

func (p *formatPublisher) getChannelStatus() ChannelStatus {
	return p.server.reporter.getStatus().Channels["final"]
}

// expectOneCleanStream checks that there has been no error but a connection reset, one discontinuity at the start, and one end.
func (p *formatPublisher) expectOneCleanStream() {
	p.t.Helper()
	if timeline := p.sink.formatTimeline(); !regexp.MustCompile(`^\|([\d.]+xx ?)+$`).MatchString(timeline) || p.sink.countEnds() != 1 || p.getChannelStatus().ErrorCount > 0 && !strings.HasSuffix(p.getChannelStatus().LastError, "connection reset") {
		p.t.Errorf("got the timeline %q, %d ends and the error %q, expected two renditions without a gap or a discontinuity, and one end", timeline, p.sink.countEnds(), p.getChannelStatus().LastError)
	}
}

// captureLogs must precede the first upload. The result may be read while no upload is processed.
func captureLogs(p *formatPublisher) *bytes.Buffer {
	logs := new(bytes.Buffer)
	p.server.options.Logger = slog.New(slog.NewTextHandler(logs, nil))
	return logs
}
