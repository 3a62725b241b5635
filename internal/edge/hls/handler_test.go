package hls

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"net/http"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/edge/admission"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

func TestPlaylistsAgreeAcrossEdgesAndRenditions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestSource(30, media.ContainerFMP4)
		oldEdge := startTestEdge(t, source, ampleCapacity)
		oldEdge.getText(oldEdge.issueTicket(), "0/replay.m3u8")
		// Rendition 1 is missing across a restart, and one of its segments arrives late.
		for index := range 50 {
			time.Sleep(feedtest.SegmentDuration)
			switch discontinuity := uint32(index / 47); index {
			case 46, 47:
				source.AddLateSegment(appendEntry(source, media.ContainerFMP4, discontinuity, 1, 2), 2, []byte{byte(index)})
			default:
				appendEntry(source, media.ContainerFMP4, discontinuity)
			}
			source.ExpireBefore(testChannel, uint64(max(index-29, 1)))
			synctest.Wait()
			oldEdge.getText(oldEdge.issueTicket(), "0/replay.m3u8")
		}
		newEdge := startTestEdge(t, source, ampleCapacity)
		for _, test := range []struct {
			target                  string
			firstSequence, gapCount int
		}{
			{"0/live.m3u8", 75, 0}, {"1/live.m3u8", 75, 2}, {"2/live.m3u8", 75, 2},
			{"0/replay.m3u8", 20, 0}, {"1/replay.m3u8", 20, 2}, {"2/replay.m3u8", 20, 0},
		} {
			text := oldEdge.getText(oldEdge.issueTicket(), test.target, "Origin", "")
			if other := newEdge.getText(newEdge.issueTicket(), test.target, "Origin", ""); other != text {
				t.Errorf("%s differs between edges:\n%s\n%s", test.target, text, other)
			}
			_, afterDiscontinuity, _ := strings.Cut(text, "#EXT-X-DISCONTINUITY\n")
			if !strings.Contains(text, fmt.Sprintf("#EXT-X-MEDIA-SEQUENCE:%d\n", test.firstSequence)) ||
				strings.Count(text, "#EXT-X-GAP") != test.gapCount || strings.Count(afterDiscontinuity, "#EXTINF") != 3 {
				t.Errorf("%s: expected %+v and 3 entries after the discontinuity:\n%s", test.target, test, text)
			}
		}
	})
}

func TestBlockingReloadRendersOncePerChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestSource(3, media.ContainerMPEGTS)
		edge := startTestEdge(t, source, ampleCapacity)
		var viewers sync.WaitGroup
		for range 50 {
			viewers.Go(func() {
				if text := edge.getText(edge.issueTicket(), "1/live.m3u8?_HLS_msn=4"); !strings.HasSuffix(text, "\n4.ts\n") {
					t.Errorf("the playlist does not end with segment 4:\n%s", text)
				}
			})
		}
		time.Sleep(feedtest.SegmentDuration)
		appendEntry(source, media.ContainerMPEGTS, 0)
		viewers.Wait()
		if renderCount := testutil.ToFloat64(edge.metrics.playlistRenders); renderCount != 1 {
			t.Errorf("%v renders, expected 1", renderCount)
		}
		ticket := edge.issueTicket()
		edge.expectStatus(ticket, "1/live.m3u8?_HLS_msn=7", http.StatusBadRequest)
		edge.expectStatus(ticket, "1/live.m3u8?_HLS_part=0", http.StatusBadRequest)
		startTime := time.Now()
		edge.expectStatus(ticket, "1/live.m3u8?_HLS_msn=5", http.StatusServiceUnavailable)
		if elapsed := time.Since(startTime); elapsed != 3*feedtest.SegmentDuration {
			t.Errorf("the reload blocked for %s, expected 3 target durations", elapsed)
		}
	})
}

