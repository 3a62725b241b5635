package ingest

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// The model has up to three servers of one event. The segment with index N shows the same 2 s on all of them, and is listed at 2N+2 s.
// A sample's index names its encoder, so the published entries show the server and the time of each segment.

const (
	modelSegmentCount, modelWindowLength = 30, 10
	modelSegmentDuration                 = 2 * time.Second
	// modelEncoderStride separates the segment indexes of two encoders. staleEncoder has produced yesterday's stream.
	modelEncoderStride, staleEncoder = 100, 9
	modelEndTime                     = time.Hour
)

type serverFaultKind string

const (
	faultFails, faultHangs, faultFreezes, faultEnds serverFaultKind = "fails", "hangs", "freezes", "ends"
	// faultLosesSegments fails the segments that are listed during it, for good.
	faultLosesSegments serverFaultKind = "loses segments"
	// faultRestarts fails all requests, and then continues with new numbers and timestamps.
	faultRestarts serverFaultKind = "restarts"
	// These two serve yesterday's playlist.
	faultIsStale, faultIsStaleAndEnded serverFaultKind = "is stale", "is stale and ended"
)

// serverFault applies to track, or to all tracks if that is "".
type serverFault struct {
	kind       serverFaultKind
	track      string
	start, end time.Duration
}

type modelServer struct {
	// encoder is equal on servers with equal bytes.
	encoder int
	lag     time.Duration
	// omittedTrack is not in the multivariant playlist. Without audio, the variants use the first server's.
	omittedTrack string
	faults       []serverFault
}

// serverListing is the order of the multivariant playlist from start on.
type serverListing struct {
	start   time.Duration
	indexes []int
}

type serverModel struct {
	servers                       []modelServer
	listings                      []serverListing
	isDated, sharesHost, hasCues  bool
	pullStart, downStart, downEnd time.Duration
	maxDelay                      time.Duration
	// All servers list lateTrack later than the others, by trackDelay.
	lateTrack  string
	trackDelay time.Duration
	// maxLostCounts has, by track, the segments that no server offers in time with the other tracks'.
	maxLostCounts map[string]int
	// maxSessionCount is 0 for no limit.
	maxSessionCount int
	// editFile, unless nil, returns what replaces the result of serveFile.
	editFile  func(request *http.Request, elapsed time.Duration, body []byte) []byte
	startTime time.Time
}

func (m *serverModel) formatMultivariant(elapsed time.Duration) []byte {
	text, indexes := []byte("#EXTM3U\n"), []int{0, 1, 2}[:len(m.servers)]
	for _, listing := range m.listings {
		if elapsed >= listing.start {
			indexes = listing.indexes
		}
	}
	for _, index := range indexes {
		base, group, omitted, subtitles := fmt.Sprintf("http://server%d.test/%[1]d", index), index, m.servers[index].omittedTrack, ""
		if m.sharesHost {
			base = fmt.Sprint("/", index)
		}
		if omitted == "audio" {
			group = 0
		} else {
			text = fmt.Appendf(text, "#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"a%d\",NAME=\"Spanish\",URI=\"%s/audio/index.m3u8\"\n", index, base)
		}
		if m.hasCues {
			text = fmt.Appendf(text, "#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID=\"s%d\",NAME=\"English\",URI=\"%s/text/index.m3u8\"\n", index, base)
			subtitles = fmt.Sprintf(",SUBTITLES=\"s%d\"", index)
		}
		for position, name := range []string{"low", "high"} {
			if name != omitted {
				text = fmt.Appendf(text, "#EXT-X-STREAM-INF:BANDWIDTH=%d,AUDIO=\"a%d\"%s\n%s/%s/index.m3u8\n", 200000*(position+1), group, subtitles, base, name)
			}
		}
	}
	return text
}

