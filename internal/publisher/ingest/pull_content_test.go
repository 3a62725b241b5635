package ingest

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

// encoderRun is one process of a pulled origin's encoder. Its samples have the indexes from firstSample on, and its timestamps begin at 0.
type encoderRun struct {
	start                                 time.Duration
	segmentCount, firstSample, extraWidth int
	// repeatsAudio gives the audio the bytes of the first run.
	repeatsAudio bool
	// firstTimestamp replaces 0.
	firstTimestamp time.Duration
}

// originView is how a server answers one request.
type originView struct {
	// age is that of a playlist. numberOffset is added to its numbers, and nameOffset to its file names.
	age                      time.Duration
	numberOffset, nameOffset int
	// firstIndex is the first segment that the server lists, and padding makes its bytes differ from another server's.
	firstIndex, padding int
	fails               bool
	// encoder, unless nil, replaces the current run for segments and initialization sections.
	encoder *encoderRun
}

// runOrigin lists the last 5 segments of 2 s of the current run. The last run ends with EXT-X-ENDLIST.
type runOrigin struct {
	startTime time.Time
	runs      []encoderRun
	// getView is called with the mutex.
	getView               func(request *http.Request, elapsed time.Duration) originView
	getMultivariant       func() string
	isDated, isSingleFile bool
	// windowLength, unless 0, replaces 5.
	windowLength int
	// files has further ones by name.
	files map[string]string
	mutex sync.Mutex
}

func newRunOrigin(runs ...encoderRun) *runOrigin {
	return &runOrigin{
		startTime: time.Now(), runs: runs, getMultivariant: func() string { return pulledMultivariant },
		getView: func(*http.Request, time.Duration) originView { return originView{} },
	}
}

// findRun returns the last run that has listed a segment at elapsed, and how many it has.
func (o *runOrigin) findRun(elapsed time.Duration) (runIndex, count int) {
	for index, run := range o.runs {
		if listedCount := min(int((elapsed-run.start)/(2*time.Second)), run.segmentCount); listedCount > 0 {
			runIndex, count = index, listedCount
		}
	}
	return runIndex, count
}

func (r encoderRun) encodeSegment(source cmafSource, index, padding int) []byte {
	if source.width > 0 || !r.repeatsAudio {
		source.firstTimestamp, index = r.firstTimestamp-time.Duration(r.firstSample)*sampleDuration, index+r.firstSample/50
	}
	source.width += padding
	return source.encodeFragment(50*index, 50)
}

func (o *runOrigin) formatPlaylist(source cmafSource, view originView) []byte {
	runIndex, count := o.findRun(time.Since(o.startTime) - view.age)
	run, first := o.runs[runIndex], max(view.firstIndex, count-cmp.Or(o.windowLength, 5))
	sequence := first + view.numberOffset
	if o.isSingleFile {
		sequence = 0
	}
	text := fmt.Appendf(nil, "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:%d\n#EXT-X-MAP:URI=\"init.mp4\"\n", sequence)
	for index := first; index < count; index++ {
		if o.isDated {
			text = fmt.Appendf(text, "#EXT-X-PROGRAM-DATE-TIME:%s\n", o.startTime.Add(run.start+time.Duration(2*index)*time.Second).Format(time.RFC3339Nano))
		}
		if text = append(text, "#EXTINF:2,\n"...); o.isSingleFile {
			text = fmt.Appendf(text, "#EXT-X-BYTERANGE:%d@%d\nall.mp4\n", len(run.encodeSegment(source, index, 0)), index<<20)
		} else {
			text = fmt.Appendf(text, "%d.m4s\n", index+view.nameOffset)
		}
	}
	if runIndex == len(o.runs)-1 && count == run.segmentCount {
		text = append(text, "#EXT-X-ENDLIST\n"...)
	}
	return text
}

