package hlsplayer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/scenario"
)

const (
	testSegmentDuration = 2 * time.Second
	testRTT             = 50 * time.Millisecond
	// firstNewestSequence is the newest sequence number when a test begins.
	firstNewestSequence = 100
)

var testBitrates = []int64{400e3, 1e6, 4e6}

// testNetwork is a steering node and the edges a and b, behind a link without queues.
type testNetwork struct {
	start     time.Time
	bandwidth float64
	// intercept may return another status than 200, or errConnectionRefused, or wait until the request ends.
	intercept func(request *http.Request) (status int, err error)
	priority  func() string
	// audioLanguage gives the channel the tracks en and es, if it is not empty.
	audioLanguage string
	isPlatform    bool
	platformKind  scenario.PlatformKind
	// editBody may replace the body of a response.
	editBody func(response *http.Response, body string) io.Reader

	events []observedEvent
}

type observedEvent struct {
	Event
	time time.Duration
}

var errConnectionRefused = errors.New("connection refused")

func (n *testNetwork) getTime() time.Duration { return time.Since(n.start) }

func (n *testNetwork) RoundTrip(request *http.Request) (*http.Response, error) {
	response := &http.Response{StatusCode: http.StatusOK, Request: request, Header: http.Header{}, Body: http.NoBody}
	time.Sleep(testRTT)
	if status, err := n.intercept(request); err != nil {
		return nil, err
	} else if status != 0 {
		response.StatusCode, response.Header = status, http.Header{"Retry-After": {"3"}}
		return response, nil
	}
	body := n.renderBody(request)
	response.Body = io.NopCloser(&pacedReader{n.editBody(response, body), n.bandwidth})
	return response, nil
}

type pacedReader struct {
	source    io.Reader
	bandwidth float64
}

func (r *pacedReader) Read(buffer []byte) (int, error) {
	length, err := r.source.Read(buffer[:min(len(buffer), 16<<10)])
	time.Sleep(toDuration(8 * float64(length) / r.bandwidth))
	return length, err
}

func (n *testNetwork) renderBody(request *http.Request) string {
	var body strings.Builder
	directory, name, _ := strings.Cut(request.URL.Path[1:], "/")
	switch name {
	case "index.m3u8":
		body.WriteString("#EXTM3U\r\n#EXT-X-CONTENT-STEERING:SERVER-URI=\"https://b/x/steering.json\",PATHWAY-ID=\"a\"\n")
		for _, host := range []string{"a", "b"} {
			for _, language := range []string{"en", "es"} {
				if n.audioLanguage != "" {
					fmt.Fprintf(&body, "#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=%[1]q,LANGUAGE=%[2]q,URI=\"https://%[1]s/%[2]s/live.m3u8\"\n", host, language)
				}
			}
			for index, bitrate := range testBitrates {
				fmt.Fprintf(&body, "#EXT-X-STREAM-INF:BANDWIDTH=%d,CODECS=\"a,b\",AUDIO=%[2]q,PATHWAY-ID=%[2]q\nhttps://%[2]s/%d/live.m3u8\n", bitrate, host, index)
			}
		}
	case "steering.json":
		return `{"VERSION": 1, "TTL": 1, ` + n.priority() + `}`
	case "live.m3u8":
		awaited, _ := strconv.Atoi(request.URL.Query().Get("_HLS_msn"))
		time.Sleep(time.Duration(awaited-firstNewestSequence)*testSegmentDuration - n.getTime())
		first := firstNewestSequence + int(n.getTime()/testSegmentDuration) - 5
		fmt.Fprintf(&body, "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES\n#EXT-X-MEDIA-SEQUENCE:%d\n", first)
		for index := range 6 {
			fmt.Fprintf(&body, "#EXTINF:2.000,\n%d.ts\n", first+index)
		}
	default:
		index, err := strconv.Atoi(directory)
		if err != nil {
			return request.URL.Host + request.URL.Path
		}
		return strings.Repeat("x", int(testBitrates[index]/4))
	}
	return body.String()
}