// serveFile returns nil for a failure.
func (m *serverModel) serveFile(request *http.Request) []byte {
	elapsed, parts := time.Since(m.startTime), strings.Split(request.URL.Path, "/")
	if parts[2] == "master.m3u8" {
		return m.formatMultivariant(elapsed)
	}
	server, track, name := m.servers[parseDigits(parts[1])], parts[2], parts[3]
	number, isSegment := int(parseDigits(numberPattern.FindString(name))), !strings.HasPrefix(name, "in")
	encoder, firstIndex, listTime, isEnded, date := server.encoder, 0, elapsed-server.lag, false, m.startTime
	if track == m.lateTrack {
		listTime -= m.trackDelay
	}
	for _, fault := range server.faults {
		isActive := elapsed >= fault.start && elapsed < fault.end
		switch segmentTime := time.Duration(firstIndex+number+1) * modelSegmentDuration; {
		case fault.track != "" && fault.track != track:
		case fault.kind == faultLosesSegments:
			if isSegment && segmentTime >= fault.start && segmentTime < fault.end {
				return nil
			}
		case fault.kind == faultRestarts && elapsed >= fault.end:
			encoder, firstIndex = 4+int(parseDigits(parts[1])), int(fault.end/modelSegmentDuration)
		case !isActive:
		case fault.kind == faultFreezes, fault.kind == faultEnds:
			listTime, isEnded = min(listTime, fault.start-server.lag), fault.kind == faultEnds
		case fault.kind == faultIsStale, fault.kind == faultIsStaleAndEnded:
			encoder, listTime, isEnded, date = staleEncoder, 40*time.Second, fault.kind == faultIsStaleAndEnded, date.Add(-24*time.Hour)
			if fault.start > 0 && !m.isDated {
				listTime = 4 * time.Second // Nothing would distinguish one that continues the live playlist's numbers and timestamps.
			}
		case fault.kind == faultHangs:
			<-request.Context().Done()
			return nil
		default:
			return nil
		}
	}
	count := min(modelSegmentCount, int(listTime/modelSegmentDuration)) - firstIndex
	source := cmafSource{track, map[string]int{"low": 160, "high": 320}[track], 1, 0}
	// Yesterday's encoder has begun with the timestamp of the first server's.
	timestamp, index := time.Duration(encoder%staleEncoder)*500*time.Second, modelEncoderStride*encoder+firstIndex+number
	source.firstTimestamp = timestamp - time.Duration(index-number)*modelSegmentDuration
	switch {
	case count <= 0 || isSegment && number >= count:
		return nil
	case name == "init.mp4":
		return source.encodeHeader()
	case isSegment && track == "text":
		start := time.Time{}.Add(timestamp + time.Duration(number)*modelSegmentDuration)
		return fmt.Appendf(nil, "WEBVTT\nX-TIMESTAMP-MAP=MPEGTS:0,LOCAL:00:00:00.000\n\n%s.500 --> %[1]s.900\n<<text:%d>>\n", start.Format(time.TimeOnly), 50*index)
	case isSegment:
		return source.encodeFragment(50*index, 50)
	}
	text, extension := fmt.Appendf(nil, "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:%d\n", max(0, count-modelWindowLength)), "vtt"
	if track != "text" {
		text, extension = append(text, "#EXT-X-MAP:URI=\"init.mp4\"\n"...), "m4s"
	}
	for listed := max(0, count-modelWindowLength); listed < count; listed++ {
		if m.isDated {
			text = fmt.Appendf(text, "#EXT-X-PROGRAM-DATE-TIME:%s\n", date.Add(time.Duration(firstIndex+listed)*modelSegmentDuration).Format(time.RFC3339Nano))
		}
		text = fmt.Appendf(text, "#EXTINF:2,\n%d.%s\n", listed, extension)
	}
	if isEnded || firstIndex+count == modelSegmentCount {
		text = append(text, "#EXT-X-ENDLIST\n"...)
	}
	return text
}

