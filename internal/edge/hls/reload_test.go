package hls

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"path"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
)

// appendFiller saves an entry like the newest one, in which the renditions at fillerIndices are filler.
func appendFiller(source *feedtest.Source, fillerIndices ...int) *media.Entry {
	recent := source.GetWindow().ListRecent(testChannel)
	newest := recent[len(recent)-1]
	entry := media.Entry{Channel: testChannel, Duration: newest.Duration, TargetDuration: newest.TargetDuration, Container: newest.Container}
	var segments [][]byte
	for index, rendition := range newest.Renditions {
		entry.Renditions = append(entry.Renditions, media.Rendition{Bitrate: rendition.Bitrate, InitLength: rendition.InitLength, IsFiller: slices.Contains(fillerIndices, index)})
		segments = append(segments, fmt.Append(nil, formatInitSection(index, 0), " after ", newest.Sequence))
	}
	defer synctest.Wait()
	return source.Append(entry, segments...)
}

// expectUnchangedByLateMedia replaces the filler of entry at renditionIndex, and compares the results of getPlaylist before and after that.
func expectUnchangedByLateMedia(t *testing.T, source *feedtest.Source, entry *media.Entry, renditionIndex int, getPlaylist func() string) {
	t.Helper()
	expected := getPlaylist()
	replaceFiller(source, entry, renditionIndex, fmt.Append(nil, formatInitSection(renditionIndex, 0), " late ", entry.Sequence))
	synctest.Wait()
	if actual := getPlaylist(); actual != expected {
		t.Fatalf("the late media of entry %d has changed the playlist from\n%s\nto\n%s", entry.Sequence, expected, actual)
	}
}

func TestLivePlaylistKeepsItsLastFillerAfterLateMedia(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := feedtest.NewSource()
		source.AppendRandom(testChannel, testBitrates[0])
		edge := startTestEdge(t, source, ampleCapacity)
		ticket := edge.issueTicket()
		expectUnchangedByLateMedia(t, source, appendFiller(source, 0), 0, func() string { return edge.getText(ticket, "0/live.m3u8") })
	})
}

func TestCDNKeepsTheSubstitutesOfARenditionThatIsAlwaysLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestSource(1, media.ContainerMPEGTS)
		edge := startEdgeWithCDN(t, source)
		for range 2 * hlsformat.SubstituteLookbackCount {
			expectUnchangedByLateMedia(t, source, appendFiller(source, 2), 2, func() string { return edge.sendPull(testChannel + "/2/live-script.m3u8").Body.String() })
		}
	})
}

func TestVLCKeepsTheURIAfterFillerThatLateMediaReplaces(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestSource(1, media.ContainerFMP4)
		edge := startTestEdge(t, source, ampleCapacity)
		ticket, filler, playlists := edge.issueTicket(), appendFiller(source, 0), map[string]parsedPlaylist{}
		for step := range 7 {
			if step == 1 {
				replaceFiller(source, filler, 0, []byte(formatInitSection(0, 0)+" late"))
			}
			appendFiller(source)
			for _, target := range []string{"0/live.m3u8", "0/replay.m3u8"} {
				current := parsePlaylist(edge.getText(ticket, target, "User-Agent", "VLC/3.0"))
				checkReload(t, target, playlists[target], current)
				playlists[target] = current
			}
		}
	})
}

func TestSkippedBacklogStaysSkippedWhileGapsAreWithheld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestSource(20, media.ContainerMPEGTS)
		edge := startTestEdge(t, source, ampleCapacity)
		time.Sleep(10 * feedtest.SegmentDuration)
		for range 10 {
			appendEntry(source, media.ContainerMPEGTS, 0)
		}
		ticket, previous := edge.issueTicket(), parsedPlaylist{}
		for range 12 {
			synctest.Wait()
			current := parsePlaylist(edge.getText(ticket, "0/live.m3u8"))
			checkReload(t, "0/live.m3u8", previous, current)
			previous = current
			time.Sleep(feedtest.SegmentDuration)
			appendEntry(source, media.ContainerMPEGTS, 0, 0, 1, 2)
		}
	})
}