// playFor runs a viewer for duration on the clock of synctest, and then calls check.
func playFor(t *testing.T, duration time.Duration, configure, check func(n *testNetwork)) {
	synctest.Test(t, func(t *testing.T) {
		n := &testNetwork{
			start: time.Now(), bandwidth: 20e6, intercept: func(*http.Request) (int, error) { return 0, nil },
			priority: func() string { return `"PATHWAY-PRIORITY": ["a", "b"]` },
			editBody: func(_ *http.Response, body string) io.Reader { return strings.NewReader(body) },
		}
		configure(n)
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		defer cancel()
		Play(ctx, Config{JoinURLs: []string{"https://s1/x/index.m3u8", "https://s2/x/index.m3u8"}, Transport: n, AudioLanguage: n.audioLanguage, IsPlatform: n.isPlatform, PlatformKind: n.platformKind, HandleEvent: func(event Event) {
			event.Data = nil
			n.events = append(n.events, observedEvent{event, n.getTime()})
		}})
		time.Sleep(time.Minute) // The remaining requests end.
		check(n)
	})
}

func (n *testNetwork) listEvents(kind EventKind) []observedEvent {
	return slices.DeleteFunc(slices.Clone(n.events), func(event observedEvent) bool { return event.Kind != kind })
}

// findFirstSegment returns the first segment that host sent, or the zero value.
func (n *testNetwork) findFirstSegment(host string) observedEvent {
	for _, event := range n.listEvents(EventSegment) {
		if event.Host == host {
			return event
		}
	}
	return observedEvent{}
}

func (n *testNetwork) expectConsecutiveSequences(t *testing.T) {
	t.Helper()
	var expected uint64
	for _, event := range n.events {
		if event.Kind == EventSegment || event.Kind == EventSkip {
			if expected != 0 && event.Sequence != expected {
				t.Errorf("sequence number %d at %s, expected %d", event.Sequence, event.time, expected)
			}
			expected = max(event.Sequence, event.LastSequence) + 1
		}
	}
}

func TestStartsThreeSegmentsBehindAndClimbsWithinTheEstimate(t *testing.T) {
	for bandwidth, expectedBitrate := range map[float64]int64{20e6: 4e6, 5e6: 1e6, 1.2e6: 400e3} {
		playFor(t, 20*time.Second, func(n *testNetwork) { n.bandwidth = bandwidth }, func(n *testNetwork) {
			first, last := n.events[0], n.events[len(n.events)-1]
			if first.Sequence != firstNewestSequence-2 || first.Bitrate != testBitrates[0] || last.Sequence != firstNewestSequence+9 || last.Bitrate != expectedBitrate {
				t.Errorf("at %g bit/s, the first and last events are %+v and %+v", bandwidth, first, last)
			}
			n.expectConsecutiveSequences(t)
		})
	}
}

func TestRepeatsARefusedJoinAfterRetryAfter(t *testing.T) {
	playFor(t, 10*time.Second, func(n *testNetwork) {
		n.intercept = func(request *http.Request) (int, error) {
			if request.URL.Host == "s1" {
				return http.StatusTooManyRequests, nil
			}
			return 0, nil
		}
	}, func(n *testNetwork) {
		if first := n.findFirstSegment("a"); len(n.listEvents(EventRefusal)) != 1 || first.time < 3*time.Second || first.time > 3500*time.Millisecond {
			t.Errorf("expected one refusal and a start 3 s later, got %+v", n.events)
		}
	})
}

func TestJoinsAtTheNextURLIfTheFirstIsSilent(t *testing.T) {
	playFor(t, 5*time.Second, func(n *testNetwork) {
		n.intercept = func(request *http.Request) (int, error) {
			if request.URL.Host == "s1" {
				<-request.Context().Done()
			}
			return 0, request.Context().Err()
		}
	}, func(n *testNetwork) {
		if first := n.findFirstSegment("a"); first.time < fallbackDelay || first.time > fallbackDelay+time.Second {
			t.Errorf("started at %s, expected soon after %s", first.time, fallbackDelay)
		}
	})
}

func TestJoinsAtTheNextURLIfPlaybackDoesNotStart(t *testing.T) {
	playFor(t, 5*time.Second, func(n *testNetwork) {
		n.intercept = func(request *http.Request) (int, error) {
			if strings.HasSuffix(request.URL.Path, ".ts") && n.getTime() < time.Second {
				<-request.Context().Done()
			}
			return 0, request.Context().Err()
		}
	}, func(n *testNetwork) {
		if first := n.findFirstSegment("a"); first.time < fallbackDelay || first.time > fallbackDelay+time.Second {
			t.Errorf("started at %s, expected soon after %s", first.time, fallbackDelay)
		}
	})
}