func (m *serverModel) RoundTrip(request *http.Request) (*http.Response, error) {
	// The delay is a function of the request, so it does not depend on the order of goroutines.
	seed := uint64(time.Since(m.startTime)) + uint64(len(request.URL.Path))
	time.Sleep(time.Duration(rand.New(rand.NewPCG(seed, 0)).Int64N(int64(m.maxDelay) + 1)))
	body, status := m.serveFile(request), http.StatusOK
	if m.editFile != nil {
		body = m.editFile(request, time.Since(m.startTime), body)
	}
	if err := request.Context().Err(); err != nil {
		return nil, err
	} else if body == nil {
		status = http.StatusNotFound
	}
	return &http.Response{StatusCode: status, Body: io.NopCloser(bytes.NewReader(body)), Request: request}, nil
}

// checkPull requires that every track airs each segment of the event once and in order, from one encoder at a time, and that the stream ends once.
func (m *serverModel) checkPull(t *testing.T) {
	t.Logf("%+v", *m)
	m.startTime = time.Now().Add(-m.pullStart)
	p := startFormatPublisher(t)
	stop := p.startPull(m, "final", "master.m3u8")
	if m.downEnd > 0 {
		time.Sleep(m.downStart - m.pullStart)
		stop()
		p.crashAndRestart()
		time.Sleep(m.downEnd - m.downStart)
		stop = p.startPull(m, "final", "master.m3u8")
	}
	time.Sleep(time.Until(m.startTime.Add(modelSegmentCount*modelSegmentDuration + 30*time.Second)))
	stop()
	segments, encoders, sessions := p.listPulledSegments(), map[int]int{}, map[uint64]bool{}
	for _, submission := range p.sink.listSubmissions() {
		sessions[submission.Session] = true
	}
	// No track waits for subtitles, so a server can fail between a segment and its cue.
	maxLostCounts := map[string]int{"text": len(sessions) - 1}
	maps.Copy(maxLostCounts, m.maxLostCounts)
	for track := range strings.FieldsSeq(pulledTracks + map[bool]string{true: " text"}[m.hasCues]) {
		previous := -1
		for _, segment := range segments[track] {
			encoder, index := segment/modelEncoderStride, segment%modelEncoderStride
			if other, isAired := encoders[index]; encoder == staleEncoder || index <= previous || isAired && other != encoder {
				t.Errorf("the segment %d of %s is stale, repeated, or from another encoder than the other tracks'", segment, track)
				break
			}
			previous, encoders[index] = index, encoder
		}
		if lostCount := modelSegmentCount - len(segments[track]); lostCount > maxLostCounts[track] {
			t.Errorf("%s lacks %d segments, expected at most %d", track, lostCount, maxLostCounts[track])
		}
	}
	if p.sink.countEnds() != 1 || m.maxSessionCount > 0 && len(sessions) > m.maxSessionCount {
		t.Errorf("got %d ends and %d sessions, expected 1 and at most %d", p.sink.countEnds(), len(sessions), m.maxSessionCount)
	}
	// If the end has waited for a backup, late subtitles have their last cue in a remainder entry, which is no gap.
	timeline := p.sink.formatTimeline()
	if m.hasCues && m.lateTrack == "text" {
		timeline = strings.TrimSuffix(timeline, " 0--")
	}
	if len(m.maxLostCounts) == 0 && strings.Contains(timeline, "-") {
		t.Error("the timeline has a gap, expected none")
	}
	if t.Failed() {
		t.Logf("segments %v\ntimeline %s\nlast error %s", segments, p.sink.formatTimeline(), p.getChannelStatus().LastError)
	}
}

