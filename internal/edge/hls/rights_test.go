package hls

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/node/clientmap"
	"github.com/bolero-sports/spillway/internal/presentation"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/sessioncount"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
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

func (e *testEdge) sealLimitedTicket(ticket auth.Ticket, maxSessions int, lifetime time.Duration) string {
	ticket.Channel, ticket.Subject, ticket.MaxSessions, ticket.SessionExpiresAt = testChannel, "fan", maxSessions, time.Now().Add(lifetime)
	return hlsformat.SealTicket(e.cipher, &ticket, ticket.SessionExpiresAt)
}

func TestRenewedLimitOutlastsAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startTestEdge(t, newTestSource(2, media.ContainerMPEGTS), 10e6)
		ticket := auth.Ticket{IssuedAt: time.Now(), Candidates: []wire.EdgeID{primaryID}}
		first, renewed := edge.sealLimitedTicket(ticket, 3, time.Hour), edge.sealLimitedTicket(ticket, 1, 2*time.Hour)
		edge.expectStatus(first, "0/live.m3u8", http.StatusOK)
		for _, text := range []string{renewed, first} {
			for range 5 {
				edge.expectStatus(text, "0/2.ts", http.StatusOK)
				time.Sleep(2 * time.Second)
			}
			if records := edge.options.Ledger.AppendSessionRecords(nil, edge.GetTime(), time.Now(), false); len(records) != 1 || records[0].Limit != 1 {
				t.Errorf("got the records %v, expected one with the limit 1", records)
			}
			time.Sleep(8 * time.Second)
		}
	})
}

func TestEdgeThatCanHaveMissedAVerdictAsksForItOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, earlierTime := newTestSource(2, media.ContainerMPEGTS), time.Now().Add(-time.Second)
		edge, inquiryCount := startTestEdge(t, source, 10e6), 0
		edge.options.InquireVerdict = func(ticket *auth.Ticket) {
			if inquiryCount++; ticket.Session%2 == 1 {
				edge.options.Ledger.ApplyVerdicts([]sessioncount.Record{{Subject: ticket.Subject, Session: ticket.Session}})
			}
		}
		time.Sleep(10 * time.Second)
		listed, unlisted, laterTime := []wire.EdgeID{backupID, primaryID}, []wire.EdgeID{backupID}, time.Now().Add(-8*time.Second)
		for name, test := range map[string]struct {
			ticket                               auth.Ticket
			limit, expectedCount, expectedStatus int
		}{
			"denied, on an unlisted edge": {auth.Ticket{Session: 1, IssuedAt: laterTime, Candidates: unlisted}, 1, 1, http.StatusForbidden},
			"honest, on an unlisted edge": {auth.Ticket{Session: 2, IssuedAt: laterTime, Candidates: unlisted}, 1, 1, http.StatusOK},
			"denied, after a restart":     {auth.Ticket{Session: 3, IssuedAt: earlierTime, Candidates: listed}, 1, 1, http.StatusForbidden},
			"failover to a listed edge":   {auth.Ticket{Session: 4, IssuedAt: laterTime, Candidates: listed}, 1, 0, http.StatusOK},
			"join":                        {auth.Ticket{Session: 6, IssuedAt: time.Now(), Candidates: unlisted}, 1, 0, http.StatusOK},
			"without a limit":             {auth.Ticket{Session: 8, IssuedAt: earlierTime, Candidates: unlisted}, 0, 0, http.StatusOK},
		} {
			inquiryCount = 0
			text := edge.sealLimitedTicket(test.ticket, test.limit, time.Hour)
			for range 2 {
				edge.expectStatus(text, "0/live.m3u8", test.expectedStatus)
			}
			if inquiryCount != test.expectedCount {
				t.Errorf("%s: got %d inquiries, expected %d", name, inquiryCount, test.expectedCount)
			}
		}
	})
}

func TestOnlyAViewerThatHasLeftARestrictedNetworkIsRedirected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge, restrictedID := startEdgeWithID(t, newTestSource(2, media.ContainerMPEGTS), 10e6, wire.ComputeEdgeID("site")), wire.ComputeEdgeID("site")
		ticket := edge.issueTicket()
		inside, stationary := httptest.NewRequest(http.MethodGet, hlsformat.PathPrefix+ticket+"/0/live.m3u8", nil), edge.issueTicket()
		inside.RemoteAddr = "10.5.0.5:1234"
		edge.ServeHTTP(httptest.NewRecorder(), inside)
		edge.expectStatus(stationary, "0/live.m3u8", http.StatusOK)
		region := config.Region{Name: "site", IsRestricted: true, ClientPrefixes: []netip.Prefix{netip.MustParsePrefix("10.5.0.0/16")}, Edges: make([]config.EdgeNode, 1)}
		region.Edges[0].Name = "site"
		edge.clients = testutil.RequireValue(clientmap.Load(&config.Config{Regions: []config.Region{region}}, nil))
		if edge.clients.MayUseEdge(restrictedID, netip.MustParseAddr("192.0.2.1")) {
			t.Fatal("the edge is not restricted")
		}
		for _, target := range []string{"0/live.m3u8", "0/2.ts", "0/live.m3u8"} {
			if location := edge.expectStatus(ticket, target, http.StatusMovedPermanently).Header().Get("Location"); !strings.HasPrefix(location, "https://edge-1.test:443/") {
				t.Errorf("GET %s: expected a redirect to the listed edge, got %q", target, location)
			}
			edge.expectStatus(edge.issueTicket(), target, http.StatusForbidden)
			edge.expectStatus(stationary, target, http.StatusForbidden)
			edge.expectStatus(ticket, target, http.StatusForbidden, "Cache-Control", "no-cache")
		}
		edge.expectStatus(ticket, hlsformat.SteeringFileName, http.StatusForbidden)
	})
}

