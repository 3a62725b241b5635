package ingest

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestPipelinedUploadsSurviveTheEncodersExit(t *testing.T) {
	const segmentCount = 4
	options, sink := newTestOptions(t)
	listener := testutil.RequireValue(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	connection := testutil.RequireValue(new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String()))
	source := newCMAFSources(dashSegmentLength, 0)[0]
	for segment := range segmentCount {
		body := slices.Concat(source.encodeHeader(), source.encodeFragment(segment*dashSegmentLength, dashSegmentLength))
		request := testutil.RequireValue(http.NewRequestWithContext(t.Context(), http.MethodPost, "http://ingest.test/token/"+testToken+"/ingest/final/Streams(video)", bytes.NewReader(body)))
		testutil.RequireSuccess(t, request.Write(connection))
	}
	testutil.RequireSuccess(t, connection.Close())
	defer serveListener(t, listener, options)()
	waitForSubmissions(t, sink, segmentCount)
}

// An audio track has sent its header early, and completes its first segment between those of two renditions.
func TestFirstCMAFEntryHasARenditionThatFollowsTheAudio(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, sources := startFormatPublisher(t), newCMAFSources(dashSegmentLength, 0)
		p.expectAccepted("Streams(audio)", sources[2].encodeHeader())
		for segment := range 3 {
			time.Sleep(2 * time.Second)
			for _, source := range []cmafSource{sources[0], sources[2], sources[1]} {
				if segment == 0 && source.width > 0 {
					p.expectAccepted("Streams("+source.name+")", source.encodeHeader())
				}
				p.expectAccepted("Streams("+source.name+")", source.encodeFragment(segment*dashSegmentLength, dashSegmentLength))
				time.Sleep(time.Millisecond)
			}
		}
		time.Sleep(time.Minute)
		p.expectSamples(sources, 0, 3*dashSegmentLength)
	})
}

// formatSplitMPD returns a version in which each of the renditions low and high has its own number of segments.
func formatSplitMPD(lowCount, highCount int) []byte {
	text := []byte(`<MPD type="dynamic"><Period><AdaptationSet contentType="video">`)
	for index, count := range []int{lowCount, highCount} {
		text = fmt.Appendf(text, `<Representation id="%s" bandwidth="%d"><SegmentTemplate timescale="1000" initialization="$RepresentationID$/init.mp4" media="$RepresentationID$/$Number$.m4s">`,
			[]string{"low", "high"}[index], 100_000*(index+1))
		if count > 0 {
			text = fmt.Appendf(text, `<SegmentTimeline><S t="0" d="2000" r="%d"/></SegmentTimeline>`, count-1)
		}
		text = append(text, "</SegmentTemplate></Representation>"...)
	}
	return append(text, "</AdaptationSet></Period></MPD>"...)
}

// Shaka Packager's first version has a track without a timeline. ffmpeg can write each version before its last rendition's segment.
func TestMPDBetweenTwoRenditionsLeavesNoGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, sources := startFormatPublisher(t), newCMAFSources(dashSegmentLength, 0)[:2]
		for _, source := range sources {
			p.expectAccepted(source.name+"/init.mp4", source.encodeHeader())
		}
		for segment := range 5 {
			time.Sleep(2 * time.Second)
			for index, source := range sources {
				p.expectAccepted(fmt.Sprintf("%s/%d.m4s", source.name, segment+1), source.encodeFragment(segment*dashSegmentLength, dashSegmentLength))
				if index == 0 || segment == 0 {
					p.expectAccepted("live.mpd", formatSplitMPD(segment+1, segment+index))
				}
			}
		}
		time.Sleep(time.Minute)
		if actual, expected := p.sink.formatTimeline(), "|2xx 2xx 2xx 2xx 2xx"; actual != expected || p.getChannelStatus().GapCount > 0 {
			t.Errorf("got the timeline %q after %d gaps, expected %q and none", actual, p.getChannelStatus().GapCount, expected)
		}
	})
}