// generateServerModel returns faults of which at least one listed server is free at any time.
func generateServerModel(random *rand.Rand) *serverModel {
	chooseTime := func(first, last time.Duration) time.Duration {
		return (first + time.Duration(random.Int64N(int64(last-first)))).Truncate(time.Millisecond)
	}
	m := &serverModel{
		servers: make([]modelServer, 2+random.IntN(2)), isDated: random.IntN(2) == 0, sharesHost: random.IntN(3) == 0, hasCues: random.IntN(3) == 0,
		pullStart: chooseTime(-5*time.Second, 5*time.Second), maxDelay: chooseValue(random, 0, 40*time.Millisecond),
		lateTrack: chooseValue(random, "", "audio", "high", "text"), trackDelay: chooseTime(0, 1200*time.Millisecond),
	}
	hasEqualBytes := random.IntN(3) == 0
	for index := range m.servers {
		if !hasEqualBytes {
			m.servers[index].encoder = index
		}
		// Only dates or equal bytes can show a lag.
		if m.servers[index].lag = chooseTime(0, 300*time.Millisecond); m.isDated && random.IntN(4) == 0 {
			m.servers[index].lag = chooseTime(0, 1500*time.Millisecond)
		}
	}
	// In each period, one server is healthy. It has recovered 6 s earlier.
	healthyIndexes := []int{random.IntN(len(m.servers)), random.IntN(len(m.servers))}
	if len(m.servers) == 3 && !slices.Contains(healthyIndexes, 2) {
		m.servers[2].omittedTrack = chooseValue(random, "", "high")
	}
	for period, start := range []time.Duration{10 * time.Second, 36 * time.Second} {
		for index := range m.servers {
			server := &m.servers[index]
			if index == healthyIndexes[period] || random.IntN(5) == 0 || slices.ContainsFunc(server.faults, func(fault serverFault) bool { return fault.end == modelEndTime }) {
				continue
			}
			fault := serverFault{kind: chooseValue(random, faultFails, faultHangs, faultFreezes, faultLosesSegments), track: chooseValue(random, "", "", "low", "high", "audio")}
			if random.IntN(2) == 0 {
				fault = serverFault{kind: chooseValue(random, faultEnds, faultRestarts, faultIsStale, faultIsStaleAndEnded)}
			}
			fault.start = chooseTime(start, start+10*time.Second)
			fault.end = fault.start + chooseValue(random, 700*time.Millisecond, 4*time.Second, 10*time.Second)
			if isStale := fault.kind == faultIsStale || fault.kind == faultIsStaleAndEnded; isStale && period == 0 {
				fault.start = -modelEndTime
			}
			if fault.kind != faultRestarts && (period == 1 || index != healthyIndexes[1]) && random.IntN(2) == 0 {
				fault.end = modelEndTime
			} else if fault.kind == faultEnds || fault.kind == faultRestarts && len(server.faults) > 0 {
				fault.kind = faultFreezes
			}
			server.faults = append(server.faults, fault)
		}
		if order := random.Perm(len(m.servers)); random.IntN(2) == 0 {
			if period == 0 && order[0] != healthyIndexes[0] && random.IntN(2) == 0 {
				m.listings = append(m.listings, serverListing{chooseTime(0, start+5*time.Second), order[1:]})
			}
			m.listings = append(m.listings, serverListing{start + 12*time.Second, order})
		}
	}
	if random.IntN(3) == 0 {
		m.downStart = chooseTime(12*time.Second, 45*time.Second)
		m.downEnd = m.downStart + chooseValue(random, 200*time.Millisecond, 5*time.Second)
	}
	return m
}

func TestPullAirsEachSegmentOnceThroughRandomServerFaults(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) { generateServerModel(random).checkPull(t) })
}

