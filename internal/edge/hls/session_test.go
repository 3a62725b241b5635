package hls

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/edge/admission"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

const testIdleTimeout = idleSegmentCount * feedtest.SegmentDuration

// blockedWriter accepts no byte until isReleased is closed.
type blockedWriter struct {
	*httptest.ResponseRecorder
	isReleased chan struct{}
}

func (w blockedWriter) Write(data []byte) (int, error) {
	<-w.isReleased
	return w.ResponseRecorder.Write(data)
}

func (e *testEdge) startBlockedDownload() blockedWriter {
	writer := blockedWriter{httptest.NewRecorder(), make(chan struct{})}
	go e.ServeHTTP(writer, httptest.NewRequest(http.MethodGet, hlsformat.PathPrefix+e.issueTicket()+"/2/2.ts", nil))
	time.Sleep(time.Second)
	return writer
}

func TestSessionKeepsItsSlotUntilItsResponseIsSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startTestEdge(t, newTestSource(2, media.ContainerMPEGTS), ampleCapacity)
		edge.options.Ledger.SetLimits(ampleCapacity, 1)
		writer := edge.startBlockedDownload()
		time.Sleep(testIdleTimeout + time.Second)
		edge.expectStatus(edge.issueTicket(), "0/live.m3u8", http.StatusTooManyRequests)
		close(writer.isReleased)
		// The kernel sends the rest.
		for range testIdleTimeout/time.Second + 1 {
			time.Sleep(time.Second)
			(*edge.pathObserver.Load()).ObservePath(viewerhttp.PathMeasurement{AcknowledgedLength: 50_000, PacketLength: 1500})
		}
		edge.expectStatus(edge.issueTicket(), "0/live.m3u8", http.StatusTooManyRequests)
		time.Sleep(testIdleTimeout + time.Second)
		edge.expectStatus(edge.issueTicket(), "0/live.m3u8", http.StatusOK)
	})
}

func TestEvictionEndsResponse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startTestEdge(t, newTestSource(2, media.ContainerMPEGTS), 10e6)
		writer := edge.startBlockedDownload()
		edge.options.Ledger.Evict(1, wire.RefusalFull)
		close(writer.isReleased)
		time.Sleep(time.Second)
		synctest.Wait()
		if length := writer.Body.Len(); length > max(edge.GetMaxWriteLength(), minChunkLength) {
			t.Errorf("the evicted viewer received %d bytes, expected only the write that had begun", length)
		}
	})
}

func TestListedURISurvivesIdleTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startTestEdge(t, newTestSource(2, media.ContainerMPEGTS), 150_000)
		ticket := edge.issueTicket()
		for range 2 {
			if text := edge.getText(ticket, "2/live.m3u8"); !strings.HasSuffix(text, "\n../0/2.ts\n") {
				t.Errorf("expected the last URI ../0/2.ts:\n%s", text)
			}
			edge.options.Ledger.SetLimits(ampleCapacity, testMaxViewers)
			time.Sleep(testIdleTimeout + time.Second)
		}
		time.Sleep(feed.WindowLength * feedtest.SegmentDuration)
		if !edge.sessions.isEmpty() {
			t.Error("the session outlives its listed entries")
		}
	})
}

func TestRefusedPlayerStepsDownOneVariantPerSegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startTestEdge(t, newTestSource(4, media.ContainerMPEGTS), ampleCapacity)
		ticket := edge.issueTicket()
		edge.expectStatus(ticket, "2/1.ts", http.StatusOK)
		edge.options.Ledger.Open(admission.Request{Floor: 0.9 * ampleCapacity})
		edge.getText(ticket, "0/replay.m3u8")
		edge.expectStatus(ticket, "2/2.ts", http.StatusTooManyRequests)
		edge.expectStatus(ticket, "1/2.ts", http.StatusOK)
		edge.expectStatus(ticket, "2/3.ts", http.StatusTooManyRequests)
		edge.expectStatus(ticket, "1/3.ts", http.StatusTooManyRequests)
		edge.expectStatus(ticket, "0/3.ts", http.StatusOK)
	})
}

func TestNewEdgeWaitsForItsTimeline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := feedtest.NewSource()
		edge := startTestEdge(t, source, ampleCapacity)
		time.AfterFunc(time.Second, func() { appendEntry(source, media.ContainerMPEGTS, 0) })
		edge.expectStatus(edge.issueTicket(), "0/live.m3u8", http.StatusOK)
		emptyEdge := startTestEdge(t, feedtest.NewSource(), ampleCapacity)
		emptyEdge.expectStatus(emptyEdge.issueTicket(), "0/live.m3u8", http.StatusTooManyRequests)
	})
}

