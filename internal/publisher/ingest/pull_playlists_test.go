package ingest

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

type fileEditor = func(request *http.Request, elapsed time.Duration, body []byte) []byte

var modelSegmentLine = regexp.MustCompile(`(?m)^\d+\.m4s$`)

// markGaps lists the segments from firstIndex up to endIndex as gaps in the paths with prefix, and fails their requests.
func markGaps(prefix string, firstIndex, endIndex int) fileEditor {
	isGap := func(name string) bool {
		index := int(parseDigits(numberPattern.FindString(name)))
		return modelSegmentLine.MatchString(name) && index >= firstIndex && index < endIndex
	}
	return func(request *http.Request, _ time.Duration, body []byte) []byte {
		if path := request.URL.Path; !strings.HasPrefix(path, prefix) || !strings.HasSuffix(path, "index.m3u8") {
			return map[bool][]byte{false: body}[strings.HasPrefix(path, prefix) && isGap(path[strings.LastIndex(path, "/")+1:])]
		}
		return modelSegmentLine.ReplaceAllFunc(body, func(line []byte) []byte {
			return slices.Concat(map[bool][]byte{true: []byte("#EXT-X-GAP\n")}[isGap(string(line))], line)
		})
	}
}

// removeText removes the matches of pattern from the multivariant playlist between start and end.
func removeText(pattern string, start, end time.Duration) fileEditor {
	return func(request *http.Request, elapsed time.Duration, body []byte) []byte {
		if !strings.HasSuffix(request.URL.Path, "master.m3u8") || elapsed < start || elapsed > end {
			return body
		}
		return regexp.MustCompile(pattern).ReplaceAll(body, nil)
	}
}

// renumberBackup adds 700 to the sequence numbers of the second server.
func renumberBackup(edit fileEditor) fileEditor {
	return func(request *http.Request, elapsed time.Duration, body []byte) []byte {
		if strings.HasPrefix(request.URL.Path, "/1/") {
			body = regexp.MustCompile(`SEQUENCE:\d+`).ReplaceAllFunc(body, func(tag []byte) []byte {
				return fmt.Append(nil, "SEQUENCE:", 700+parseDigits(numberPattern.FindString(string(tag))))
			})
		}
		return edit(request, elapsed, body)
	}
}

func TestPullAirsEachSegmentOnceThroughUnusualPlaylists(t *testing.T) {
	t.Parallel()
	const second = time.Second
	failBetween := func(start, end time.Duration) []serverFault { return []serverFault{{faultFails, "", start, end}} }
	twoEncoders, allLost := []modelServer{{}, {encoder: 1}}, map[string]int{"low": 15, "high": 15, "audio": 15}
	for name, model := range map[string]serverModel{
		"primary lists gaps":          {servers: twoEncoders, editFile: markGaps("/0/", 7, 22)},
		"primary lists gaps of audio": {servers: []modelServer{{}, {}}, editFile: markGaps("/0/audio/", 7, 99), maxSessionCount: 1},
		"only server lists gaps":      {servers: []modelServer{{}}, editFile: markGaps("/", 7, 22), maxLostCounts: allLost, maxSessionCount: 1},
		"both servers list gaps":      {servers: []modelServer{{}, {}}, editFile: markGaps("/", 7, 22), maxLostCounts: allLost, maxSessionCount: 1},
		"backup lists gaps":           {servers: []modelServer{{faults: failBetween(20*second, 25*second)}, {encoder: 1}}, editFile: markGaps("/1/", 5, 99), maxSessionCount: 1},
		"backup lacks the subtitles": {
			servers: twoEncoders, hasCues: true, editFile: removeText(`,SUBTITLES="s1"|#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID="s1".*\n`, 0, modelEndTime), maxSessionCount: 1,
		},
		"rendition returns after a move": {
			servers: []modelServer{{faults: failBetween(9*second, modelEndTime)}, {}}, editFile: renumberBackup(removeText(`.*BANDWIDTH=400000.*\n.*\n`, 22*second, 28*second)),
			maxLostCounts: map[string]int{"high": 4}, maxSessionCount: 1,
		},
		"only server is replaced": {
			servers: []modelServer{{faults: failBetween(21*second, modelEndTime)}, {encoder: 1}}, listings: []serverListing{{0, []int{0}}, {21 * second, []int{1}}},
		},
		"only server is replaced by one with other names": {
			servers: []modelServer{{faults: failBetween(21*second, modelEndTime)}, {encoder: 1}}, listings: []serverListing{{0, []int{0}}, {21 * second, []int{1}}},
			editFile: removeText("ish", 21*second, modelEndTime),
		},
		"only server is replaced while it works": {servers: twoEncoders, listings: []serverListing{{0, []int{0}}, {21 * second, []int{1}}}},
		"audio is renamed":                       {servers: []modelServer{{}, {}}, listings: []serverListing{{0, []int{0}}, {21 * second, []int{1}}}, maxSessionCount: 1},
		"primary returns after the backup has ended": {
			servers: []modelServer{{faults: failBetween(13*second, 39*second)}, {encoder: 1, faults: []serverFault{{faultEnds, "", 29 * second, modelEndTime}}}},
		},
		"last segment fails": {servers: []modelServer{{}}, editFile: func(request *http.Request, elapsed time.Duration, body []byte) []byte {
			return map[bool][]byte{false: body}[strings.HasSuffix(request.URL.Path, "/29.m4s") && elapsed < 66*second]
		}},
	} {
		for _, model.isDated = range []bool{false, true} {
			model := model
			t.Run(fmt.Sprint(name, " ", model.isDated), func(t *testing.T) {
				t.Parallel()
				model.pullStart = 4300 * time.Millisecond
				synctest.Test(t, model.checkPull)
			})
		}
	}
}