func TestEarlySegmentRequestsShareOneFetch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestSource(3, media.ContainerMPEGTS)
		edge := startTestEdge(t, source, ampleCapacity)
		var viewers sync.WaitGroup
		bodies := make([]string, 20)
		for index := range bodies {
			viewers.Go(func() { bodies[index] = edge.getText(edge.issueTicket(), "2/4.ts") })
		}
		time.Sleep(time.Second)
		entry := appendEntry(source, media.ContainerMPEGTS, 0)
		viewers.Wait()
		digest := entry.Renditions[2].Digest
		if slices.ContainsFunc(bodies, func(body string) bool { return media.ComputeDigest([]byte(body)) != digest }) {
			t.Error("a viewer received other bytes than the saved segment")
		}
		if fetchCount, delay := source.GetFetchCount(digest), time.Since(entry.SavedAt); fetchCount != 1 || delay > 100*time.Millisecond {
			t.Errorf("%d fetches and a delay of %s, expected 1 fetch and no polling delay", fetchCount, delay)
		}
	})
}

func TestInitSectionAndSegmentFormTheSavedBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := feedtest.NewSource()
		var entries []*media.Entry
		for index := range 40 {
			entries = append(entries, appendEntry(source, media.ContainerFMP4, uint32(index/10)))
		}
		edge := startTestEdge(t, source, ampleCapacity)
		ticket := edge.issueTicket()
		for _, entry := range []*media.Entry{entries[0], entries[39]} {
			actual := edge.getText(ticket, "1/"+hlsformat.FormatInitName(entry.Discontinuity)) + edge.getText(ticket, "1/"+formatRenditionName(entry))
			if media.ComputeDigest([]byte(actual)) != entry.Renditions[1].Digest {
				t.Errorf("segment %d differs from the saved one", entry.Sequence)
			}
		}
		source.ExpireBefore(testChannel, 10)
		for _, target := range []string{"1/init-9.mp4", "1/43.m4s", "1/0.m4s", "1/x.m4s", "16/live.m3u8", "-1/live.m3u8"} {
			edge.expectStatus(ticket, target, http.StatusNotFound)
		}
	})
}

func TestFullEdgeListsLowerRenditionAndRaisesItAgain(t *testing.T) {
	for container, expected := range map[media.Container]string{
		media.ContainerMPEGTS: "1.ts 2.ts ../1/3.ts 4.ts",
		media.ContainerFMP4:   "init-0.mp4 1.m4s 2.m4s ../1/init-0.mp4 ../1/3.m4s init-0.mp4 4.m4s",
	} {
		synctest.Test(t, func(t *testing.T) {
			source := newTestSource(2, container)
			edge := startTestEdge(t, source, ampleCapacity)
			ticket := edge.issueTicket()
			edge.getText(ticket, "2/live.m3u8")

			edge.options.Ledger.AdvanceTime(time.Minute)
			edge.options.Ledger.SetLimits(250_000, testMaxViewers)
			name := formatRenditionName(appendEntry(source, container, 0))
			synctest.Wait()
			if limit := edge.sendRequest(ticket, "2/live.m3u8").Header().Get(HeaderMaxRendition); limit != "1" {
				t.Errorf("%s = %q, expected 1", HeaderMaxRendition, limit)
			}
			edge.expectStatus(ticket, "1/"+name, http.StatusOK)
			edge.expectStatus(ticket, "2/"+name, http.StatusTooManyRequests)
			if demand := edge.options.Ledger.GetLoad().Demand; demand < float64(testBitrates[2]) {
				t.Errorf("demand = %v, expected that of the top rendition", demand)
			}

			edge.options.Ledger.SetLimits(ampleCapacity, testMaxViewers)
			appendEntry(source, container, 0)
			synctest.Wait()
			text := edge.getText(ticket, "2/live.m3u8")
			uris := regexp.MustCompile(`[-./\w]+\.(ts|m4s|mp4)`).FindAllString(text, -1)
			if strings.Join(uris, " ") != expected {
				t.Errorf("expected the URIs %s:\n%s", expected, text)
			}
			// What a playlist has listed stays available when the grant falls.
			edge.options.Ledger.SetLimits(250_000, testMaxViewers)
			edge.getText(ticket, "2/live.m3u8")
			for _, uri := range uris {
				edge.expectStatus(ticket, path.Join("2", uri), http.StatusOK)
			}
		})
	}
}

func TestRefusalStatusSuitsThePlayer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startTestEdge(t, newTestSource(2, media.ContainerMPEGTS), 1000)
		edge.expectStatus(edge.issueTicket(), "0/live.m3u8", http.StatusTooManyRequests)
		if response := edge.sendRequest(edge.issueTicket(), "0/live.m3u8", "Origin", ""); response.Code != http.StatusServiceUnavailable || response.Header().Get("Retry-After") == "" {
			t.Errorf("a native player got status %d and header %v, expected 503 with Retry-After", response.Code, response.Header())
		}
	})
}

