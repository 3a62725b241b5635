package hls

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/dashformat"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

func (e *testEdge) saveSession(ticketText string) []byte {
	request := httptest.NewRequest(http.MethodGet, "/", nil)
	opened := testutil.RequireValue(e.getTicket(ticketText, time.Now()))
	r := &mediaRequest{Request: request, ticket: opened, session: e.sessions.getSession(newSessionKey(&opened.Ticket))}
	return r.appendSession(nil)
}

func TestRestoredSessionRepeatsItsNewestPlaylist(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestSource(4, media.ContainerMPEGTS)
		former := startTestEdge(t, source, 150_000)
		ticket := former.issueTicket()
		former.getText(ticket, "2/live.m3u8")
		older := former.saveSession(ticket)
		time.Sleep(2 * time.Second)
		appendEntry(source, media.ContainerMPEGTS, 0)
		synctest.Wait()
		expected := former.getText(ticket, "2/live.m3u8")
		newer := former.saveSession(ticket)
		for _, states := range [][][]byte{{older, newer}, {newer, older}} {
			next := startTestEdge(t, source, ampleCapacity)
			next.cipher = former.cipher
			for _, state := range states {
				next.RestoreSession(httptest.NewRequest(http.MethodGet, "/", nil), state)
			}
			if count := next.options.Ledger.GetLoad().ViewerCount; count != 1 {
				t.Errorf("the edge has %d viewers, expected 1", count)
			}
			if actual := next.getText(ticket, "2/live.m3u8"); actual != expected || !strings.HasSuffix(actual, "\n../0/5.ts\n") {
				t.Errorf("got:\n%s\nexpected the lowest rendition in:\n%s", actual, expected)
			}
		}
	})
}

func TestOnlyRecentSessionsAreRestoredAndWithinTheCap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestSource(2, media.ContainerMPEGTS)
		former, next := startTestEdge(t, source, ampleCapacity), startTestEdge(t, source, ampleCapacity)
		next.cipher = former.cipher
		next.options.Ledger.SetLimits(ampleCapacity, 2)
		saveNewSession := func() []byte {
			ticket := former.issueTicket()
			former.getText(ticket, "0/live.m3u8")
			return former.saveSession(ticket)
		}
		expectCount := func(expected int, states ...[]byte) {
			t.Helper()
			for _, state := range states {
				next.RestoreSession(httptest.NewRequest(http.MethodGet, "/", nil), state)
			}
			if count := next.options.Ledger.GetLoad().ViewerCount; count != expected {
				t.Errorf("the edge has %d viewers, expected %d", count, expected)
			}
		}
		departed := saveNewSession()
		time.Sleep(testIdleTimeout)
		recent := saveNewSession()
		expectCount(0, departed, nil, recent[:len(recent)-1], append([]byte{savedSessionVersion + 1}, recent[1:]...))
		expectCount(2, recent, saveNewSession(), saveNewSession())
	})
}

func TestRestoredConnectionKeepsTheLeastRateOfItsPath(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestSource(2, media.ContainerMPEGTS)
		former, next := startTestEdge(t, source, ampleCapacity), startTestEdge(t, source, ampleCapacity)
		next.cipher = former.cipher
		ticket := former.issueTicket()
		former.getText(ticket, "0/live.m3u8")
		path := *former.pathObserver.Load()
		path.ObservePath(viewerhttp.PathMeasurement{AcknowledgedLength: 500_000, PacketLength: 1500, BacklogDuration: time.Second})
		next.RestoreSession(httptest.NewRequest(http.MethodGet, "/", nil), former.saveSession(ticket))
		testutil.ExpectNear(t, "MinRate", (*next.pathObserver.Load()).GetPathLimits().MinRate, max(path.GetPathLimits().MinRate, 1000), 1)
	})
}

func TestNewViewerDoesNotTakeTheSlotOfAnInheritedSession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestSource(2, media.ContainerMPEGTS)
		former, next := startTestEdge(t, source, ampleCapacity), startTestEdge(t, source, ampleCapacity)
		next.cipher = former.cipher
		next.options.Ledger.SetLimits(ampleCapacity, 1)
		ticket := former.issueTicket()
		former.getText(ticket, "0/live.m3u8")
		next.InheritSession(former.saveSession(ticket))
		next.expectStatus(former.issueTicket(), "0/live.m3u8", http.StatusTooManyRequests)
		next.expectStatus(ticket, "0/live.m3u8", http.StatusOK)
	})
}

func TestSavedListingKeepsTheFormatOfVersion1(t *testing.T) {
	saved := &listing{newestSequence: 300}
	saved.substitutes[0], saved.grants[0], saved.substitutes[1], saved.grants[1] = 2, 3, 9, 1
	expected := append([]byte{0, 0xac, 2, 0x23, 0x91, 1}, make([]byte, maxLiveWindowLength-2)...)
	var absent, decoded *listing
	var encoder stateCodec
	encoder.codeListing(&absent)
	encoder.codeListing(&saved)
	decoder := stateCodec{data: expected, isDecoding: true}
	decoder.codeListing(&absent)
	decoder.codeListing(&decoded)
	if !slices.Equal(encoder.data, expected) || decoder.hasFailed || absent != nil || *decoded != *saved {
		t.Errorf("encoded %x and decoded %v, expected %x and %v", encoder.data, decoded, expected, saved)
	}
}

func TestRestoredDASHViewerGetsTheInitSectionOfItsRendition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		encoder := newDASHEncoder(3)
		former, next := startDASHEdge(t, encoder, 600_000), startDASHEdge(t, encoder, ampleCapacity)
		next.cipher = former.cipher
		ticket := former.issueTicket()
		parsed, _ := former.getMPD(ticket, former.formatMPDName(dashformat.Live, 0, 0))
		segments := parsed.listSegments("2")
		if body := former.getText(ticket, segments[1].uri); !strings.HasPrefix(body, formatInitSection(1, 1)) {
			t.Fatalf("the full edge has sent %.20q, expected a substitute with its initialization section", body)
		}
		next.RestoreSession(httptest.NewRequest(http.MethodGet, "/", nil), former.saveSession(ticket))
		if body := next.getText(ticket, segments[2].uri); !strings.HasPrefix(body, formatInitSection(2, 1)) {
			t.Errorf("the next process has sent %.20q, expected the initialization section of rendition 2", body)
		}
	})
}