// checkDelays requires that track has each of its segments from the sixth on within maxDelay of its listing.
func (m *serverModel) checkDelays(t *testing.T, track string, maxDelay time.Duration) {
	m.startTime = time.Now()
	p := startFormatPublisher(t)
	defer p.startPull(m, "final", "master.m3u8")()
	for count := 6; count < modelSegmentCount; count++ {
		time.Sleep(time.Until(m.startTime.Add(time.Duration(count)*modelSegmentDuration + maxDelay)))
		if actual := len(p.listPulledSegments()[track]); actual < count {
			t.Errorf("%s has %d segments %v after %d were listed", track, actual, maxDelay, count)
		}
	}
}

func TestHangingTrackOfAPullDelaysNoOther(t *testing.T) {
	for _, track := range []string{"high", "text"} {
		synctest.Test(t, func(t *testing.T) {
			model := &serverModel{servers: []modelServer{{}}, hasCues: true}
			model.editFile = func(request *http.Request, elapsed time.Duration, body []byte) []byte {
				if path := request.URL.Path; elapsed > 11*time.Second && strings.Contains(path, track) && !strings.HasSuffix(path, ".m3u8") {
					<-request.Context().Done()
				}
				return body
			}
			model.checkDelays(t, "low", 3*time.Second)
		})
	}
}

// advertisementOrigin has one undated playlist with two breaks that have the same advertisement. It fails from 19 s to 44.2 s.
type advertisementOrigin struct{ startTime time.Time }

func (o advertisementOrigin) RoundTrip(request *http.Request) (*http.Response, error) {
	elapsed, source := time.Since(o.startTime), newCMAFSources(50, 0)[0]
	response := &http.Response{StatusCode: http.StatusOK, Request: request}
	var body []byte
	switch name := request.URL.Path[strings.LastIndex(request.URL.Path, "/")+1:]; {
	case elapsed > 19*time.Second && elapsed < 44200*time.Millisecond:
		response.StatusCode = http.StatusServiceUnavailable
	case name == "init.mp4":
		body = source.encodeHeader()
	case name == "index.m3u8":
		count := min(30, int(elapsed/modelSegmentDuration))
		body = fmt.Appendf(nil, "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:%d\n#EXT-X-MAP:URI=\"init.mp4\"\n", max(0, count-6))
		for index := max(0, count-6); index < count; index++ {
			if index%12 == 8 || index%12 == 11 {
				body = append(body, discontinuityTag...)
			}
			body = fmt.Appendf(body, "#EXTINF:2,\n%d.m4s\n", index)
		}
	default:
		index := int(parseDigits(numberPattern.FindString(name)))
		if source.firstTimestamp = 100 * time.Second; index%12 >= 8 && index%12 < 11 {
			source.firstTimestamp, index = -200*time.Second, 100+index%12-8
		}
		body = source.encodeFragment(50*index, 50)
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, nil
}

func TestPullTakesNoRepeatedAdvertisementForItsPosition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := startFormatPublisher(t)
		stop := p.startPull(advertisementOrigin{time.Now()}, "final", "index.m3u8")
		time.Sleep(80 * time.Second)
		stop()
		p.expectPulledSegments("low", 0, 8, 100, 101, 16, 20, 100, 103, 23, 30)
	})
}

func TestPulledTrackThatRestartsWithGapsRestartsOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		model := serverModel{
			servers: []modelServer{{faults: []serverFault{{faultRestarts, "", 21 * time.Second, 25 * time.Second}}}}, pullStart: 4300 * time.Millisecond,
			maxLostCounts: map[string]int{"low": 2, "high": 2, "audio": 8}, maxSessionCount: 2,
		}
		model.editFile = func(request *http.Request, elapsed time.Duration, body []byte) []byte {
			return markGaps("/0/audio/", 0, map[bool]int{true: 6}[elapsed > 25*time.Second])(request, elapsed, body)
		}
		model.checkPull(t)
	})
}
