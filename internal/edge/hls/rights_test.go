package hls

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

func TestBlockingReloadOfARevokedViewerEndsWithTheReason(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, revocationTime := newTestSource(2, media.ContainerMPEGTS), time.Now().Add(time.Second)
		edge := startTestEdge(t, source, 10e6)
		edge.options.Ledger.IsRevoked = func(_ string, now time.Time) bool { return !now.Before(revocationTime) }
		time.AfterFunc(time.Until(revocationTime), func() {
			edge.options.Ledger.EvictExpired(revocationTime)
			appendEntry(source, media.ContainerMPEGTS, 0)
		})
		response := edge.sendRequest(edge.issueTicket(), "0/live.m3u8?_HLS_msn=3", "Accept-Encoding", "gzip")
		if response.Code != http.StatusForbidden || response.Header().Get(wire.DenialHeader) != "revoked" || response.Header().Get("Content-Encoding") != "" {
			t.Errorf("got status %d with the header %v", response.Code, response.Header())
		}
	})
}

func TestSessionThatTakesOnlyAudioCountsTowardItsLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startTestEdge(t, newTestSource(2, media.ContainerMPEGTS), 10e6)
		ticket, directory := edge.issueTicket(), presentation.FormatTrackID(&media.Track{Name: "en"})
		for range 6 {
			edge.sendRequest(ticket, directory+"/2-0.ts")
			time.Sleep(2 * time.Second)
		}
		if records := edge.options.Ledger.AppendSessionRecords(nil, edge.GetTime(), time.Now(), true); len(records) != 1 {
			t.Errorf("got the records %v, expected one", records)
		}
	})
}

func TestRetriesOfADeniedPlayerDoNotKeepItsSession(t *testing.T) {
	for _, target := range []string{"0/live.m3u8", "0/2.ts", "steering.json"} {
		synctest.Test(t, func(t *testing.T) {
			edge := startTestEdge(t, newTestSource(2, media.ContainerMPEGTS), 10e6)
			ticket := edge.issueTicket()
			edge.expectStatus(ticket, "0/live.m3u8", http.StatusOK)
			edge.options.Ledger.IsRevoked = func(string, time.Time) bool { return true }
			for range 10 {
				edge.expectStatus(ticket, target, http.StatusForbidden)
				if edge.hasObserver.Load() {
					(*edge.pathObserver.Load()).ObservePath(viewerhttp.PathMeasurement{AcknowledgedLength: 300, PacketLength: 1500})
				}
				time.Sleep(time.Second)
			}
			synctest.Wait()
			if !edge.sessions.listSessions()[0].isIdle {
				t.Errorf("GET %s: the session is open 10 s after the first denial", target)
			}
		})
	}
}