func (o *runOrigin) RoundTrip(request *http.Request) (*http.Response, error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	view, sources := o.getView(request, time.Since(o.startTime)), newCMAFSources(50, 0)
	runIndex, count := o.findRun(time.Since(o.startTime))
	run := cmp.Or(view.encoder, &o.runs[runIndex])
	source := sources[max(0, slices.IndexFunc(sources, func(source cmafSource) bool { return source.name == path.Base(path.Dir(request.URL.Path)) }))]
	if source.width > 0 {
		source.width += run.extraWidth
	}
	name, status, body := path.Base(request.URL.Path), http.StatusOK, []byte(nil)
	switch index := int(parseDigits(numberPattern.FindString(name))) % 1000; {
	case view.fails:
		status = http.StatusServiceUnavailable
	case o.files[name] != "":
		body = []byte(o.files[name])
	case name == "master.m3u8":
		body = []byte(o.getMultivariant())
	case name == "index.m3u8":
		body = o.formatPlaylist(source, view)
	case name == "init.mp4":
		body = source.encodeHeader()
	case name == "all.mp4":
		status, body = http.StatusPartialContent, run.encodeSegment(source, int(parseDigits(numberPattern.FindString(request.Header.Get("Range")))>>20), 0)
	case index >= count:
		status = http.StatusNotFound
	default:
		body = run.encodeSegment(source, index, view.padding)
	}
	return &http.Response{StatusCode: status, Body: io.NopCloser(bytes.NewReader(body)), Request: request}, nil
}

// listPulledSegments returns the first sample's index, divided by 50, for each segment of each track in the selected entries.
func (p *formatPublisher) listPulledSegments() map[string][]int {
	indexes := map[string][]int{}
	for _, submission := range p.sink.listSubmissions() {
		for _, match := range samplePattern.FindAllSubmatch(slices.Concat(submission.Segments...), -1) {
			if index := testutil.RequireValue(strconv.Atoi(string(match[2]))); index%50 == 0 {
				indexes[string(match[1])] = append(indexes[string(match[1])], index/50)
			}
		}
	}
	return indexes
}

// expectPulledSegments takes pairs of a first and an end index.
func (p *formatPublisher) expectPulledSegments(tracks string, bounds ...int) {
	p.t.Helper()
	var expected []int
	for pair := range slices.Chunk(bounds, 2) {
		for index := pair[0]; index < pair[1]; index++ {
			expected = append(expected, index)
		}
	}
	for track := range strings.FieldsSeq(tracks) {
		if actual := p.listPulledSegments()[track]; !slices.Equal(actual, expected) {
			p.t.Errorf("%s has the segments %v, expected %v; the timeline is %s", track, actual, expected, p.sink.formatTimeline())
		}
	}
}

func (p *formatPublisher) expectSessionCount(expected int) {
	p.t.Helper()
	sessions := map[uint64]bool{}
	for _, submission := range p.sink.listSubmissions() {
		sessions[submission.Session] = true
	}
	if len(sessions) != expected {
		p.t.Errorf("got %d sessions, expected %d; the timeline is %s", len(sessions), expected, p.sink.formatTimeline())
	}
}

// pullRuns pulls origin to its end. The publisher crashes at downStart, and is down until downEnd, unless that is 0.
func pullRuns(t *testing.T, origin *runOrigin, downStart, downEnd time.Duration) *formatPublisher {
	p := startFormatPublisher(t)
	stop := p.startPull(origin, "final", "master.m3u8")
	if downEnd > 0 {
		time.Sleep(time.Until(origin.startTime.Add(downStart)))
		stop()
		p.crashAndRestart()
		time.Sleep(downEnd - downStart)
		stop = p.startPull(origin, "final", "master.m3u8")
	}
	last := origin.runs[len(origin.runs)-1]
	time.Sleep(time.Until(origin.startTime.Add(last.start + time.Duration(2*last.segmentCount+25)*time.Second)))
	stop()
	return p
}

const pulledTracks = "low high audio"

func TestPullIgnoresStalePlaylists(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		origin := newRunOrigin(encoderRun{segmentCount: 30})
		origin.isDated = random.IntN(2) == 0
		// The pull begins with the segment 10, so some answers precede all that it has seen.
		time.Sleep(26500 * time.Millisecond)
		staleTime, staleTrack := time.Duration(2+random.IntN(28))*time.Second, chooseValue(random, "/high/", "/audio/", "/")
		staleEnd, viewRandom := 40*time.Second+chooseValue(random, time.Second, 2*time.Second, 7*time.Second), rand.New(rand.NewPCG(random.Uint64(), 0))
		origin.getView = func(request *http.Request, elapsed time.Duration) originView {
			if elapsed > 40*time.Second && elapsed < staleEnd && strings.Contains(request.URL.Path, staleTrack) {
				return originView{age: elapsed - staleTime}
			} else if elapsed > 28*time.Second && viewRandom.IntN(10) == 0 {
				return originView{age: time.Duration(viewRandom.IntN(26)) * time.Second}
			}
			return originView{}
		}
		t.Logf("%s has the playlist of %v until %v", staleTrack, staleTime, staleEnd)
		p := pullRuns(t, origin, 0, 0)
		p.expectPulledSegments(pulledTracks, 10, 30)
		p.expectSessionCount(1)
	})
}