func TestPullAirsEachSegmentOnceThroughServerFaults(t *testing.T) {
	t.Parallel()
	const second = time.Second
	withFaults := func(faults ...[]serverFault) (servers []modelServer) {
		for index, serverFaults := range faults {
			servers = append(servers, modelServer{encoder: index, faults: serverFaults})
		}
		return servers
	}
	outage, audioStop := []serverFault{{faultFails, "", 15 * second, 22 * second}}, []serverFault{{faultFreezes, "audio", 15 * second, modelEndTime}}
	pause, yesterday := []serverFault{{faultFreezes, "", 15 * second, 20 * second}}, []serverFault{{faultIsStaleAndEnded, "", -modelEndTime, modelEndTime}}
	for name, model := range map[string]serverModel{
		"stale backup during a pause":   {servers: withFaults(pause, yesterday), isDated: true, maxSessionCount: 1},
		"stale backup before the start": {servers: withFaults(nil, yesterday), pullStart: -5 * second, maxSessionCount: 1},
		"stale primary":                 {servers: withFaults(yesterday, nil), maxSessionCount: 1},
		"frozen backup during a pause":  {servers: withFaults(pause, []serverFault{{faultFreezes, "", 7 * second, modelEndTime}}), maxSessionCount: 1},
		"primary ends":                  {servers: withFaults([]serverFault{{faultEnds, "", 21 * second, modelEndTime}}, nil)},
		"backup ends":                   {servers: withFaults(outage, []serverFault{{faultEnds, "", 31 * second, modelEndTime}})},
		"failed request after a reordering": {
			servers: withFaults([]serverFault{{faultFails, "audio", 21600 * time.Millisecond, 22300 * time.Millisecond}}, nil), listings: []serverListing{{10 * second, []int{1, 0}}}, maxSessionCount: 1,
		},
		"failed request after a relisting": {
			servers: withFaults(outage, []serverFault{{faultFails, "audio", 31600 * time.Millisecond, 32300 * time.Millisecond}}), listings: []serverListing{{15 * second, []int{1}}, {22 * second, []int{0, 1}}}, maxSessionCount: 2,
		},
		"late move":                 {servers: withFaults(audioStop, []serverFault{{faultFails, "", 0, 33 * second}}), maxLostCounts: map[string]int{"audio": 11}},
		"publisher restart":         {servers: withFaults(audioStop, nil), downStart: 29 * second, downEnd: 34 * second},
		"audio only on the primary": {servers: []modelServer{{faults: outage}, {encoder: 1, omittedTrack: "audio"}}, maxSessionCount: 1},
		"audio returns after a long outage": {
			servers: []modelServer{{faults: []serverFault{{faultFails, "", 15 * second, 33 * second}}}, {encoder: 1, omittedTrack: "audio"}}, maxLostCounts: map[string]int{"audio": 10},
		},
		"backup with another rendition": {servers: []modelServer{{omittedTrack: "high"}, {}}, hasCues: true, maxSessionCount: 1},
		"video only on the primary":     {servers: []modelServer{{faults: outage}, {encoder: 1, omittedTrack: "high"}}, maxSessionCount: 1},
		"shared audio":                  {servers: []modelServer{{faults: []serverFault{{faultFails, "low", 15 * second, modelEndTime}}}, {omittedTrack: "audio"}}, maxSessionCount: 1},
		"audio stops":                   {servers: withFaults(audioStop, nil), hasCues: true},
		"video stops":                   {servers: withFaults([]serverFault{{faultFreezes, "high", 15 * second, modelEndTime}}, nil)},
		"only the third is complete":    {servers: withFaults(audioStop, []serverFault{{faultFails, "low", 0, modelEndTime}}, nil), maxSessionCount: 2},
		"each server lacks a rendition": {
			servers: withFaults([]serverFault{{faultFails, "high", 15 * second, modelEndTime}}, []serverFault{{faultFails, "low", 0, modelEndTime}}), maxLostCounts: map[string]int{"high": 23}, maxSessionCount: 1,
		},
		"lagging copy":    {servers: []modelServer{{faults: audioStop}, {lag: 5 * second}}, maxSessionCount: 1},
		"lagging encoder": {servers: []modelServer{{faults: outage}, {encoder: 1, lag: 5 * second}}, isDated: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			model.pullStart = cmp.Or(model.pullStart, 4300*time.Millisecond)
			synctest.Test(t, model.checkPull)
		})
	}
}

// The track that the backup lacks can be the first to pass on a segment after the return.
func TestPulledTrackReturnsToTheNewSessionInAnyOrder(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		track := chooseValue(random, "high", "audio")
		model := serverModel{
			servers: []modelServer{
				{faults: []serverFault{{faultFails, "", 15 * time.Second, 33 * time.Second}}},
				{encoder: 1, omittedTrack: track, faults: []serverFault{{faultFails, "", 29 * time.Second, modelEndTime}}},
			},
			pullStart: time.Duration(4000+random.IntN(1000)) * time.Millisecond, maxDelay: 40 * time.Millisecond, maxLostCounts: map[string]int{track: 11},
		}
		model.checkPull(t)
	})
}
