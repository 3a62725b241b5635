package hls

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
)

var ffmpegFields = []string{"User-Agent", "Lavf/59", "Origin", ""}

func startEdgeWithPeer(t *testing.T, peerCapacity float64) *testEdge {
	source := newTestSource(12, media.ContainerMPEGTS)
	edge := startTestEdge(t, source, ampleCapacity)
	edge.peer = startEdgeWithID(t, source, peerCapacity, backupID)
	return edge
}

func TestRedirectedReplayContinuesAfterItsFirstEntries(t *testing.T) {
	for hasStarted, expectedLastName := range map[bool]string{false: "3.ts", true: "12.ts"} {
		synctest.Test(t, func(t *testing.T) {
			edge := startEdgeWithPeer(t, ampleCapacity)
			ticket := edge.issueTicket()
			if hasStarted {
				edge.expectStatus(ticket, "0/5.ts", http.StatusOK, ffmpegFields...)
			}
			edge.isDraining.Store(true)
			response := edge.expectStatus(ticket, "0/replay.m3u8?replay=24s&live_end=24s", http.StatusMovedPermanently, ffmpegFields...)
			_, target, _ := strings.Cut(response.Header().Get("Location"), ticket+"/")
			if text := edge.peer.getText(ticket, target, ffmpegFields...); !strings.HasSuffix(text, "\n"+expectedLastName+"\n") {
				t.Errorf("hasStarted %t: expected %s as the last entry, got\n%s", hasStarted, expectedLastName, text)
			}
		})
	}
}

func TestLeavingEdgeRedirectsSegmentsExceptThoseOfChromium(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startEdgeWithPeer(t, ampleCapacity)
		ffmpegTicket, chromiumTicket := edge.issueTicket(), edge.issueTicket()
		edge.expectStatus(ffmpegTicket, "0/11.ts", http.StatusOK, ffmpegFields...)
		edge.expectStatus(chromiumTicket, "0/11.ts", http.StatusOK, chromiumFields...)
		edge.isDraining.Store(true)
		edge.expectStatus(ffmpegTicket, "0/12.ts", http.StatusMovedPermanently, ffmpegFields...)
		edge.expectStatus(chromiumTicket, "0/live.m3u8", http.StatusMovedPermanently, chromiumFields...)
		edge.expectStatus(chromiumTicket, "0/12.ts", http.StatusOK, chromiumFields...)
	})
}

func TestLeavingEdgeWithALateStreamRedirectsBuiltInPlayersThatNoManifestHasMoved(t *testing.T) {
	builtInFields := []string{"Origin", ""}
	for name, test := range map[string]struct {
		fields           []string
		isLate, willExit bool
		expectedStatus   int
	}{
		"built-in player": {builtInFields, true, false, http.StatusMovedPermanently}, "browser": {nil, true, false, http.StatusOK},
		"current stream": {builtInFields, false, false, http.StatusOK}, "exit": {builtInFields, true, true, http.StatusOK},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				edge := startEdgeWithPeer(t, ampleCapacity)
				ticket := edge.issueTicket()
				edge.expectStatus(ticket, "0/live.m3u8", http.StatusOK, test.fields...)
				if test.isLate {
					time.Sleep(time.Second)
				}
				if edge.isDraining.Store(true); test.willExit {
					edge.AnnounceExit(time.Now().Add(time.Minute))
				}
				edge.expectStatus(ticket, "0/live.m3u8", http.StatusOK, test.fields...)
				time.Sleep(manifestMoveDuration - time.Millisecond)
				edge.expectStatus(ticket, "0/live.m3u8", http.StatusOK, test.fields...)
				time.Sleep(time.Millisecond)
				edge.expectStatus(ticket, "0/live.m3u8", test.expectedStatus, test.fields...)
			})
		})
	}
}

