package ingest

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// serverPair has the primary origin.test with the segments from 0 on, and backup.test with another encoder's from 100 on.
type serverPair struct {
	primary, backup *runOrigin
	// listServers returns the hosts of the multivariant playlist. lacksTrack is a directory that only the primary lists.
	listServers func(elapsed time.Duration) []string
	lacksTrack  string
}

func newServerPair(segmentCount int) *serverPair {
	return &serverPair{
		primary: newRunOrigin(encoderRun{segmentCount: segmentCount}), backup: newRunOrigin(encoderRun{segmentCount: segmentCount, firstSample: 5000, firstTimestamp: 500 * time.Second}),
		listServers: func(time.Duration) []string { return []string{"origin.test", "backup.test"} },
	}
}

func (s *serverPair) RoundTrip(request *http.Request) (*http.Response, error) {
	if strings.HasSuffix(request.URL.Path, "master.m3u8") {
		listing := newRunOrigin(encoderRun{})
		listing.getMultivariant = s.formatMultivariant
		return listing.RoundTrip(request)
	} else if request.URL.Host == "backup.test" {
		return s.backup.RoundTrip(request)
	}
	return s.primary.RoundTrip(request)
}

func (s *serverPair) formatMultivariant() string {
	lines := []string{"#EXTM3U"}
	for _, host := range s.listServers(time.Since(s.primary.startTime)) {
		for _, track := range [][2]string{
			{"audio", `#EXT-X-MEDIA:TYPE=AUDIO,NAME="Spanish",GROUP-ID="a",URI="URL"`},
			{"low", "#EXT-X-STREAM-INF:BANDWIDTH=200000,AUDIO=\"a\"\nURL"}, {"high", "#EXT-X-STREAM-INF:BANDWIDTH=400000,AUDIO=\"a\"\nURL"},
		} {
			if host != "backup.test" || track[0] != s.lacksTrack {
				lines = append(lines, strings.Replace(track[1], "URL", fmt.Sprintf("http://%s/live/%s/index.m3u8", host, track[0]), 1))
			}
		}
	}
	return strings.Join(lines, "\n")
}

// failBetween makes the requests whose paths contain track fail from start to end.
func (o *runOrigin) failBetween(track string, start, end time.Duration) {
	getView := o.getView
	o.getView = func(request *http.Request, elapsed time.Duration) originView {
		view := getView(request, elapsed)
		view.fails = view.fails || strings.Contains(request.URL.Path, track) && elapsed > start && elapsed < end
		return view
	}
}

// pullFrom pulls from startDelay until 90 s.
func (s *serverPair) pullFrom(t *testing.T, startDelay time.Duration) *formatPublisher {
	p := startFormatPublisher(t)
	time.Sleep(startDelay)
	stop := p.startPull(s, "final", "master.m3u8")
	time.Sleep(90*time.Second - startDelay)
	stop()
	return p
}

// expectEverySegment requires each time below count in each of tracks, from either server, with at most maxRepeatCount repeats.
func (p *formatPublisher) expectEverySegment(tracks string, count, maxRepeatCount int) {
	p.t.Helper()
	for track := range strings.FieldsSeq(tracks) {
		actual, times := p.listPulledSegments()[track], map[int]bool{}
		for _, index := range actual {
			times[index%100] = true
		}
		if len(times) != count || len(actual) > count+maxRepeatCount {
			p.t.Errorf("%s has the segments %v, expected %d and at most %d repeats; the timeline is %s", track, actual, count, maxRepeatCount, p.sink.formatTimeline())
		}
	}
}

func drawStartDelay(random *rand.Rand) time.Duration {
	return time.Duration(2100+random.IntN(3000)) * time.Millisecond
}

func TestPullEndsOnceIfBothServersEnd(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		servers := newServerPair(20)
		lag := time.Duration(random.IntN(4000)) * time.Millisecond
		// The backup lists its segments late, which only their dates show.
		servers.primary.isDated, servers.backup.isDated = true, true
		servers.backup.getView = func(*http.Request, time.Duration) originView { return originView{age: lag} }
		p := servers.pullFrom(t, drawStartDelay(random))
		if p.expectPulledSegments(pulledTracks, 0, 20); p.getChannelStatus().ErrorCount > 0 || p.sink.countEnds() != 1 {
			t.Errorf("got the error %q and %d ends, expected none and 1", p.getChannelStatus().LastError, p.sink.countEnds())
		}
	})
}

