package ingest

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/url"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

const pulledMultivariant = "\uFEFF#EXTM3U\r\n#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"a\",NAME=\"Spanish\",URI=\"audio/index.m3u8?token=secret\"\r\n" +
	"#EXT-X-STREAM-INF:BANDWIDTH=200000,AUDIO=\"a\"\r\nlow/index.m3u8\r\n#EXT-X-STREAM-INF:BANDWIDTH=400000,AUDIO=\"a\"\r\nhttp://origin.test/live/high/index.m3u8\r\n" +
	"#EXT-X-STREAM-INF:BANDWIDTH=200000,AUDIO=\"a\",PATHWAY-ID=\"other\"\r\nhttp://other.test/low.m3u8\r\n"

// testOrigin packages segmentCount segments of 2 s in real time, from startTime on.
type testOrigin struct {
	sources                     []cmafSource
	startTime                   time.Time
	segmentCount, windowLength  int
	firstSequence               int
	usesByteRanges              bool
	failureChance, staleChance  float64
	maxDelay                    time.Duration
	missingPath, keyLine, other string

	mutex  sync.Mutex
	random *rand.Rand
}

func newTestOrigin(random *rand.Rand) *testOrigin {
	return &testOrigin{sources: newCMAFSources(50, time.Hour), startTime: time.Now(), segmentCount: 20, windowLength: 15, random: random}
}

func (o *testOrigin) formatPlaylist(source cmafSource, age time.Duration) string {
	count := min(max(0, int((time.Since(o.startTime)-age)/(2*time.Second))), o.segmentCount)
	first := max(0, count-o.windowLength)
	text := fmt.Appendf(nil, "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:%d\n%s#EXT-X-MAP:URI=\"init.mp4\"\n", o.firstSequence+first, o.keyLine)
	for segment, offset := 0, 0; segment < count; segment++ {
		length := len(source.encodeFragment(50*segment, 50))
		if segment >= first && o.usesByteRanges {
			text = fmt.Appendf(text, "#EXTINF:2,\n#EXT-X-BYTERANGE:%d@%d\nall.mp4\n", length, offset)
		} else if segment >= first {
			text = fmt.Appendf(text, "#EXTINF:2,\n%d.m4s?token=secret\n", segment)
		}
		offset += length
	}
	if count == o.segmentCount {
		return string(text) + "#EXT-X-ENDLIST\n"
	}
	return string(text)
}

func (o *testOrigin) RoundTrip(request *http.Request) (*http.Response, error) {
	o.mutex.Lock()
	delay, fails, age := time.Duration(o.random.Int64N(int64(o.maxDelay)+1)), o.random.Float64() < o.failureChance, time.Duration(0)
	if o.random.Float64() < o.staleChance {
		age = 3 * time.Second
	}
	o.mutex.Unlock()
	time.Sleep(delay)
	o.mutex.Lock()
	defer o.mutex.Unlock()
	directory, name := path.Split(strings.TrimPrefix(request.URL.Path, "/live/"))
	index, recorder := slices.IndexFunc(o.sources, func(source cmafSource) bool { return source.name+"/" == directory }), httptest.NewRecorder()
	var body []byte
	switch {
	case fails || request.URL.Path == o.missingPath || request.URL.Host != "origin.test":
		recorder.WriteHeader(http.StatusServiceUnavailable)
	case name == "master.m3u8":
		body = []byte(pulledMultivariant)
	case name == "other.m3u8" || index < 0:
		body = []byte(o.other)
	case name == "index.m3u8":
		body = []byte(o.formatPlaylist(o.sources[index], age))
	case name == "init.mp4":
		body = o.sources[index].encodeHeader()
	case name == "all.mp4":
		for segment := range o.segmentCount {
			body = append(body, o.sources[index].encodeFragment(50*segment, 50)...)
		}
	default:
		body = o.sources[index].encodeFragment(50*int(parseDigits(numberPattern.FindString(name))), 50)
	}
	http.ServeContent(recorder, request, "", time.Time{}, bytes.NewReader(body))
	response := recorder.Result()
	response.Request = request
	return response, nil
}

// startPull returns a function that ends the pull.
func (p *formatPublisher) startPull(origin http.RoundTripper, channel, name string) (stop func()) {
	p.server.options.PullClient, p.server.options.RenditionDeadline = &http.Client{Transport: origin}, DefaultPullRenditionDeadline
	ctx, cancel := context.WithCancel(p.t.Context())
	var pulls sync.WaitGroup
	pulls.Go(func() {
		p.server.followOrigin(ctx, Pull{channel, testutil.RequireValue(url.Parse("http://user:secret@origin.test/live/" + name))})
	})
	return func() { cancel(); pulls.Wait() }
}

