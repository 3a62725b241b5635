package hls

import (
	"bytes"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestTicketInUseExpiresOnTime(t *testing.T) {
	for _, lifetime := range []time.Duration{5 * time.Second, ticketCacheLifetime, ticketCacheLifetime + time.Second, 3*ticketCacheLifetime - 7*time.Second} {
		synctest.Test(t, func(t *testing.T) {
			edge := startTestEdge(t, newTestSource(3, media.ContainerFMP4), ampleCapacity)
			endTime := time.Now().Add(lifetime)
			text := hlsformat.SealTicket(edge.cipher, &auth.Ticket{Channel: testChannel, Candidates: []wire.EdgeID{primaryID}, ExpiresAt: endTime, SessionExpiresAt: endTime}, endTime)
			for ; time.Now().Before(endTime); time.Sleep(time.Second) {
				edge.expectStatus(text, "0/init-0.mp4", http.StatusOK)
			}
			edge.expectStatus(text, "0/init-0.mp4", http.StatusForbidden)
		})
	}
}

func TestTicketIsOpenedOnceUntilItsLastSeconds(t *testing.T) {
	cipher, now := newTestCipher(t), time.Now()
	cache, endTime := ticketCache{cipher: cipher}, now.Add(ticketCacheLifetime/2)
	text := hlsformat.SealTicket(cipher, &auth.Ticket{ExpiresAt: endTime, SessionExpiresAt: endTime}, endTime)
	if first := testutil.RequireValue(cache.getTicket(text, now)); testutil.RequireValue(cache.getTicket(text, now.Add(5*time.Second))) != first {
		t.Error("the ticket was opened again after 5 s")
	}
}

func TestTicketInUseLosesItsRightsAtTheNextRequest(t *testing.T) {
	for name, removeRights := range map[string]func(*testEdge){
		"key": func(e *testEdge) {
			e.cipher = testutil.RequireValue(auth.NewTicketCipher([][]byte{bytes.Repeat([]byte{1}, 32)}))
		},
		"revocation": func(e *testEdge) { e.options.Ledger.IsRevoked = func(string, time.Time) bool { return true } },
		"reset":      func(e *testEdge) { e.ResetTimeline(time.Now().Add(time.Second)) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				edge := startTestEdge(t, newTestSource(3, media.ContainerFMP4), ampleCapacity)
				ticket, targets := edge.issueTicket(), []string{"0/live.m3u8", "0/3.m4s", hlsformat.SteeringFileName}
				for _, target := range append(targets, targets...) {
					edge.expectStatus(ticket, target, http.StatusOK)
				}
				synctest.Wait()
				removeRights(edge)
				for _, target := range targets {
					edge.expectStatus(ticket, target, http.StatusForbidden)
				}
			})
		})
	}
}