func TestRangesAndCompression(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startTestEdge(t, newTestSource(2, media.ContainerMPEGTS), ampleCapacity)
		ticket := edge.issueTicket()
		whole := edge.getText(ticket, "2/2.ts")
		for ranges, expected := range map[string]string{"bytes=5-9": whole[5:10], "bytes=3-": whole[3:], "bytes=-7": whole[len(whole)-7:]} {
			if response := edge.sendRequest(ticket, "2/2.ts", "Range", ranges); response.Code != http.StatusPartialContent || response.Body.String() != expected {
				t.Errorf("%s: status %d with %d bytes, expected 206 with %d", ranges, response.Code, response.Body.Len(), len(expected))
			}
		}
		if status := edge.sendRequest(ticket, "2/2.ts", "Range", "bytes=99999999-").Code; status != http.StatusRequestedRangeNotSatisfiable {
			t.Errorf("a range past the end has status %d, expected 416", status)
		}
		time.Sleep(feedtest.SegmentDuration)
		for target, prefix := range map[string]string{
			"0/live.m3u8":              "#EXTM3U\n#EXT-X-START:TIME-OFFSET=-3.800,PRECISE=YES\n#EXT-X-VERSION",
			"0/replay.m3u8?replay=90s": "#EXTM3U\n#EXT-X-START:TIME-OFFSET=-90.000\n#EXT-X-VERSION",
		} {
			plain := edge.sendRequest(ticket, target, "Accept-Encoding", "").Body.String()
			if edge.sendRequest(ticket, target).Header().Get("Content-Encoding") != "gzip" || edge.getText(ticket, target) != plain || !strings.HasPrefix(plain, prefix) {
				t.Errorf("%s: expected the same text with gzip, beginning with %q:\n%s", target, prefix, plain)
			}
		}
	})
}

func TestBusyEdgeSpreadsBlockingReloadsByJoinTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestSource(3, media.ContainerMPEGTS)
		edge := startTestEdge(t, source, ampleCapacity)
		edge.options.Ledger.Open(admission.Request{Floor: 0.8 * ampleCapacity})
		var viewers sync.WaitGroup
		for range 3 {
			time.Sleep(feedtest.SegmentDuration / 4)
			viewers.Go(func() {
				startTime := time.Now()
				edge.getText(edge.issueTicket(), "0/live.m3u8?_HLS_msn=4")
				if elapsed := time.Since(startTime); (elapsed - feedtest.SegmentDuration).Abs() > 50*time.Millisecond {
					t.Errorf("the reload ended %s after the join, expected one segment duration", elapsed)
				}
			})
		}
		time.Sleep(feedtest.SegmentDuration / 4)
		appendEntry(source, media.ContainerMPEGTS, 0)
		viewers.Wait()
	})
}

func TestPlayerThatWaitsForItsTurnLearnsOfAnEntryAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestSource(3, media.ContainerMPEGTS)
		edge := startTestEdge(t, source, ampleCapacity)
		edge.options.Ledger.Open(admission.Request{Floor: 0.8 * ampleCapacity})
		const saveDelay = feedtest.SegmentDuration / 4
		time.Sleep(feedtest.SegmentDuration - saveDelay)
		time.AfterFunc(saveDelay, func() { appendEntry(source, media.ContainerMPEGTS, 0) })
		startTime := time.Now()
		header := edge.expectStatus(edge.issueTicket(), "0/live.m3u8?reload=blocking&turn=player&_HLS_msn=4", http.StatusOK).Header()
		delay := time.Since(startTime) - saveDelay
		turnDelay, _ := time.ParseDuration(header.Get("Spillway-Turn") + "ms")
		if expected := feedtest.SegmentDuration - saveDelay; delay > 50*time.Millisecond || (turnDelay-expected).Abs() > 50*time.Millisecond {
			t.Errorf("the reload ended %s after the save with a turn in %s, expected no delay and a turn in %s", delay, turnDelay, expected)
		}
		if target := header.Get(hlsformat.HeaderTarget); target != "2" {
			t.Errorf("%s is %q, expected 2", hlsformat.HeaderTarget, target)
		}
	})
}