func TestLeavingEdgeRedirectsNoMorePlayersThanFit(t *testing.T) {
	for _, peerCapacity := range []float64{ampleCapacity, 5e6} {
		synctest.Test(t, func(t *testing.T) {
			edge := startEdgeWithPeer(t, peerCapacity)
			for range 5 {
				edge.peer.getNewViewerText("0/live.m3u8")
			}
			tickets := make([]string, testMaxViewers)
			for index := range tickets {
				tickets[index] = edge.issueTicket()
				edge.expectStatus(tickets[index], "0/12.ts", http.StatusOK, ffmpegFields...)
			}
			// A newer ticket would count as a join, whose rate has its own limit.
			time.Sleep(3 * time.Second)
			edge.isDraining.Store(true)
			var redirectedTickets []string
			for _, ticket := range tickets {
				if status := edge.sendRequest(ticket, "0/live.m3u8", ffmpegFields...).Code; status != http.StatusOK {
					redirectedTickets = append(redirectedTickets, ticket)
				}
			}
			if len(redirectedTickets) < 20 {
				t.Errorf("peerCapacity %g: %d players were redirected, expected at least 20", peerCapacity, len(redirectedTickets))
			}
			for _, ticket := range redirectedTickets {
				edge.peer.expectStatus(ticket, "0/live.m3u8", http.StatusOK, ffmpegFields...)
			}
		})
	}
}

func TestSuccessorRedirectsAnAdoptedViewerThatItCannotAdmit(t *testing.T) {
	for isAdopted, expectedStatus := range map[bool]int{false: http.StatusServiceUnavailable, true: http.StatusMovedPermanently} {
		synctest.Test(t, func(t *testing.T) {
			edge := startEdgeWithPeer(t, ampleCapacity)
			// The rest is below adoptionLoadFraction, and is kept for live viewers.
			for range testMaxViewers * 9 / 10 {
				edge.getNewViewerText("0/live.m3u8")
			}
			edge.options.IsAdopted = func(*http.Request) bool { return isAdopted }
			edge.expectStatus(edge.issueTicket(), "0/replay.m3u8?replay=24s&live_end=24s", expectedStatus, ffmpegFields...)
		})
	}
}

func TestRedirectSkipsAPlacedEdgeWithoutRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startEdgeWithPeer(t, ampleCapacity)
		for _, full := range []*testEdge{edge, edge.peer} {
			full.options.Ledger.SetLimits(ampleCapacity, 1)
			full.getNewViewerText("0/live.m3u8")
		}
		edge.placement = []wire.Candidate{{ID: backupID, HTTPSHost: "full.test:443"}, {ID: 8, HTTPSHost: "free.test:443"}}
		edge.options.IsAdopted = func(*http.Request) bool { return true }
		response := edge.expectStatus(edge.issueTicket(), "0/live.m3u8", http.StatusMovedPermanently, ffmpegFields...)
		if location := response.Header().Get("Location"); !strings.HasPrefix(location, "https://free.test:443/") {
			t.Errorf("redirected to %q, expected the edge with room", location)
		}
	})
}

func TestSuccessorRedirectsNoViewerToTheAddressThatItHasAdopted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startEdgeWithPeer(t, ampleCapacity)
		edge.options.Ledger.SetLimits(ampleCapacity, 1)
		edge.getNewViewerText("0/live.m3u8")
		adoptedHost := edge.GetViewerAddress(backupID)
		edge.placement = []wire.Candidate{{ID: backupID, HTTPSHost: adoptedHost}, {ID: 8, HTTPSHost: "free.test:443"}}
		edge.options.IsAdopted = func(*http.Request) bool { return true }
		request, response := httptest.NewRequest(http.MethodGet, hlsformat.PathPrefix+edge.issueTicket()+"/0/live.m3u8", nil), httptest.NewRecorder()
		request.Host = strings.TrimSuffix(adoptedHost, ":443")
		request.Header.Set("User-Agent", "Lavf/59")
		if edge.ServeHTTP(response, request); !strings.HasPrefix(response.Header().Get("Location"), "https://free.test:443/") {
			t.Errorf("got status %d and the location %q, expected the other edge", response.Code, response.Header().Get("Location"))
		}
	})
}

