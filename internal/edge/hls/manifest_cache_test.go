package hls

import (
	"fmt"
	"net/http"
	"reflect"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/overflow"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

func TestRepeatedManifestFollowsEveryChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startEdgeWithID(t, newTestSource(3, media.ContainerFMP4), ampleCapacity, backupID)
		ticket := edge.issueTicket()
		query := getReloadQuery(edge.getManifest(ticket, "")) + "&_HLS_pathway=" + hlsformat.FormatPathwayID(primaryID)
		previous := edge.getManifest(ticket, query+"&_HLS_throughput=1")
		for index, change := range []func(){
			func() { edge.cdn = &overflow.CDN{Address: "cdn.test:443"} },
			func() { query += "&reload=blocking" },
			func() { edge.failedEdge.Store(uint64(primaryID)) },
			func() { edge.failedEdge.Store(0) },
			func() { edge.isDraining.Store(true) },
		} {
			change()
			time.Sleep(failureLifetime + time.Second)
			changed := edge.getManifest(ticket, fmt.Sprint(query, "&_HLS_throughput=", index))
			repeated := edge.getManifest(ticket, fmt.Sprint("_HLS_throughput=7&", query))
			edge.tickets.Store(nil)
			if expected := edge.getManifest(ticket, query+"&_HLS_throughput=1"); reflect.DeepEqual(changed, previous) || !reflect.DeepEqual(changed, expected) || !reflect.DeepEqual(repeated, expected) {
				t.Errorf("change %d: manifests %v and %v after %v, expected %v", index, changed, repeated, previous, expected)
			}
			previous = changed
		}
		edge.expectStatus(ticket, hlsformat.SteeringFileName+"?"+strings.Replace(query, "tag=", "tag=x", 1)+"&_HLS_throughput=1", http.StatusForbidden)
	})
}

func TestHeldRequestWakesOnlyForARelevantPoll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startEdgeWithID(t, newTestSource(3, media.ContainerFMP4), ampleCapacity, backupID)
		status, endTime := edge.peers.waitForCurrentStatus(t.Context(), primaryID), time.Now().Add(2*peerIdleTimeout)
		status = edge.peers.waitForRelevantStatus(t.Context(), primaryID, status.pollTime, func(*polledStatus) bool { return time.Now().After(endTime) })
		if delay := time.Since(endTime); status.Reason != wire.ReasonJoin || delay <= 0 || delay > peerPollInterval {
			t.Errorf("status %v came %v after it was relevant, expected the next poll", status, delay)
		}
	})
}