// With -c copy, ffmpeg can also write its first version before the last rendition's segment. That rendition then has an empty timeline.
func TestFirstMPDBetweenTwoRenditionsLeavesNoGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, sources := startFormatPublisher(t), newCMAFSources(dashSegmentLength, 0)[:2]
		for _, source := range sources {
			p.expectAccepted(source.name+"/init.mp4", source.encodeHeader())
		}
		for segment := range 5 {
			time.Sleep(2 * time.Second)
			for index, source := range sources {
				p.expectAccepted(fmt.Sprintf("%s/%d.m4s", source.name, segment+1), source.encodeFragment(segment*dashSegmentLength, dashSegmentLength))
				if index == 0 {
					p.expectAccepted("live.mpd", bytes.Replace(formatSplitMPD(segment+1, segment), []byte(`m4s"></`), []byte(`m4s"><SegmentTimeline/></`), 1))
				}
			}
		}
		time.Sleep(time.Minute)
		if actual, expected := p.sink.formatTimeline(), "|2xx 2xx 2xx 2xx 2xx"; actual != expected || p.getChannelStatus().GapCount > 0 {
			t.Errorf("got the timeline %q after %d gaps, expected %q and none", actual, p.getChannelStatus().GapCount, expected)
		}
	})
}

// Shaka Packager's low-latency mode does so.
func TestDASHSegmentCanPrecedeTheStartNumber(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, encoder := startFormatPublisher(t), &dashEncoder{sources: newCMAFSources(dashSegmentLength, 0), windowLength: 5}
		for _, source := range encoder.sources {
			p.expectAccepted(source.name+"/init.mp4", source.encodeHeader())
		}
		p.expectAccepted("live.mpd", encoder.formatMPD(0, "dynamic"))
		for segment := range 4 {
			time.Sleep(2 * time.Second)
			for _, source := range encoder.sources {
				p.expectAccepted(encoder.formatSegmentPath(source, segment-1), source.encodeFragment(segment*dashSegmentLength, dashSegmentLength))
			}
		}
		time.Sleep(time.Minute)
		p.expectSamples(encoder.sources, 0, 4*dashSegmentLength)
	})
}

var sessionIDPattern = regexp.MustCompile(`_w\d+`)

// sessionOrigin puts a new session ID into the names of the media playlists with each multivariant playlist.
type sessionOrigin struct {
	*testOrigin
	sessionCount atomic.Int64
}

func (o *sessionOrigin) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.URL.Path = sessionIDPattern.ReplaceAllString(request.URL.Path, "")
	response, err := o.testOrigin.RoundTrip(request)
	if err == nil && strings.HasSuffix(request.URL.Path, "master.m3u8") {
		response.Body = io.NopCloser(strings.NewReader(strings.ReplaceAll(pulledMultivariant, "index.m3u8", fmt.Sprintf("index_w%d.m3u8", o.sessionCount.Add(1)))))
	}
	return response, err
}

func TestPullKeepsItsTracksWhenTheirURLsChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, origin := startFormatPublisher(t), &sessionOrigin{testOrigin: newTestOrigin(rand.New(rand.NewPCG(0, 0)))}
		stop := p.startPull(origin, "final", "master.m3u8")
		time.Sleep(2 * time.Minute)
		stop()
		p.expectSamples(origin.sources, 0, 50*origin.segmentCount)
		p.expectOneCleanStream()
	})
}

func TestPullFetchesTheInitSectionOfAnOriginThatRestartsWithHigherNumbers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, origin := startFormatPublisher(t), newTestOrigin(rand.New(rand.NewPCG(0, 0)))
		stop := p.startPull(origin, "final", "low/index.m3u8")
		time.Sleep(13 * time.Second)
		synctest.Wait()
		origin.mutex.Lock()
		origin.startTime, origin.segmentCount, origin.firstSequence, origin.sources[0].width = time.Now(), 3, 1000, 240
		origin.mutex.Unlock()
		time.Sleep(time.Minute)
		stop()
		var widths []int
		for _, entry := range p.sink.listSubmissions() {
			widths = append(widths, entry.Renditions[0].Width)
		}
		if expected := []int{160, 160, 160, 160, 160, 160, 240, 240, 240}; len(widths) < len(expected) || !slices.Equal(widths[:len(expected)], expected) {
			t.Errorf("got the widths %v, expected %v", widths, expected)
		}
	})
}