// After a redirect, libavformat opens a connection for each reload, and stops if the takeover resets one.
func TestEdgeThatHandsItsAddressOverRedirectsNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startEdgeWithPeer(t, ampleCapacity)
		edge.options.IsHandingOver = func() bool { return true }
		edge.expectStatus(edge.issueTicket(), "0/live.m3u8", http.StatusOK, ffmpegFields...)
	})
}

func TestSuccessorServesAViewerThatItsRedirectHasLedBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startEdgeWithPeer(t, ampleCapacity)
		edge.options.IsAdopted = func(*http.Request) bool { return true }
		edge.options.Ledger.SetLimits(ampleCapacity, 1)
		edge.getNewViewerText("0/live.m3u8")
		ticket := edge.issueTicket()
		edge.expectStatus(ticket, "0/live.m3u8", http.StatusMovedPermanently, ffmpegFields...)
		edge.options.Ledger.SetLimits(ampleCapacity, testMaxViewers)
		response := edge.expectStatus(ticket, "0/live.m3u8", http.StatusMovedPermanently, ffmpegFields...)
		// The edge has taken over the address of the redirect's target too.
		_, target, _ := strings.Cut(response.Header().Get("Location"), ticket+"/")
		edge.expectStatus(ticket, target, http.StatusOK, ffmpegFields...)
		edge.expectStatus(ticket, "0/live.m3u8", http.StatusOK, ffmpegFields...)
	})
}

func TestReturnedEdgeRedirectsAFormerViewerThatItCannotAdmit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge, isReturning := startEdgeWithPeer(t, ampleCapacity), true
		edge.options.IsReturning = func() bool { return isReturning }
		ticket := edge.issueTicket()
		time.Sleep(2 * maxJoinTicketAge)
		edge.options.Ledger.SetLimits(ampleCapacity, 1)
		edge.getNewViewerText("0/live.m3u8")
		edge.expectStatus(ticket, "0/live.m3u8", http.StatusMovedPermanently)
		isReturning = false
		edge.expectStatus(ticket, "0/live.m3u8", http.StatusMovedPermanently)
	})
}

func TestRestartedEdgeRedirectsAPinnedPlayerBeyondItsNewLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startEdgeWithPeer(t, ampleCapacity)
		ticket := edge.issueTicket()
		time.Sleep(2 * maxJoinTicketAge)
		edge.options.Ledger.SetLimits(ampleCapacity, 1)
		edge.getNewViewerText("0/live.m3u8")
		edge.expectStatus(ticket, "0/live.m3u8", http.StatusMovedPermanently, ffmpegFields...)
	})
}

func TestDrainedEdgeGivesTheLastSlotsOfItsPeerOnlyToLivePlayers(t *testing.T) {
	for path, expectedStatus := range map[string]int{"0/live.m3u8": http.StatusMovedPermanently, "0/replay.m3u8?replay=24s&live_end=24s": http.StatusOK} {
		synctest.Test(t, func(t *testing.T) {
			edge := startEdgeWithPeer(t, ampleCapacity)
			for range testMaxViewers * 9 / 10 {
				edge.peer.getNewViewerText("0/live.m3u8")
			}
			ticket := edge.issueTicket()
			edge.expectStatus(ticket, path, http.StatusOK, ffmpegFields...)
			edge.isDraining.Store(true)
			edge.expectStatus(ticket, path, expectedStatus, ffmpegFields...)
		})
	}
}