func TestPullWaitsForAServerThatLags(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		origin := newRunOrigin(encoderRun{segmentCount: 20})
		origin.getView = func(_ *http.Request, elapsed time.Duration) originView {
			return originView{age: map[bool]time.Duration{true: 12 * time.Second}[elapsed > 25*time.Second]}
		}
		p := pullRuns(t, origin, 0, 0)
		p.expectPulledSegments(pulledTracks, 0, 20)
		p.expectSessionCount(1)
		if lastError := p.getChannelStatus().LastError; !strings.Contains(lastError, "no new segment for over 6s") {
			t.Errorf("the last error is %q, expected it to report the stall", lastError)
		}
	})
}

func TestPullNoticesARestartUnderEqualNames(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		count := chooseValue(random, 1, 2, 3, 4, 7, 40)
		restartTime := time.Duration(2000*count+500+random.IntN(4000)) * time.Millisecond
		second := encoderRun{start: restartTime, segmentCount: count + 8, firstSample: 5000, extraWidth: chooseValue(random, 0, 16), repeatsAudio: random.IntN(2) == 0}
		origin := newRunOrigin(encoderRun{segmentCount: count}, second)
		origin.isDated = random.IntN(2) == 0
		// After a downtime, the playlist has the last segment's number and two more.
		downEnd, firstIndex := time.Duration(0), 0
		if random.IntN(2) == 0 && count > 1 {
			downEnd, firstIndex = restartTime+time.Duration(2*count+5)*time.Second, max(0, count-3)
		}
		t.Logf("%d segments, then %+v; dates %t, down until %v", count, second, origin.isDated, downEnd)
		p := pullRuns(t, origin, time.Duration(2*count+1)*time.Second, downEnd)
		p.expectPulledSegments("low high", 0, count, 100+firstIndex, 100+second.segmentCount)
		audioOffset := map[bool]int{false: 100}[second.repeatsAudio]
		p.expectPulledSegments("audio", 0, count, audioOffset+firstIndex, audioOffset+second.segmentCount)
		p.expectSessionCount(2)
		p.expectLastWidth(160 + second.extraWidth)
	})
}

func (p *formatPublisher) expectLastWidth(expected int) {
	p.t.Helper()
	entries := p.sink.listSubmissions()
	if actual := entries[len(entries)-2].Renditions[0].Width; actual != expected {
		p.t.Errorf("the last entry has the width %d, expected %d", actual, expected)
	}
}

func TestPullFollowsAnEncoderThatRepeatsItsBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := pullRuns(t, newRunOrigin(encoderRun{segmentCount: 8}, encoderRun{start: 17 * time.Second, segmentCount: 10}), 0, 0)
		p.expectPulledSegments(pulledTracks, 0, 8, 0, 10)
	})
}

func TestPullTakesTheNewInitSectionAfterAnUnseenRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		origin := newRunOrigin(encoderRun{segmentCount: 4}, encoderRun{start: 10 * time.Second, segmentCount: 20, firstSample: 5000, extraWidth: 16})
		p := pullRuns(t, origin, 9*time.Second, 35*time.Second)
		p.expectPulledSegments(pulledTracks, 0, 4, 107, 120)
		p.expectLastWidth(176)
	})
}

func TestPullContinuesItsSessionAfterAnOutage(t *testing.T) {
	for _, failingTrack := range []string{"/", "/high/"} {
		synctest.Test(t, func(t *testing.T) {
			origin := newRunOrigin(encoderRun{segmentCount: 20})
			origin.getView = func(request *http.Request, elapsed time.Duration) originView {
				return originView{fails: elapsed > 9*time.Second && elapsed < 24200*time.Millisecond && strings.Contains(request.URL.Path, failingTrack)}
			}
			p := pullRuns(t, origin, 0, 0)
			p.expectPulledSegments("high", 0, 4, 7, 20)
			p.expectSessionCount(1)
		})
	}
}