func TestBusyEdgeAnswersReloadForLateEntryAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestSource(1, media.ContainerMPEGTS)
		edge := startTestEdge(t, source, ampleCapacity)
		edge.options.Ledger.Open(admission.Request{Floor: 0.8 * ampleCapacity})
		const saveDelay = feedtest.SegmentDuration * 5 / 2
		time.AfterFunc(saveDelay, func() { appendEntry(source, media.ContainerMPEGTS, 0) })
		startTime := time.Now()
		edge.getText(edge.issueTicket(), "0/live.m3u8?reload=blocking&_HLS_msn=2")
		if delay := time.Since(startTime) - saveDelay; delay > 50*time.Millisecond {
			t.Errorf("the reload ended %s after the save, expected no wait for the viewer's turn", delay)
		}
	})
}

func TestJoinsRespectTheBacklogLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startTestEdge(t, newTestSource(2, media.ContainerMPEGTS), ampleCapacity)
		moving := edge.issueTicket()
		time.Sleep(time.Minute)
		edge.options.Ledger.AddBacklog(2 * ampleCapacity)
		edge.expectStatus(edge.issueTicket(), "0/live.m3u8", http.StatusTooManyRequests)
		edge.expectStatus(moving, "0/live.m3u8", http.StatusOK)
	})
}

func TestAdmissionFollowsTheLedger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// Two floors of 104 kbit/s fit.
		edge := startTestEdge(t, newTestSource(2, media.ContainerMPEGTS), 250_000)
		first, second, third := edge.issueTicket(), edge.issueTicket(), edge.issueTicket()
		edge.expectStatus(first, "0/live.m3u8", http.StatusOK)
		edge.expectStatus(first, "1/live.m3u8", http.StatusOK)
		time.Sleep(time.Second)
		edge.options.Ledger.AdvanceTime(time.Minute)
		edge.expectStatus(second, "0/live.m3u8", http.StatusOK)
		edge.options.Ledger.AdvanceTime(time.Minute)
		edge.expectStatus(third, "0/live.m3u8", http.StatusTooManyRequests)
		edge.expectStatus(third, hlsformat.SteeringFileName, http.StatusOK)
		if arrivalCount := edge.arrivalCount.Load(); arrivalCount != 2 {
			t.Errorf("%d arrivals, expected 2", arrivalCount)
		}

		edge.options.Ledger.SetLimits(150_000, testMaxViewers)
		edge.options.Ledger.Evict(0.3, wire.RefusalFull)
		edge.expectStatus(second, "0/live.m3u8", http.StatusTooManyRequests)
		edge.expectStatus(first, "0/live.m3u8", http.StatusOK)

		time.Sleep(idleSegmentCount*feedtest.SegmentDuration + 2*sweepInterval)
		if load := edge.options.Ledger.GetLoad(); load.ViewerCount != 0 || load.Granted != 0 {
			t.Errorf("%+v, expected an empty ledger after the idle timeout", load)
		}
		edge.expectStatus(third, "0/live.m3u8", http.StatusOK)
	})
}

// admitAtTopRendition returns the tickets of viewerCount sessions, and resets sentBytes. It clears
// each join's backlog, which would otherwise lower the grants of the later ones.
func (e *testEdge) admitAtTopRendition(viewerCount int) (tickets []string) {
	for range viewerCount {
		ticket := e.issueTicket()
		e.getText(ticket, "2/live.m3u8")
		e.options.Ledger.AdvanceTime(time.Minute)
		tickets = append(tickets, ticket)
	}
	e.sentBytes.Store(0)
	return tickets
}