func TestLeavesAFailedEdge(t *testing.T) {
	const failureTime = 5 * time.Second
	hang := func(request *http.Request) error {
		<-request.Context().Done()
		return request.Context().Err()
	}
	for name, testCase := range map[string]struct {
		fail             func(*http.Request) error
		minTime, maxTime time.Duration
	}{
		// A hung edge takes three timeouts of 10 s for each level.
		"refused": {func(*http.Request) error { return errConnectionRefused }, failureTime, failureTime + 2*time.Second},
		"hung":    {hang, failureTime + 20*time.Second, failureTime + 2*time.Minute},
	} {
		playFor(t, 3*time.Minute, func(n *testNetwork) {
			n.intercept = func(request *http.Request) (int, error) {
				if request.URL.Host == "a" && n.getTime() > failureTime {
					return 0, testCase.fail(request)
				}
				return 0, nil
			}
		}, func(n *testNetwork) {
			if resumeTime := n.findFirstSegment("b").time; resumeTime < testCase.minTime || resumeTime > testCase.maxTime {
				t.Errorf("%s: resumed at %s, expected between %s and %s", name, resumeTime, testCase.minTime, testCase.maxTime)
			}
			n.expectConsecutiveSequences(t)
		})
	}
}

func TestFollowsAClonedPathway(t *testing.T) {
	playFor(t, 10*time.Second, func(n *testNetwork) {
		n.priority = func() string {
			return `"PATHWAY-PRIORITY": ["c"], "PATHWAY-CLONES": [{"ID": "c", "BASE-ID": "a", "URI-REPLACEMENT": {"HOST": "c"}}]`
		}
	}, func(n *testNetwork) {
		if last := n.events[len(n.events)-1]; last.Host != "c:443" || len(n.listEvents(EventSkip)) > 0 {
			t.Errorf("expected no skip and a last segment from c, got %+v", n.events)
		}
	})
}

func TestStopsWhenEveryPathwayFails(t *testing.T) {
	playFor(t, time.Minute, func(n *testNetwork) {
		n.intercept = func(*http.Request) (int, error) {
			if n.getTime() > 5*time.Second {
				return 0, errConnectionRefused
			}
			return 0, nil
		}
	}, func(n *testNetwork) {
		if last := n.events[len(n.events)-1]; last.Kind != EventFailed || !errors.Is(last.Err, errNoResponse) {
			t.Errorf("the last event is %+v, expected a failure", last)
		}
	})
}

func TestStartsWithBothTracksAndMovesBothToAnotherPathway(t *testing.T) {
	const audioDelay = 700 * time.Millisecond
	playFor(t, 20*time.Second, func(n *testNetwork) {
		n.audioLanguage = "es"
		n.intercept = func(request *http.Request) (int, error) {
			if request.URL.Path == "/es/98.ts" {
				time.Sleep(audioDelay)
			}
			if request.URL.Host == "a" && strings.HasPrefix(request.URL.Path, "/es/") && n.getTime() > 5*time.Second {
				return 0, errConnectionRefused
			}
			return 0, nil
		}
	}, func(n *testNetwork) {
		first, last := n.events[0], n.events[len(n.events)-1]
		if first.time < audioDelay || string(first.Audio) != "a/es/98.ts" || last.Host != "b" || string(last.Audio) != "b/es/109.ts" || len(n.listEvents(EventSkip)) > 0 {
			t.Errorf("expected a start after %s, no skip and a move to b, got %+v", audioDelay, n.events)
		}
		n.expectConsecutiveSequences(t)
	})
}

func TestReloadsAFailedAudioPlaylistOnAnotherPathwayWithTheSameURL(t *testing.T) {
	playFor(t, 20*time.Second, func(n *testNetwork) {
		n.audioLanguage = "es"
		n.priority = func() string {
			return `"PATHWAY-PRIORITY": ["a-clone", "a"], "PATHWAY-CLONES": [{"ID": "a-clone", "BASE-ID": "a", "URI-REPLACEMENT": {}}]`
		}
		var hasFailed atomic.Bool
		n.intercept = func(request *http.Request) (int, error) {
			if request.URL.Path == "/es/live.m3u8" && n.getTime() > 5*time.Second && !hasFailed.Swap(true) {
				return 0, errConnectionRefused
			}
			return 0, nil
		}
	}, func(n *testNetwork) {
		if last := n.events[len(n.events)-1]; string(last.Audio) != "a/es/109.ts" {
			t.Errorf("the last event is %+v, expected segment 109 with its audio", last)
		}
	})
}

func TestPlatformPlayerSendsNoOriginAndLeavesAfter503(t *testing.T) {
	playFor(t, 3*time.Second, func(n *testNetwork) {
		n.isPlatform = true
		n.intercept = func(request *http.Request) (int, error) {
			if request.URL.Host == "a" || request.Header.Get("Origin") != "" {
				return http.StatusServiceUnavailable, nil
			}
			return 0, nil
		}
	}, func(n *testNetwork) {
		if first := n.findFirstSegment("b"); first.time == 0 || first.time >= firstRetryDelay {
			t.Errorf("expected a start on b without a retry, got %+v", n.events)
		}
	})
}

