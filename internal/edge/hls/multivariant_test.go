package hls

import (
	"net/http"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/testutil/media3test"
)

func TestPlacedURLIsPlacedAgainWhenLateOrAFallback(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestSource(6, media.ContainerMPEGTS)
		primary, backup := startTestEdge(t, source, ampleCapacity), startEdgeWithID(t, source, ampleCapacity, backupID)
		primary.placement, backup.placement = []wire.Candidate{spareEdge}, []wire.Candidate{spareEdge}
		placed := hlsformat.Multivariant{MaxBitrate: testBitrates[1]}
		placed.IssueTicket(primary.cipher, &auth.Ticket{Channel: testChannel, Subject: "alice", IssuedAt: time.Now(), ExpiresAt: time.Now().Add(time.Minute)},
			[]wire.Candidate{{ID: primaryID, HTTPSHost: "primary.test"}, {ID: backupID, HTTPSHost: "backup.test"}})
		_, target, _ := strings.Cut(placed.BuildPlacement().URL, placed.Ticket+"/")
		expectPrimary := func(edge *testEdge, expected wire.Candidate) {
			t.Helper()
			playlist := edge.getText(placed.Ticket, target)
			testutil.RequireSuccess(t, media3test.CheckMultivariant(playlist))
			match := regexp.MustCompile(`\nhttps://([^/]+)/hls/([^/]+)/0/`).FindStringSubmatch(playlist)
			ticket := testutil.RequireValue(edge.openTicket(match[2]))
			if match[1] != expected.HTTPSHost || ticket.Candidates[0] != expected.ID || ticket.Subject != "alice" || !strings.Contains(playlist, "/1/live") || strings.Contains(playlist, "/2/live") {
				t.Errorf("expected two renditions on %+v, got ticket %+v and\n%s", expected, ticket, playlist)
			}
		}
		expectPrimary(primary, placed.Edges[0])
		expectPrimary(backup, spareEdge)
		primary.expectStatus(placed.Ticket, strings.Replace(target, "backup.test", "other.test", 1), http.StatusForbidden)
		time.Sleep(placementLifetime + time.Second)
		expectPrimary(primary, spareEdge)
		primary.placement = nil
		expectPrimary(primary, placed.Edges[0])
		primary.isRevoked = true
		primary.expectStatus(placed.Ticket, target, http.StatusForbidden)
		primary.isRevoked = false
		if count := primary.arrivalCount.Load(); count != 0 {
			t.Errorf("%d viewers were admitted before a media request", count)
		}
		time.Sleep(time.Minute)
		primary.expectStatus(placed.Ticket, target, http.StatusForbidden)
	})
}

func TestViewerFailsOverUntilItsSessionEnds(t *testing.T) {
	for sessionLifetime, hasClaim := range map[time.Duration]bool{10 * time.Minute: true, 4 * time.Hour: false} {
		synctest.Test(t, func(t *testing.T) {
			ticket, placed := auth.Ticket{Channel: testChannel, IssuedAt: time.Now(), ExpiresAt: time.Now().Add(time.Minute)}, hlsformat.Multivariant{}
			if hasClaim {
				ticket.SessionExpiresAt = time.Now().Add(sessionLifetime)
			}
			placed.IssueTicket(newTestCipher(t), &ticket, []wire.Candidate{{ID: primaryID}, {ID: backupID}})
			time.Sleep(sessionLifetime - time.Minute)
			backup := startEdgeWithID(t, newTestSource(2, media.ContainerMPEGTS), ampleCapacity, backupID)
			backup.failedEdge.Store(uint64(primaryID))
			if priority := backup.getManifest(placed.Ticket, "").Priority; !strings.HasPrefix(priority[0], hlsformat.FormatPathwayID(backupID)) {
				t.Errorf("priority %v after the token's expiry, expected the backup first", priority)
			}
			backup.expectStatus(placed.Ticket, "0/2.ts", http.StatusOK)
			time.Sleep(2 * time.Minute)
			backup.expectStatus(placed.Ticket, "0/2.ts", http.StatusForbidden)
			backup.expectStatus(placed.Ticket, hlsformat.SteeringFileName, http.StatusForbidden)
		})
	}
}