func TestPullAirsEachSegmentOfTwoServersOnce(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		origin := newRunOrigin(encoderRun{segmentCount: 20})
		other := originView{numberOffset: chooseValue(random, 1, 5, 200), nameOffset: chooseValue(random, 0, 1000), age: chooseValue(random, 0, 700*time.Millisecond)}
		otherChance, switchTime, viewRandom := chooseValue(random, 0, 0.5), chooseValue(random, 15*time.Second, time.Hour), rand.New(rand.NewPCG(random.Uint64(), 0))
		startsWithOther := random.IntN(2) == 0
		origin.getView = func(_ *http.Request, elapsed time.Duration) originView {
			if (elapsed > switchTime || viewRandom.Float64() < otherChance) != startsWithOther {
				return other
			}
			return originView{}
		}
		t.Logf("%+v with the chance %v and after %v, reversed %t", other, otherChance, switchTime, startsWithOther)
		p := pullRuns(t, origin, 0, 0)
		p.expectPulledSegments(pulledTracks, 0, 20)
		p.expectSessionCount(1)
	})
}

func TestPullFollowsAnOriginWhoseSessionsHaveTheirOwnNumbers(t *testing.T) {
	for _, lifetime := range []time.Duration{time.Hour, 12 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			origin := newRunOrigin(encoderRun{segmentCount: 30})
			origin.getMultivariant = func() string {
				return strings.ReplaceAll(strings.ReplaceAll(pulledMultivariant, "?token=secret", ""), "index.m3u8", fmt.Sprint("index.m3u8?session=", int(time.Since(origin.startTime).Seconds())))
			}
			origin.getView = func(request *http.Request, elapsed time.Duration) originView {
				openSecond := int(parseDigits(request.URL.Query().Get("session")))
				first := max(0, openSecond/2-4)
				return originView{firstIndex: first, numberOffset: 1 - first, fails: request.URL.RawQuery != "" && elapsed > time.Duration(openSecond)*time.Second+lifetime}
			}
			p := pullRuns(t, origin, 31*time.Second, 34*time.Second)
			p.expectPulledSegments(pulledTracks, 0, 30)
			p.expectSessionCount(1)
		})
	}
}

func TestPullContinuesOnTheBackupOfARedundantStream(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		origin, prefix := newRunOrigin(encoderRun{segmentCount: 20}), chooseValue(random, "http://backup.test/live/", "http://backup.test/reserve/", "/reserve/")
		group := chooseValue(random, "a", "b")
		origin.getMultivariant = func() string {
			return pulledMultivariant + fmt.Sprintf("#EXT-X-MEDIA:TYPE=AUDIO,NAME=\"Spanish\",GROUP-ID=%[2]q,URI=\"%[1]saudio/index.m3u8\"\n"+
				"#EXT-X-STREAM-INF:BANDWIDTH=200000,AUDIO=%[2]q\n%[1]slow/index.m3u8\n#EXT-X-STREAM-INF:AUDIO=%[2]q,BANDWIDTH=400000\n%[1]shigh/index.m3u8\n", prefix, group)
		}
		backup, isFrozen := chooseValue(random, originView{}, originView{numberOffset: 70, nameOffset: 1000}, originView{padding: 3, numberOffset: 2, age: time.Second}), random.IntN(2) == 0
		origin.getView = func(request *http.Request, elapsed time.Duration) originView {
			if strings.Contains(request.URL.String(), prefix) {
				return backup
			}
			return originView{fails: elapsed > 15*time.Second && !isFrozen, age: max(0, elapsed-15*time.Second)}
		}
		t.Logf("backup %s in the group %s with %+v, frozen %t", prefix, group, backup, isFrozen)
		p := pullRuns(t, origin, 0, 0)
		p.expectPulledSegments(pulledTracks, 0, 20)
		if first := p.sink.listSubmissions()[0]; len(first.Renditions) != 2 || len(first.Tracks) != 1 {
			t.Errorf("got %d renditions and %d tracks, expected 2 and 1", len(first.Renditions), len(first.Tracks))
		}
		p.expectSessionCount(1)
	})
}

