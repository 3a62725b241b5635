package hls

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestScriptPlayerSkipsTheBacklogOfAPauseThatItsReplayKeeps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestSource(20, media.ContainerMPEGTS)
		edge := startEdgeWithCDN(t, source)
		ticket, pullPath := edge.issueTicket(), edge.findLivePullPath()
		time.Sleep(4 * feedtest.SegmentDuration)
		for _, interval := range []time.Duration{0, 0, 1500 * time.Millisecond, 0} {
			time.Sleep(interval)
			appendEntry(source, media.ContainerMPEGTS, 0)
		}
		for newest := 24; newest < 34; newest++ {
			synctest.Wait()
			for text, expected := range map[string]int{
				edge.getText(ticket, "0/live.m3u8"):               max(23, newest-5),
				edge.sendPull(pullPath).Body.String():             max(23, newest-5),
				edge.getText(ticket, "0/live.m3u8", "Origin", ""): newest - 5,
				edge.getText(ticket, "0/replay.m3u8"):             1,
			} {
				if playlist := parsePlaylist(text); playlist.firstNumber != expected || len(playlist.files) != newest+1-expected {
					t.Errorf("expected the segments %d to %d in\n%s", expected, newest, text)
				}
			}
			time.Sleep(feedtest.SegmentDuration)
			appendEntry(source, media.ContainerMPEGTS, 0)
		}
	})
}

func TestHeldReloadWaitsForTheWholeBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestSource(6, media.ContainerMPEGTS)
		edge := startTestEdge(t, source, ampleCapacity)
		ticket := edge.issueTicket()
		edge.getText(ticket, "0/6.ts")
		time.Sleep(3 * time.Second)
		edge.getText(ticket, "0/live.m3u8")
		time.Sleep(time.Second)
		for index := range 4 {
			time.AfterFunc(4*time.Second+time.Duration(index)*300*time.Millisecond, func() { appendEntry(source, media.ContainerMPEGTS, 0) })
		}
		expectListing(t, startTagPattern.ReplaceAllString(edge.getText(ticket, "0/live.m3u8"), ""), "MEDIA-SEQUENCE:9 9.ts 10.ts")
	})
}

func TestBuiltInPlayerSkipsTheBacklogOfAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestSource(6, media.ContainerMPEGTS)
		time.Sleep(5 * feedtest.SegmentDuration)
		for range 5 {
			appendEntry(source, media.ContainerMPEGTS, 0)
		}
		edge := startTestEdge(t, source, ampleCapacity)
		testutil.ExpectFailure(t, "built-in-player-stays-behind-after-pause", `continues with`, func() error {
			if strings.Contains(edge.getText(edge.issueTicket(), "0/live.m3u8", "Origin", ""), "\n7.ts\n") {
				return errors.New("the player continues with segment 7, five segments behind the live point")
			}
			return nil
		})
	})
}

func TestScriptPlayerDoesNotJumpToJustBeforeADiscontinuity(t *testing.T) {
	// Each element holds, for each entry between the pause and the discontinuity, the renditions that are filler.
	for _, burst := range [][][]int{{nil, nil}, {nil, {0, 1, 2}, {0, 1, 2}}} {
		synctest.Test(t, func(t *testing.T) {
			source := newTestSource(6, media.ContainerMPEGTS)
			time.Sleep(10 * feedtest.SegmentDuration)
			for _, fillerIndices := range burst {
				appendFiller(source, fillerIndices...)
			}
			expected := int(appendEntry(source, media.ContainerMPEGTS, 1).Sequence) - 5
			edge := startTestEdge(t, source, ampleCapacity)
			if actual := parsePlaylist(edge.getText(edge.issueTicket(), "0/live.m3u8")).firstNumber; actual != expected {
				t.Errorf("the playlist begins at %d after the burst %v, expected %d", actual, burst, expected)
			}
		})
	}
}

func TestScriptPlayerDoesNotJumpToJustBeforeAStepInTheDates(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestSource(6, media.ContainerMPEGTS)
		entry, pauseStart := *source.GetWindow().ListRecent(testChannel)[0], time.Now()
		time.Sleep(22 * time.Second)
		for _, offset := range []time.Duration{0, 2 * time.Second, 20 * time.Second} {
			entry.SavedAt, entry.ProgramTime = time.Now(), pauseStart.Add(offset)
			source.Append(entry)
		}
		edge := startTestEdge(t, source, ampleCapacity)
		if actual := parsePlaylist(edge.getText(edge.issueTicket(), "0/live.m3u8")).firstNumber; actual != 4 {
			t.Errorf("the playlist begins at %d, expected 4", actual)
		}
	})
}
