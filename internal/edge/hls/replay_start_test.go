package hls

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// issueTicketWithClockOffset is issueTicket for a steering node whose wall clock is ahead by offset.
func (e *testEdge) issueTicketWithClockOffset(offset time.Duration) string {
	ticket := &auth.Ticket{Session: 1, Channel: testChannel, IssuedAt: time.Now().Add(offset), ExpiresAt: time.Now().Add(time.Hour), Candidates: []wire.EdgeID{primaryID}}
	return hlsformat.SealTicket(e.cipher, ticket, ticket.ExpiresAt)
}

func (e *testEdge) expectLastFile(ticket, target, expected string, fields ...string) {
	e.t.Helper()
	if files := parsePlaylist(e.getText(ticket, target, fields...)).files; files[len(files)-1].uri != expected {
		e.t.Errorf("%s ends with %s, expected %s", target, files[len(files)-1].uri, expected)
	}
}

// replayTarget starts at the first of 40 entries.
const replayTarget = "0/replay.m3u8?replay=80s&live_end=80s"

func TestPinnedReplayDoesNotDependOnTheClockOfSteering(t *testing.T) {
	for _, offset := range []time.Duration{0, -40 * time.Second, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			source := newTestSource(40, media.ContainerMPEGTS)
			first, successor := startTestEdge(t, source, ampleCapacity), startTestEdge(t, source, ampleCapacity)
			successor.cipher = first.cipher
			ticket := first.issueTicketWithClockOffset(offset)
			first.expectLastFile(ticket, replayTarget, "3.ts", chromiumFields...)
			first.expectStatus(ticket, "0/1.ts", http.StatusOK)
			first.expectLastFile(ticket, replayTarget, "4.ts", chromiumFields...)
			for range 20 {
				time.Sleep(feedtest.SegmentDuration)
				appendEntry(source, media.ContainerMPEGTS, 0)
			}
			synctest.Wait()
			// The successor knows only that the join has preceded the next save.
			expected := "23.ts"
			if offset == 0 {
				expected = "24.ts"
			}
			successor.expectLastFile(ticket, replayTarget, expected, chromiumFields...)
		})
	}
}

func TestPinnedReplayContinuesInANewSessionSoonAfterItsJoin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startTestEdge(t, newTestSource(40, media.ContainerMPEGTS), ampleCapacity)
		ticket := edge.issueTicket()
		edge.expectLastFile(ticket, replayTarget, "3.ts", ffmpegFields...)
		time.Sleep(feedtest.SegmentDuration)
		// A new player on a slow link can need this long for the playlists of all variants.
		edge.expectLastFile(ticket, "1"+replayTarget[1:], "3.ts", ffmpegFields...)
		edge.expectLastFile(ticket, replayTarget, "40.ts", ffmpegFields...)
	})
}

func TestReplayOfChromiumCountsFromItsFirstSegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startTestEdge(t, newTestSource(40, media.ContainerMPEGTS), ampleCapacity)
		ticket := edge.issueTicket()
		time.Sleep(feedtest.SegmentDuration)
		edge.expectLastFile(ticket, replayTarget, "3.ts", chromiumFields...)
		time.Sleep(feedtest.SegmentDuration)
		edge.expectStatus(ticket, "0/1.ts", http.StatusOK)
		edge.expectLastFile(ticket, replayTarget, "4.ts", chromiumFields...)
	})
}

func TestRestoredPinnedReplayKeepsItsWholeAudioPlaylist(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := feedtest.NewSource()
		for range 8 {
			appendLanguages(source, "en", "es")
		}
		former, next := startTestEdge(t, source, ampleCapacity), startTestEdge(t, source, ampleCapacity)
		next.cipher = former.cipher
		ticket := former.issueTicket()
		former.expectStatus(ticket, "0/1.bin", http.StatusOK)
		next.RestoreSession(httptest.NewRequest(http.MethodGet, "/", nil), former.saveSession(ticket))
		next.expectLastFile(ticket, presentation.FormatTrackID(&media.Track{Name: "en"})+"/replay.m3u8?replay=8s&live_end=8s", "8.bin", ffmpegFields...)
	})
}

func TestPausedChromiumKeepsItsPlayheadInTheNextProcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestSource(40, media.ContainerMPEGTS)
		former, next := startTestEdge(t, source, ampleCapacity), startTestEdge(t, source, ampleCapacity)
		next.cipher = former.cipher
		ticket := former.issueTicket()
		former.expectLastFile(ticket, replayTarget, "3.ts", chromiumFields...)
		state := former.saveSession(ticket)
		time.Sleep(time.Minute)
		next.RestoreSession(httptest.NewRequest(http.MethodGet, "/", nil), state)
		next.expectLastFile(ticket, replayTarget, "6.ts", chromiumFields...)
	})
}

func TestJoinAfterAResetDoesNotDependOnTheClockOfSteering(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startTestEdge(t, newTestSource(3, media.ContainerMPEGTS), ampleCapacity)
		edge.ResetTimeline(time.Now())
		time.Sleep(time.Second)
		edge.expectStatus(edge.issueTicket(), "0/live.m3u8", http.StatusOK)
		testutil.ExpectFailure(t, "clock-offset-refuses-joins-after-wipe", errForbidden.Error(), func() error {
			_, err := edge.openTicket(edge.issueTicketWithClockOffset(-time.Minute))
			return err
		})
	})
}