func TestOnlyAViewerThatLeavesSegmentsUnrequestedIsPaused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const viewerCount = 20
		source := newTestSource(2, media.ContainerMPEGTS)
		edge := startTestEdge(t, source, ampleCapacity)
		tickets := edge.admitAtTopRendition(viewerCount)
		sequence := uint64(2)
		// expectPausedCount reloads every playlist for twice the idle timeout. The first playingCount viewers also request each new segment.
		expectPausedCount := func(playingCount int, isStreamAdvancing bool, expected int) {
			t.Helper()
			for range 2 * idleSegmentCount {
				time.Sleep(feedtest.SegmentDuration)
				if isStreamAdvancing {
					sequence = appendEntry(source, media.ContainerMPEGTS, 0).Sequence
					synctest.Wait()
				}
				for index, ticket := range tickets {
					edge.getText(ticket, "0/live.m3u8")
					if isStreamAdvancing && index < playingCount {
						edge.getText(ticket, fmt.Sprintf("0/%d.ts", sequence))
					}
				}
			}
			if count := edge.options.Ledger.GetLoad().YieldablePausedCount; count != expected {
				t.Errorf("playingCount %d, isStreamAdvancing %t: %d sessions are paused, expected %d", playingCount, isStreamAdvancing, count, expected)
			}
		}
		expectPausedCount(viewerCount-5, true, 5)
		expectPausedCount(viewerCount, true, 0)
		expectPausedCount(viewerCount, false, 0)
	})
}

func TestViewersStayWithinTheirPartOfTheBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity, viewerCount = 20e6, 10
		edge := startTestEdge(t, newTestSource(2, media.ContainerMPEGTS), capacity)
		// A UDP viewer has as large a grant as all HLS viewers together.
		edge.options.Ledger.Open(admission.Request{Floor: viewerCount * 832_000})
		tickets := edge.admitAtTopRendition(viewerCount)
		var viewers sync.WaitGroup
		startTime := time.Now()
		for _, ticket := range tickets {
			viewers.Go(func() { edge.getText(ticket, "2/2.ts") })
		}
		time.Sleep(time.Second)
		if backlog := edge.pacer.GetSendTime() - edge.GetTime(); backlog > 20*time.Millisecond {
			t.Errorf("a UDP viewer would wait %s for the budget", backlog)
		}
		viewers.Wait()
		rate := 8 * float64(edge.sentBytes.Load()) / time.Since(startTime).Seconds()
		if rate > capacity/2 || rate < 0.8*capacity/2 {
			t.Errorf("HLS viewers received %.0f bit/s, expected just under half of %.0f", rate, capacity)
		}
	})
}

func TestRetransmissionsCountAgainstTheHLSPartOfTheBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity, viewerCount = 20e6, 10
		edge := startTestEdge(t, newTestSource(2, media.ContainerMPEGTS), capacity)
		edge.retransmittedLength = edge.GetMaxWriteLength() / 4
		edge.options.Ledger.Open(admission.Request{Floor: viewerCount * 832_000})
		tickets := edge.admitAtTopRendition(viewerCount)
		var viewers sync.WaitGroup
		startTime := time.Now()
		for _, ticket := range tickets {
			viewers.Go(func() { edge.getText(ticket, "2/2.ts") })
		}
		viewers.Wait()
		if rate := 1.25 * 8 * float64(edge.sentBytes.Load()) / time.Since(startTime).Seconds(); rate > capacity/2 {
			t.Errorf("HLS viewers took %.0f bit/s with retransmissions, expected at most half of %.0f", rate, capacity)
		}
	})
}

func TestSharedTicketCannotMultiplyItsGrant(t *testing.T) {
	const requestCount = 1000
	// A request waits for up to 3 target durations. In that time a session gains 1.25 segments, or 16 other requests, per target duration.
	const segmentLimit, metadataLimit = 24 + 3, 32 + 3*16
	for _, test := range []struct {
		container media.Container
		target    string
		limit     int64
	}{
		{media.ContainerMPEGTS, "0/2.ts", segmentLimit},
		{media.ContainerFMP4, "0/2.m4s", segmentLimit},
		{media.ContainerFMP4, "0/" + string(hlsformat.ReplayPlaylist), metadataLimit},
		{media.ContainerFMP4, "0/" + hlsformat.FormatInitName(0), metadataLimit},
	} {
		synctest.Test(t, func(t *testing.T) {
			edge := startTestEdge(t, newTestSource(2, test.container), ampleCapacity)
			ticket := edge.issueTicket()
			var viewers sync.WaitGroup
			var deliveredCount atomic.Int64
			for range requestCount {
				viewers.Go(func() {
					if edge.sendRequest(ticket, test.target).Code == http.StatusOK {
						deliveredCount.Add(1)
					}
				})
			}
			viewers.Wait()
			// The last metadata request is due at the instant of its timeout.
			if count := deliveredCount.Load(); count < test.limit-1 || count > test.limit {
				t.Errorf("%d of %d requests for %s succeeded, expected %d to %d", count, requestCount, test.target, test.limit-1, test.limit)
			}
		})
	}
}