func TestByteRangesOfOneFileAreOneSegment(t *testing.T) {
	playlist, err := parseMediaPlaylist(&url.URL{}, "#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:6\n#EXTINF:2,\n7.m4s\n"+
		"#EXTINF:0.5,\n#EXT-X-BYTERANGE:30@0\n8.m4s\n#EXTINF:1.5,\n#EXT-X-BYTERANGE:70@30\n8.m4s\n#EXTINF:2,\n9.m4s\n")
	if err != nil || playlist.getFirstSequence() != 7 || playlist.getLastSequence() != 9 {
		t.Fatalf("got %+v and error %v, expected the sequence numbers 7 to 9", playlist, err)
	}
	if divided := playlist.segments[1]; divided.sequence != 8 || divided.headLength != 30 || divided.headDuration != time.Second/2 || divided.duration != 2*time.Second {
		t.Errorf("the divided segment is %+v", divided)
	}
}

func TestWholeSegmentContinuesOnlyItsOwnHead(t *testing.T) {
	for body, expected := range map[string]Event{
		"head and rest":     {Kind: EventSegment, HeadLength: 4, Duration: 1500 * time.Millisecond},
		"another rendition": {Kind: EventSkip},
	} {
		p := &player{stream: downloadState{head: []byte("head"), headDuration: time.Second / 2, segment: segment{duration: testSegmentDuration}}}
		p.handleSegment(&level{}, &response{request: &request{startTime: time.Now()}, url: &url.URL{}, body: bytes.NewBufferString(body)})
		if actual := p.stream.pending[0]; actual.Kind != expected.Kind || actual.HeadLength != expected.HeadLength || actual.Duration != expected.Duration {
			t.Errorf("%q: got %+v, expected %+v", body, actual.Event, expected)
		}
	}
}

func TestRecordSocketFollowsRecordsAcrossReads(t *testing.T) {
	stream := slices.Concat([]byte{23, 3, 3, 0, 2, 9, 9}, []byte{23, 3, 3, 1, 0}, make([]byte, 200))
	for chunkLength := 1; chunkLength < 20; chunkLength++ {
		var socket recordSocket
		for chunk := range slices.Chunk(stream, chunkLength) {
			socket.trackRecords(chunk)
		}
		if socket.missingLength != 56 {
			t.Errorf("with reads of %d bytes, %d bytes are missing, expected 56", chunkLength, socket.missingLength)
		}
	}
}

func TestReportsALateStreamOnlyWhileItsPlaylistsSaySo(t *testing.T) {
	playFor(t, 20*time.Second, func(n *testNetwork) {
		n.editBody = func(response *http.Response, body string) io.Reader {
			if response.Header.Set("Spillway-Age", "2900"); n.getTime() > 10*time.Second {
				response.Header.Set("Spillway-Age", "3100")
			}
			return strings.NewReader(body)
		}
	}, func(n *testNetwork) {
		if notices := n.listEvents(EventStreamLate); len(notices) == 0 || notices[0].time < 10*time.Second {
			t.Errorf("got the notices %v, expected the first after 10s", notices[:min(len(notices), 1)])
		}
	})
}

func TestFillerIsReportedAsAGap(t *testing.T) {
	const fillerSequence = firstNewestSequence + 3
	playFor(t, 12*time.Second, func(n *testNetwork) {
		n.editBody = func(_ *http.Response, body string) io.Reader {
			line := fmt.Sprintf("\n%d.ts\n", fillerSequence)
			return strings.NewReader(strings.Replace(body, line, "\n#EXT-X-SPILLWAY-FILLER"+line, 1))
		}
	}, func(n *testNetwork) {
		skips, segments := n.listEvents(EventSkip), n.listEvents(EventSegment)
		if len(skips) != 1 || !skips[0].IsGap || skips[0].Sequence != fillerSequence || skips[0].LastSequence != fillerSequence {
			t.Errorf("got the skips %+v, expected only the gap %d", skips, fillerSequence)
		}
		if segments[len(segments)-1].Sequence <= fillerSequence || slices.ContainsFunc(segments, func(event observedEvent) bool { return event.Sequence == fillerSequence }) {
			t.Errorf("got the segments %+v, expected those around %d", segments, fillerSequence)
		}
	})
}