func TestPulledTracksChangeTheirEncoderTogetherAndOnlyAfterAStall(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		origin := newRunOrigin(encoderRun{segmentCount: 20})
		origin.getMultivariant = func() string {
			return pulledMultivariant + strings.ReplaceAll("#EXT-X-MEDIA:TYPE=AUDIO,NAME=\"Spanish\",GROUP-ID=\"a\",URI=\"URL/audio/index.m3u8\"\n"+
				"#EXT-X-STREAM-INF:BANDWIDTH=200000,AUDIO=\"a\"\nURL/low/index.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=400000,AUDIO=\"a\"\nURL/high/index.m3u8\n", "URL", "http://backup.test/live")
		}
		backup := &encoderRun{firstSample: 5000, extraWidth: 16, firstTimestamp: chooseValue(random, 0, 500*time.Second)}
		failingTrack, failureEnd := chooseValue(random, "/audio/", "/low/", "/"), chooseValue(random, 16300*time.Millisecond, time.Hour, time.Hour)
		origin.getView = func(request *http.Request, elapsed time.Duration) originView {
			if request.URL.Host == "backup.test" {
				return originView{encoder: backup}
			}
			return originView{fails: elapsed > 15*time.Second && elapsed < failureEnd && strings.Contains(request.URL.Path, failingTrack)}
		}
		t.Logf("%s fails until %v; the backup is %+v", failingTrack, failureEnd, backup)
		p := pullRuns(t, origin, 0, 0)
		if failureEnd < time.Hour {
			p.expectPulledSegments(pulledTracks, 0, 20)
			return
		}
		for track, indexes := range p.listPulledSegments() {
			if expected := []int{111, 112, 113, 114, 115, 116, 117, 118, 119}; len(indexes) < 18 || !slices.Equal(indexes[len(indexes)-len(expected):], expected) {
				t.Errorf("%s has the segments %v, expected it to end with the backup's; the timeline is %s", track, indexes, p.sink.formatTimeline())
			}
		}
		p.expectLastWidth(176)
	})
}

func TestPullDoesNotWaitForABackupWhoseEncoderHasStartedLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		origin := newRunOrigin(encoderRun{segmentCount: 40})
		origin.getMultivariant = func() string {
			return "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nlow/index.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=1\nhttp://backup.test/live/low/index.m3u8\n"
		}
		origin.getView = func(request *http.Request, elapsed time.Duration) originView {
			if request.URL.Host == "backup.test" {
				return originView{age: 24 * time.Second, encoder: &encoderRun{firstSample: 5000}}
			}
			return originView{fails: elapsed > 41*time.Second}
		}
		// The backup's segment 7 has the same time as the primary's last.
		pullRuns(t, origin, 0, 0).expectPulledSegments("low", 0, 20, 108, 140)
	})
}

func TestSubtitlesWithoutNewSegmentsAreNoStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		origin := newRunOrigin(encoderRun{segmentCount: 10})
		origin.getMultivariant = func() string {
			return pulledMultivariant + "#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID=\"s\",NAME=\"English\",URI=\"text/cues.m3u8\"\n"
		}
		origin.files = map[string]string{"cues.m3u8": "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXTINF:2,\n0.vtt\n", "0.vtt": "WEBVTT\n\n"}
		p := pullRuns(t, origin, 0, 0)
		if p.expectPulledSegments(pulledTracks, 0, 10); strings.Contains(p.getChannelStatus().LastError, "no new segment") {
			t.Errorf("got the error %q, expected none for subtitles", p.getChannelStatus().LastError)
		}
	})
}

func TestPullFollowsASlidingPlaylistThatKeepsItsNumber(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		origin := newRunOrigin(encoderRun{segmentCount: 12})
		origin.isSingleFile = true
		p := pullRuns(t, origin, 0, 0)
		p.expectPulledSegments(pulledTracks, 0, 12)
		p.expectOneCleanStream()
	})
}

// A publisher of ingest state version 4 has left no history of its pulls.
func TestPullWithoutASavedHistoryContinuesByNumber(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, origin := startFormatPublisher(t), newRunOrigin(encoderRun{segmentCount: 15})
		stop := p.startPull(origin, "final", "master.m3u8")
		time.Sleep(15 * time.Second)
		stop()
		p.crashAndRestart()
		if err := os.RemoveAll(path.Join(p.options.StateDirectory, "final.formats")); err != nil {
			t.Fatal(err)
		}
		time.Sleep(8 * time.Second)
		stop = p.startPull(origin, "final", "master.m3u8")
		time.Sleep(30 * time.Second)
		stop()
		p.expectPulledSegments(pulledTracks, 0, 15)
		p.expectSessionCount(1)
	})
}
