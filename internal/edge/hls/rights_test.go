package hls

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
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