func TestDrainingEdgeAsksViewersToMove(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startTestEdge(t, newTestSource(2, media.ContainerMPEGTS), ampleCapacity)
		ticket := edge.issueTicket()
		edge.expectStatus(ticket, "0/live.m3u8", http.StatusOK)
		edge.isDraining.Store(true)
		if edge.expectStatus(ticket, "0/2.ts", http.StatusOK).Header().Get(HeaderMove) == "" {
			t.Errorf("the response has no %s header", HeaderMove)
		}
		edge.expectStatus(edge.issueTicket(), "0/live.m3u8", http.StatusTooManyRequests)
	})
}

func TestNewTimelineInvalidatesEarlierTickets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startTestEdge(t, newTestSource(2, media.ContainerMPEGTS), ampleCapacity)
		ticket := edge.issueTicket()
		edge.expectStatus(ticket, "0/2.ts", http.StatusOK)
		time.Sleep(time.Second)
		edge.ResetTimeline(time.Now())
		edge.expectStatus(ticket, "0/2.ts", http.StatusForbidden)
		edge.expectStatus(edge.issueTicket(), "0/2.ts", http.StatusOK)
	})
}

func TestOnlyCurrentHLSTicketsAreAccepted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startTestEdge(t, newTestSource(1, media.ContainerMPEGTS), ampleCapacity)
		valid := auth.Ticket{Channel: testChannel, Candidates: []wire.EdgeID{primaryID}}
		udpTicket := slices.Concat(edge.cipher.Seal(nil, &valid), bytes.Repeat([]byte{1}, hlsformat.TicketTrailerSize))
		for _, ticket := range []string{
			"x", edge.issueTicket() + "%0A", base64.RawURLEncoding.EncodeToString(udpTicket),
			hlsformat.SealTicket(edge.cipher, &valid, time.Now().Add(-time.Second)),
		} {
			edge.expectStatus(ticket, "0/live.m3u8", http.StatusForbidden)
			edge.expectStatus(ticket, hlsformat.SteeringFileName, http.StatusForbidden)
		}
		edge.expectStatus(hlsformat.SealTicket(edge.cipher, &valid, time.Now()), "0/live.m3u8", http.StatusOK)
	})
}

func TestOnlySpareCapacityMayWaitInTheKernel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startTestEdge(t, newTestSource(2, media.ContainerMPEGTS), ampleCapacity)
		ticket := edge.issueTicket()
		edge.expectStatus(ticket, "0/1.ts", http.StatusOK)
		emptyLimit := edge.unsentLimit.Load()
		edge.options.Ledger.Open(admission.Request{Floor: 0.8 * ampleCapacity})
		edge.expectStatus(edge.issueTicket(), "0/1.ts", http.StatusOK)
		if busyLimit := edge.unsentLimit.Load(); emptyLimit < ampleCapacity/4 || busyLimit > emptyLimit/10 {
			t.Errorf("limits of %d and %d bytes, expected a tenth for two viewers with a fifth of the spare capacity", emptyLimit, busyLimit)
		}
	})
}

func TestLivePlaylistOfShortEntriesLastsThreeTargetDurations(t *testing.T) {
	for duration, targetDuration := range map[time.Duration]time.Duration{250 * time.Millisecond: 2 * time.Second, 2 * time.Second: 30 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			source := feedtest.NewSource()
			for range 100 {
				source.Append(media.Entry{Channel: testChannel, Duration: duration, TargetDuration: targetDuration, Renditions: []media.Rendition{{Bitrate: 8}}}, []byte{0})
			}
			edge := startEdgeWithCDN(t, source)
			for _, text := range []string{edge.getNewViewerText("0/live.m3u8"), edge.getPulledText("0/live.m3u8")} {
				if actual := time.Duration(strings.Count(text, "#EXTINF")) * duration; actual < 3*targetDuration {
					t.Errorf("the playlist lasts %v, expected at least 3 times %v", actual, targetDuration)
				}
			}
		})
	}
}