func TestPinnedPlayerWithoutAnotherEdgePlaysBeyondTheDeadlineOfADrain(t *testing.T) {
	for _, hasRequestBeforeDeadline := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			edge := startEdgeWithPeer(t, ampleCapacity)
			edge.peer.isDraining.Store(true)
			ticket := edge.issueTicket()
			edge.expectStatus(ticket, "0/live.m3u8", http.StatusOK, ffmpegFields...)
			if edge.isDraining.Store(true); hasRequestBeforeDeadline {
				edge.expectStatus(ticket, "0/live.m3u8", http.StatusOK, ffmpegFields...)
			}
			for range 3 {
				edge.options.Ledger.EvictMovable(wire.RefusalUnavailable)
				time.Sleep(2 * time.Second)
				edge.expectStatus(ticket, "0/live.m3u8", http.StatusOK, ffmpegFields...)
			}
			if count := edge.CountPinnedViewers(); count != 1 {
				t.Errorf("CountPinnedViewers returned %d, expected 1", count)
			}
			edge.expectStatus(edge.issueTicket(), "0/live.m3u8", http.StatusServiceUnavailable, ffmpegFields...)
		})
	}
}

func TestChromiumKeepsReloadingAReplayFromTheOtherEdgeAfterACancelledDrain(t *testing.T) {
	// A live player returns, because a stale first edge would freeze it at the other edge's next fault.
	for name, statusAfterCancel := range map[string]int{
		"0/live.m3u8": http.StatusOK, "0/dvr-5.m3u8": http.StatusOK, "0/replay.m3u8?replay=24s&live_end=24s": http.StatusMovedPermanently,
	} {
		synctest.Test(t, func(t *testing.T) {
			edge := startEdgeWithPeer(t, ampleCapacity)
			ticket, ffmpegTicket := edge.issueTicket(), edge.issueTicket()
			edge.expectStatus(ticket, name, http.StatusOK, chromiumFields...)
			edge.isDraining.Store(true)
			edge.expectStatus(ticket, name, http.StatusMovedPermanently, chromiumFields...)
			edge.expectStatus(ffmpegTicket, name, http.StatusMovedPermanently, ffmpegFields...)
			edge.isDraining.Store(false)
			edge.expectStatus(ticket, name, statusAfterCancel, chromiumFields...)
			edge.expectStatus(ticket, "0/3.ts", http.StatusOK, chromiumFields...)
			edge.expectStatus(ffmpegTicket, name, http.StatusOK, ffmpegFields...)
			edge.expectStatus(edge.issueTicket(), name, http.StatusOK, chromiumFields...)

			// The other edge leaves too, and its redirect ends the first one.
			edge.peer.isDraining.Store(true)
			time.Sleep(2 * time.Second)
			separator := map[bool]string{false: "?", true: "&"}[strings.Contains(name, "?")]
			edge.expectStatus(ticket, name+separator+moveCountParameter+"=2", http.StatusOK, chromiumFields...)
			edge.expectStatus(ticket, name, http.StatusOK, chromiumFields...)
		})
	}
}

// See journal/bug-chromium-replay-restarts-after-cancelled-drain.md.
func TestChromiumThatNoOtherEdgeTakesContinuesAfterItsLastPlaylist(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const name = "0/replay.m3u8?replay=24s&live_end=24s"
		edge := startEdgeWithPeer(t, ampleCapacity)
		ticket := edge.issueTicket()
		edge.expectStatus(ticket, name, http.StatusOK, chromiumFields...)
		edge.expectStatus(ticket, "0/1.ts", http.StatusOK, chromiumFields...)
		edge.isDraining.Store(true)
		var listed string
		for range 6 {
			time.Sleep(2 * time.Second)
			response := edge.expectStatus(ticket, name, http.StatusMovedPermanently, chromiumFields...)
			_, target, _ := strings.Cut(response.Header().Get("Location"), ticket+"/")
			listed = edge.peer.getText(ticket, target, chromiumFields...)
		}
		edge.isDraining.Store(false)
		edge.peer.isDraining.Store(true)
		text := edge.getText(ticket, name+"&"+moveCountParameter+"=2", chromiumFields...)
		testutil.ExpectFailure(t, "returned-chromium-gets-stale-playlist", "after the other edge", func() error {
			if count, expected := strings.Count(text, "#EXTINF"), strings.Count(listed, "#EXTINF"); count < expected {
				return fmt.Errorf("the playlist has %d segments, after the other edge has listed %d", count, expected)
			}
			return nil
		})
	})
}
