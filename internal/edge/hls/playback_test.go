package hls

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/edge/audience"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/qoe"
)

func TestStockPlayerIsSeenToStartFreezeAndLeave(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startTestEdge(t, newTestSource(3, media.ContainerMPEGTS), ampleCapacity)
		records := make(chan *audience.Record, 1)
		edge.audience.HandleRecord = func(record *audience.Record) bool { records <- record; return true }
		ticket := edge.issueTicket()
		edge.expectStatus(ticket, "0/1.ts?CMCD=su%2Cv%3D2", http.StatusOK)
		edge.sendRequest(ticket, "0/2.ts")
		edge.sendRequest(ticket, "0/3.ts", "CMCD-Session", "msd=750,v=2")
		time.Sleep(2 * time.Second)
		go edge.sendRequest(ticket, "0/live.m3u8?_HLS_msn=4")
		time.Sleep(5 * time.Second)
		if sum := qoe.SumGroups(edge.audience.ListCumulative(edge.GetTime())); sum.ViewerCount != 1 || sum.FrozenCount != 1 || sum.StartMilliseconds != 750 {
			t.Errorf("1 s after the player's three segments, the summary is %+v", sum)
		}
		// The blocking reload fails after 6 s.
		if record := <-records; record.StallCount != 1 || record.StallMilliseconds/100 != 20 || record.EndReason != "timeout" {
			t.Errorf("unexpected record %+v", record)
		}
	})
}

func TestLagOfMovedPlayerCountsAsStallOnlyIfItIsLive(t *testing.T) {
	for playlistPath, isStallExpected := range map[string]bool{"0/live.m3u8": true, "0/replay.m3u8?replay=16s": false} {
		synctest.Test(t, func(t *testing.T) {
			source := newTestSource(3, media.ContainerMPEGTS)
			edge := startTestEdge(t, source, ampleCapacity)
			records := make(chan *audience.Record, 1)
			edge.audience.HandleRecord = func(record *audience.Record) bool { records <- record; return true }
			ticket := edge.issueTicket()
			var newest *media.Entry
			for range maxFirstCandidateTicketAge / feedtest.SegmentDuration {
				time.Sleep(feedtest.SegmentDuration)
				newest = appendEntry(source, media.ContainerMPEGTS, 0)
			}
			edge.expectStatus(ticket, playlistPath, http.StatusOK)
			edge.expectStatus(ticket, fmt.Sprintf("0/%d.ts", newest.Sequence-7), http.StatusOK)
			if record := <-records; (record.StallCount > 0) != isStallExpected {
				t.Errorf("after %s, the record is %+v, expected a stall: %v", playlistPath, record, isStallExpected)
			}
		})
	}
}

func TestPlayerOfThePreviousProcessIsNoJoin(t *testing.T) {
	for _, ticketAge := range []time.Duration{2 * time.Second, 20 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			edge := startTestEdge(t, newTestSource(3, media.ContainerMPEGTS), ampleCapacity)
			ticket := edge.issueTicket()
			time.Sleep(ticketAge)
			edge.startTime = time.Now()
			edge.expectStatus(ticket, "0/3.ts", http.StatusOK)
			if sum := qoe.SumGroups(edge.audience.ListCumulative(edge.GetTime())); sum.FailoverCount != 1 || sum.StartTimes.GetCount() != 0 {
				t.Errorf("with a ticket of age %v, the summary is %+v, expected a move and no start", ticketAge, sum)
			}
		})
	}
}

func TestPlayerThatReturnsAfterAHandoverIsNoJoin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startTestEdge(t, newTestSource(3, media.ContainerMPEGTS), ampleCapacity)
		ticket := edge.issueTicket()
		edge.expectStatus(ticket, "0/live.m3u8", http.StatusOK)
		time.Sleep(time.Second)
		edge.CompleteHandover()
		time.Sleep(time.Second)
		for _, ticket := range []string{ticket, edge.issueTicket()} {
			edge.expectStatus(ticket, "0/3.ts", http.StatusOK)
		}
		if sum := qoe.SumGroups(edge.audience.ListCumulative(edge.GetTime())); sum.FailoverCount != 1 {
			t.Errorf("the summary is %+v, expected one move, of the ticket from before the handover", sum)
		}
	})
}