func TestGapHasAnEmptyBody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestSource(1, media.ContainerMPEGTS)
		appendEntry(source, media.ContainerMPEGTS, 0, 1)
		edge := startTestEdge(t, source, ampleCapacity)
		if header := edge.expectStatus(edge.issueTicket(), "1/2.ts", http.StatusOK).Header(); header.Get("Content-Length") != "0" || header.Get("Cache-Control") != "" {
			t.Errorf("header %v, expected a length of 0 and no lifetime, because a late segment may fill the gap", header)
		}
	})
}

func TestScriptPlayerGetsALowerRenditionInPlaceOfAGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestSource(1, media.ContainerMPEGTS)
		late := appendEntry(source, media.ContainerMPEGTS, 0, 1, 2)
		appendEntry(source, media.ContainerMPEGTS, 0, 2)
		appendEntry(source, media.ContainerMPEGTS, 0, 0, 1, 2)
		// No segment shows the layout of rendition 2 after this discontinuity.
		appendEntry(source, media.ContainerMPEGTS, 1, 2)
		edge := startTestEdge(t, source, ampleCapacity)
		const expected = "MEDIA-SEQUENCE:1 1.ts ../0/2.ts ../1/3.ts GAP 4.ts GAP 5.ts"
		ticket := edge.issueTicket()
		expectListing(t, startTagPattern.ReplaceAllString(edge.getText(ticket, "2/live.m3u8"), ""), expected)
		source.AddLateSegment(late, 2, []byte("late"))
		synctest.Wait()
		for _, ticket := range []string{ticket, edge.issueTicket()} {
			expectListing(t, startTagPattern.ReplaceAllString(edge.getText(ticket, "2/live.m3u8"), ""), expected)
		}
	})
}

func TestVLCIsListedAGapOnlyWithTheMediaAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestSource(1, media.ContainerMPEGTS)
		appendEntry(source, media.ContainerMPEGTS, 0, 0)
		edge := startTestEdge(t, source, ampleCapacity)
		ticket := edge.issueTicket()
		expectPlaylist := func(userAgent, lastURI string, gapCount int) {
			t.Helper()
			text := edge.sendRequest(ticket, "0/live.m3u8", "User-Agent", userAgent, "Accept-Encoding", "").Body.String()
			if !strings.HasSuffix(text, "\n"+lastURI+"\n") || strings.Count(text, "#EXT-X-GAP") != gapCount {
				t.Errorf("%s: expected %d gaps and the last URI %s:\n%s", userAgent, gapCount, lastURI, text)
			}
		}
		expectPlaylist("Lavf/59", "2.ts", 1)
		expectPlaylist("VLC/3.0", "1.ts", 0)
		appendEntry(source, media.ContainerMPEGTS, 0)
		synctest.Wait()
		expectPlaylist("VLC/3.0", "3.ts", 1)
	})
}

func TestPlayerWithOneInitSectionKeepsItsRenditionWhileItsFloorFits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity = 10e6
		source := newTestSource(2, media.ContainerFMP4)
		edge := startTestEdge(t, source, capacity)
		edge.admitAtTopRendition(30)
		ticket, floor := edge.issueTicket(), edge.options.Ledger.GetLoad().Floor
		expectSegmentStatus := func(name string, expected int) {
			t.Helper()
			if text := edge.sendRequest(ticket, "2/live.m3u8", "Origin", "", "User-Agent", "Lavf/59", "Accept-Encoding", "").Body.String(); strings.Contains(text, "../") || !strings.Contains(text, name) {
				t.Errorf("expected %s and no other rendition:\n%s", name, text)
			}
			if status := edge.sendRequest(ticket, "2/"+name, "Origin", "").Code; status != expected {
				t.Errorf("%s has status %d, expected %d", name, status, expected)
			}
		}
		expectSegmentStatus("2.m4s", http.StatusOK)
		if added := edge.options.Ledger.GetLoad().Floor - floor; added < float64(testBitrates[2]) {
			t.Errorf("the viewer's floor is %v, expected that of its rendition", added)
		}
		edge.options.Ledger.Open(admission.Request{Floor: 0.45 * capacity})
		appendEntry(source, media.ContainerFMP4, 0)
		synctest.Wait()
		expectSegmentStatus("3.m4s", http.StatusServiceUnavailable)
	})
}

func TestReloadOfChromiumWaitsThroughAnEncoderOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestSource(1, media.ContainerMPEGTS)
		edge := startTestEdge(t, source, ampleCapacity)
		ticket := edge.issueTicket()
		time.AfterFunc(time.Minute, func() { appendEntry(source, media.ContainerMPEGTS, 0) })
		for _, expected := range []string{"1.ts\n", "2.ts\n"} {
			if text := edge.getText(ticket, "0/live.m3u8", chromiumFields...); !strings.HasSuffix(text, expected) {
				t.Errorf("expected the playlist to end with %s, got\n%s", expected, text)
			}
		}
	})
}