// A URL spans several streams if steering has not found the end of the first.
func TestClippedReplayOfSeveralStreamsKeepsItsNumbers(t *testing.T) {
	for _, isPulled := range []bool{false, true} {
		t.Run(fmt.Sprint("isPulled=", isPulled), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				source := feedtest.NewSource()
				appendStream(source, media.ContainerMPEGTS, 1)
				appendStream(source, media.ContainerMPEGTS, 1)
				liveEnd := appendEntry(source, media.ContainerMPEGTS, 2).GetEnd()
				edge := startEdgeWithCDN(t, source)
				ticket, target, previous := edge.issueTicket(), fmt.Sprintf("0/replay.m3u8?replay=%v&live_end=%[1]v", liveEnd), parsedPlaylist{}
				getPlaylist := func() string { return edge.getText(ticket, target, ffmpegFields...) }
				if isPulled {
					target = fmt.Sprintf("0/undated-replay-0-2-%d.m3u8", time.Now().Unix())
					getPlaylist = func() string { return edge.sendPull(path.Join(testChannel, target)).Body.String() }
				}
				for range 6 {
					current := parsePlaylist(getPlaylist())
					checkReload(t, target, previous, current)
					previous = current
					edge.getText(ticket, "0/"+current.files[0].uri, ffmpegFields...)
					time.Sleep(feedtest.SegmentDuration)
				}
			})
		})
	}
}

// reloadAfterExpiry returns ffmpeg's playlist at target before and after the expiry of the entries below firstSequence.
func reloadAfterExpiry(t *testing.T, source *feedtest.Source, target string, firstSequence uint64) (before, after parsedPlaylist) {
	edge := startTestEdge(t, source, ampleCapacity)
	ticket := edge.issueTicket()
	before = parsePlaylist(edge.getText(ticket, target, ffmpegFields...))
	source.ExpireBefore(testChannel, firstSequence)
	time.Sleep(20 * time.Second)
	return before, parsePlaylist(edge.getText(ticket, target, ffmpegFields...))
}

func TestReplayThatAChangeOfContainerHasEndedStaysEndedAfterItsExpiry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestSource(3, media.ContainerFMP4)
		for range 20 {
			appendEntry(source, media.ContainerMPEGTS, 1)
		}
		edge := startTestEdge(t, source, ampleCapacity)
		ticket := edge.issueTicket()
		if !parsePlaylist(edge.getText(ticket, "0/replay.m3u8?replay=6s&live_end=6s")).hasEnded {
			t.Fatal("the replay has not ended at the change of container")
		}
		source.ExpireBefore(testChannel, 8)
		time.Sleep(20 * time.Second)
		edge.expectStatus(ticket, "0/replay.m3u8?replay=6s&live_end=6s", http.StatusNotFound)
		edge.expectStatus(ticket, "0/replay-0-0.m3u8", http.StatusNotFound)
		edge.expectStatus(ticket, "0/replay.m3u8?replay=2s&live_end=8s", http.StatusOK)
		edge.expectStatus(ticket, "0/replay-1-1.m3u8", http.StatusOK)
	})
}

func TestExpiryDoesNotMoveTheStartOfLateAudioBackwards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		encoder := randomEncoder{random: rand.New(rand.NewPCG(1, 0)), source: feedtest.NewSource()}
		for range 30 {
			encoder.saveEntry(feedtest.SegmentDuration, encoder.end, false)
		}
		before, after := reloadAfterExpiry(t, encoder.source, presentation.FormatTrackID(&media.Track{Name: "en"})+"/replay.m3u8?replay=51s&live_end=60s", 5)
		if after.firstNumber < before.firstNumber {
			t.Errorf("the media sequence number has decreased from %d to %d", before.firstNumber, after.firstNumber)
		}
	})
}