func TestInventedRewindNamesOnTheCDNAreRefusedAndSpareThoseInUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startEdgeWithCDN(t, newLongSource(3*time.Hour))
		edge.options.GetRetention = func(string) time.Duration { return 24 * time.Hour }
		edge.pullBudget.getMaxReservedCount = func() int { return reservedEntriesPerCore }
		isServed := func(minuteCount int) bool {
			return edge.sendPull(fmt.Sprintf("%s/0/dvr-%d.m3u8", testChannel, minuteCount)).Code == http.StatusOK
		}
		startTime, servedCount := time.Now(), 0
		for index := range 400 {
			if index%10 == 0 && !isServed(120) {
				t.Fatalf("the playlist in use is refused after %d invented names", index)
			}
			if isServed(121 + index) {
				servedCount++
			}
		}
		if maxCount := (reservedEntriesPerCore + pulledClipEntryBurst + time.Since(startTime).Seconds()*pulledClipEntryRate) / 3600; float64(servedCount) > maxCount {
			t.Errorf("%d of 400 invented names were served, expected at most %.0f", servedCount, maxCount)
		}
		time.Sleep(2 * reservationLifetime)
		if isServed(1); edge.pullBudget.reservedCount != minReservedCount {
			t.Errorf("%d entries stay reserved after the flood", edge.pullBudget.reservedCount)
		}
	})
}

func TestReservationsFollowACoreCountThatFallsAfterTheStart(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8))
	synctest.Test(t, func(t *testing.T) {
		budget := &startEdgeWithCDN(t, newLongSource(time.Minute)).pullBudget
		for _, coreCount := range []int{8, 1, 1, 4} {
			runtime.GOMAXPROCS(coreCount)
			for index := range 1000 {
				if count := budget.reserveEntries(time.Now(), rewindName{duration: time.Duration(index)}, 4000); count < 0 || count > 4000 {
					t.Fatalf("%d of 4000 entries are unreserved", count)
				}
			}
			if expected := coreCount * reservedEntriesPerCore; budget.reservedCount != expected {
				t.Errorf("%d entries are reserved at GOMAXPROCS = %d, expected %d", budget.reservedCount, coreCount, expected)
			}
		}
	})
}

func TestRewindPlaylistOfAYoungStreamIsChargedForItsEntries(t *testing.T) {
	for _, earlierDuration := range []time.Duration{0, 3 * time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			source := newLongSource(earlierDuration)
			entry := media.Entry{Channel: testChannel, Duration: 2 * time.Second, TargetDuration: 2 * time.Second, Container: media.ContainerMPEGTS}
			for index := range 20 {
				entry.Renditions, entry.IsEnd = []media.Rendition{{Bitrate: testBitrates[0]}}, index == 0
				entry.Discontinuity = uint32(min(index, 1))
				source.Append(entry, []byte("video"))
			}
			edge := startEdgeWithCDN(t, source)
			edge.options.GetRetention = func(string) time.Duration { return 24 * time.Hour }
			edge.pullBudget.getMaxReservedCount = func() int { return reservedEntriesPerCore }
			for index := range 240 {
				if status := edge.sendPull(fmt.Sprintf("%s/0/dvr-%d.m3u8", testChannel, 1440-index%120)).Code; status != http.StatusOK {
					t.Fatalf("after a stream of %v, pull %d got status %d", earlierDuration, index, status)
				}
			}
		})
	}
}

func TestReservationsOfGrowingPlaylistsStayWithinTheBudget(t *testing.T) {
	budget, now := pullBudget{getMaxReservedCount: func() int { return 1000 }}, time.Now()
	for index, step := range []struct {
		channel                   string
		entryCount, expectedCount int
	}{{"a", 300, 0}, {"b", 300, 0}, {"a", 600, 0}, {"c", 20, 20}, {"b", 410, 10}, {"a", 601, 1}, {"b", 300, 0}, {"a", 700, 0}} {
		if count := budget.reserveEntries(now, rewindName{channel: step.channel}, step.entryCount); count != step.expectedCount || budget.reservedCount > 1000 {
			t.Errorf("step %d: %d entries are unreserved and %d reserved, expected %d and at most 1000", index, count, budget.reservedCount, step.expectedCount)
		}
	}
}
