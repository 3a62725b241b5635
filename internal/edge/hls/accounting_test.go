package hls

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/overflow"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestPlayerThatOnlyReloadsItsPlaylistHoldsOnlyItsFloor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startTestEdge(t, newTestSource(3, media.ContainerMPEGTS), ampleCapacity)
		ticket := edge.issueTicket()
		for range 10 {
			edge.expectStatus(ticket, "2/live.m3u8", http.StatusOK)
			time.Sleep(time.Second)
		}
		if load := edge.options.Ledger.GetLoad(); load.ViewerCount != 1 || load.Granted != load.Floor {
			t.Errorf("got %+v, expected one viewer at its floor", load)
		}
		edge.expectStatus(ticket, "2/3.ts", http.StatusOK)
		if granted := edge.options.Ledger.GetLoad().Granted; granted < float64(testBitrates[2]) {
			t.Errorf("%v is granted after a segment, expected at least %d", granted, testBitrates[2])
		}
	})
}

func TestOpenSessionEndsWhenItsTicketKeyIsRetired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startTestEdge(t, newTestSource(3, media.ContainerMPEGTS), ampleCapacity)
		ticket := edge.issueTicket()
		edge.expectStatus(ticket, "0/2.ts", http.StatusOK)
		edge.cipher = testutil.RequireValue(auth.NewTicketCipher([][]byte{bytes.Repeat([]byte{1}, auth.MinKeyLength)}))
		edge.expectStatus(ticket, "0/3.ts", http.StatusForbidden)
	})
}

func TestReplayPullsLeaveRoomForViewersAndLivePulls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity, entryCount = 4e6, 40
		edge := startTestEdge(t, newTestSource(entryCount, media.ContainerMPEGTS), capacity)
		edge.cdn = &overflow.CDN{PullKey: "key"}
		edge.expectStatus(edge.issueTicket(), "0/live.m3u8", http.StatusOK)
		pullSegment := func(sequence int) *httptest.ResponseRecorder {
			recorder, request := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, fmt.Sprintf("/cdn/final/2/%d.ts", sequence), nil)
			request.Header.Set("Spillway-Pull-Key", edge.cdn.PullKey)
			edge.ServeHTTP(recorder, request)
			return recorder
		}
		first, second, live := pullSegment(1), pullSegment(2), pullSegment(entryCount)
		if first.Code != http.StatusOK || second.Code != http.StatusServiceUnavailable || second.Header().Get("Cache-Control") != "no-store" || live.Code != http.StatusOK {
			t.Errorf("statuses %d, %d with %v, and %d; expected only the second replay pull to be refused, with no-store", first.Code, second.Code, second.Header(), live.Code)
		}
		edge.options.Ledger.AdvanceTime(time.Second)
		if status := pullSegment(2).Code; status != http.StatusOK {
			t.Errorf("status %d a second later, expected 200", status)
		}
	})
}

func TestSessionOutlastsAReloadAfterTheTargetDurationRises(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const targetDuration = 10 * time.Second
		source := newTestSource(3, media.ContainerMPEGTS)
		edge := startTestEdge(t, source, ampleCapacity)
		ticket := edge.issueTicket()
		edge.expectStatus(ticket, "0/live.m3u8", http.StatusOK)
		source.Append(media.Entry{
			Channel: testChannel, Duration: targetDuration, TargetDuration: targetDuration,
			Container: media.ContainerMPEGTS, Renditions: []media.Rendition{{Bitrate: testBitrates[0]}},
		}, []byte("segment"))
		time.Sleep(time.Second)
		edge.expectStatus(ticket, "0/live.m3u8", http.StatusOK)
		if time.Sleep(targetDuration); edge.options.Ledger.GetLoad().ViewerCount != 1 {
			t.Error("the session ended between two reloads")
		}
	})
}