func TestMoveOfAPullWaitsUntilItsTracksHaveTheSameSegment(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		servers := newServerPair(20)
		servers.primary.failBetween("/audio/", 11*time.Second, time.Hour)
		servers.backup.failBetween("/", -1, 29*time.Second)
		p := servers.pullFrom(t, drawStartDelay(random))
		p.expectEverySegment("low high", 20, 1)
		p.expectPulledSuffix(117)
	})
}

func TestPullFollowsAServerWhoseHostChangesWithEachPlaylist(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		servers := newServerPair(30)
		servers.listServers = func(elapsed time.Duration) []string {
			return []string{fmt.Sprintf("edge%d.test/token%[1]d", elapsed/time.Second)}
		}
		servers.primary.getView = func(request *http.Request, elapsed time.Duration) originView {
			return originView{fails: elapsed > time.Duration(parseDigits(numberPattern.FindString(request.URL.Host))+12)*time.Second}
		}
		p := servers.pullFrom(t, 3*time.Second)
		p.expectPulledSegments(pulledTracks, 0, 30)
		if p.expectSessionCount(1); p.getChannelStatus().ErrorCount > 0 {
			t.Errorf("got the error %q, expected none", p.getChannelStatus().LastError)
		}
	})
}

func TestPullLosesNothingInAnOutageOfBothServers(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		servers, path := newServerPair(20), chooseValue(random, "/", ".m4s")
		end := time.Duration(20000+random.IntN(3800)) * time.Millisecond
		servers.primary.failBetween(path, 15*time.Second, end)
		servers.backup.failBetween(path, 15*time.Second, end-time.Duration(random.IntN(2)*random.IntN(600))*time.Millisecond)
		t.Logf("%s fails until %v", path, end)
		servers.pullFrom(t, drawStartDelay(random)).expectEverySegment(pulledTracks, 20, 0)
	})
}

func TestMoveOfAPullBeginsAfterItsLastPictures(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		servers := newServerPair(20)
		servers.primary.failBetween("/low/", 15*time.Second, time.Hour)
		servers.primary.failBetween("/high/", 15*time.Second, time.Hour)
		servers.backup.failBetween("/", -1, time.Duration(19000+random.IntN(2500))*time.Millisecond)
		servers.pullFrom(t, drawStartDelay(random)).expectPulledSegments(pulledTracks, 0, 7, 107, 120)
	})
}

func TestPullSavesARenditionThatOnlyThePausedPrimaryHas(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		servers := newServerPair(20)
		servers.lacksTrack, servers.backup.startTime = "high", time.Now().Add(-300*time.Millisecond)
		servers.primary.failBetween("/", 15*time.Second, time.Duration(19000+random.IntN(3001))*time.Millisecond)
		servers.pullFrom(t, drawStartDelay(random)).expectPulledSegments(pulledTracks, 0, 20)
	})
}

func TestPullLosesNoTimeInAMoveToABackupWithFewerRenditions(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		servers := newServerPair(20)
		servers.lacksTrack, servers.backup.startTime = "high", time.Now().Add(-300*time.Millisecond)
		servers.primary.failBetween("/", 15*time.Second, time.Hour)
		servers.pullFrom(t, drawStartDelay(random)).expectPulledSegments("low audio", 0, 7, 107, 120)
	})
}

// By its playlists and timestamps, this backup equals the lagging one of TestMoveToABackupWithEqualTimestampsAndALongLagRepeatsNothing.
func TestMoveToAnEncoderThatHasStartedLaterOmitsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		servers := newServerPair(20)
		servers.backup.runs[0], servers.backup.startTime = encoderRun{segmentCount: 14, firstSample: 5300}, time.Now().Add(11300*time.Millisecond)
		servers.primary.failBetween("/", 25*time.Second, time.Hour)
		servers.pullFrom(t, 3*time.Second).expectEverySegment(pulledTracks, 20, 0)
	})
}