func TestPullKeepsEveryByteThroughFailuresAndCrashes(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		p, origin := startFormatPublisher(t), newTestOrigin(rand.New(rand.NewPCG(random.Uint64(), 0)))
		origin.firstSequence, origin.usesByteRanges = chooseValue(random, 0, 1, 900_000_000), random.IntN(3) == 0
		origin.maxDelay = chooseValue(random, 0, 150*time.Millisecond)
		downtime := chooseValue(random, 0, 0, time.Second, 9*time.Second)
		t.Logf("first sequence %d, byte ranges %t, delay %v, downtime %v", origin.firstSequence, origin.usesByteRanges, origin.maxDelay, downtime)
		time.Sleep(time.Duration(random.IntN(5000)) * time.Millisecond)
		stop := p.startPull(origin, "final", "master.m3u8")
		time.Sleep(5 * time.Second)
		origin.mutex.Lock()
		origin.failureChance, origin.staleChance = 0.05, 0.1
		origin.mutex.Unlock()
		if time.Sleep(time.Duration(5000+random.IntN(4000)) * time.Millisecond); downtime > 0 {
			stop()
			p.crashAndRestart()
			time.Sleep(downtime)
			stop = p.startPull(origin, "final", "master.m3u8")
		}
		time.Sleep(time.Minute)
		stop()
		p.expectSamples(origin.sources, 0, 50*origin.segmentCount)
		for index, entry := range p.sink.listSubmissions() {
			if expected := slices.Concat(origin.sources[1].encodeHeader(), origin.sources[1].encodeFragment(50*index, 50)); !t.Failed() && index < origin.segmentCount && !bytes.Equal(entry.Segments[1], expected) {
				t.Errorf("entry %d differs from the origin's bytes", index)
			}
		}
		if status := fmt.Sprint(p.getChannelStatus()); p.sink.countEnds() != 1 || strings.Contains(status, "secret") {
			t.Errorf("got %d ends and the status %s, expected one end and no credential", p.sink.countEnds(), status)
		}
	})
}

func TestPullStartsNearTheLivePointAndLeavesAGapForALostSegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, origin := startFormatPublisher(t), newTestOrigin(rand.New(rand.NewPCG(0, 0)))
		origin.missingPath, origin.keyLine = "/live/high/14.m4s", "#EXT-X-KEY:METHOD=SAMPLE-AES,URI=\"../key?id=1\",KEYFORMAT=\"other\"\n"
		time.Sleep(27 * time.Second)
		stop := p.startPull(origin, "final", "master.m3u8")
		time.Sleep(time.Minute)
		stop()
		if actual, expected := strings.ReplaceAll(p.sink.formatTimeline(), "+", ""), "|2xx 2xx 2xx 2xx 2x- 2xx 2xx 2xx 2xx 2xx"; actual != expected {
			t.Errorf("got the timeline %q, expected %q", actual, expected)
		}
		if keys := p.sink.listSubmissions()[0].Renditions[0].Keys; !strings.Contains(keys, `URI="http://origin.test/live/key?id=1"`) {
			t.Errorf("got the keys %q, expected an absolute URI without the password", keys)
		}
		if lastError := p.getChannelStatus().LastError; !strings.Contains(lastError, "14.m4s on origin.test: status must be 200, got 503") {
			t.Errorf("the last error is %q, expected it to name the segment and its status", lastError)
		}
	})
}

func TestPullFollowsAnOriginThatStartsAgain(t *testing.T) {
	for _, segmentCount := range []int{4, 20} {
		synctest.Test(t, func(t *testing.T) {
			p, origin := startFormatPublisher(t), newTestOrigin(rand.New(rand.NewPCG(0, 0)))
			origin.segmentCount = segmentCount
			stop := p.startPull(origin, "final", "low/index.m3u8")
			time.Sleep(13 * time.Second)
			synctest.Wait()
			origin.mutex.Lock()
			origin.startTime, origin.segmentCount, origin.sources[0].firstTimestamp = time.Now(), 3, 0
			origin.mutex.Unlock()
			time.Sleep(time.Minute)
			stop()
			if actual, expected := p.sink.formatTimeline(), "|"+strings.Repeat("2x ", min(segmentCount, 6))+"|2x 2x 2x"; actual != expected {
				t.Errorf("got the timeline %q, expected %q", actual, expected)
			}
		})
	}
}

func FuzzPull(f *testing.F) {
	f.Add(pulledMultivariant)
	f.Add("#EXTM3U\n#EXT-X-MEDIA-SEQUENCE:7\n#EXT-X-KEY:METHOD=AES-128,URI=\"key\"\n#EXT-X-MAP:URI=\"low/init.mp4\",BYTERANGE=\"20@0\"\n#EXTINF:2,\n#EXT-X-BYTERANGE:16\nlow/all.mp4\n#EXT-X-GAP\n#EXTINF:2,\nlow/1.m4s\n#EXT-X-ENDLIST\n")
	f.Add("#EXTM3U\n#EXT-X-MAP:URI=\"low/init.mp4\"\n#EXTINF:2,\nlow/0.m4s\n#EXT-X-DISCONTINUITY\n#EXTINF:2,\nlow/0.m4s\n")
	f.Fuzz(func(t *testing.T, playlist string) {
		fuzzUploads(t, func(p *formatPublisher) {
			origin := newTestOrigin(rand.New(rand.NewPCG(0, 0)))
			origin.other, origin.segmentCount = playlist, 2
			stop := p.startPull(origin, "fuzzed", "other.m3u8")
			time.Sleep(3 * time.Second)
			stop()
			p.server.options.RenditionDeadline = DefaultRenditionDeadline
		})
	})
}
