package hls

import (
	"context"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/edge/admission"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/overflow"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

const remoteReserveID, unlistedID = wire.EdgeID(7), wire.EdgeID(8)

// startReserveEdge returns the reserve of a new ticket. Steering places its viewers on the edge with unlistedID.
func startReserveEdge(t *testing.T) (reserve *testEdge, ticket string) {
	source := newTestSource(2, media.ContainerMPEGTS)
	reserve = startEdgeWithID(t, source, ampleCapacity, remoteReserveID)
	reserve.peer, reserve.placement = startEdgeWithID(t, source, ampleCapacity, backupID), []wire.Candidate{{ID: unlistedID, HTTPSHost: "far.test"}}
	expiresAt := time.Now().Add(time.Hour)
	return reserve, hlsformat.SealTicket(reserve.cipher, &auth.Ticket{Channel: testChannel, ExpiresAt: expiresAt, Candidates: []wire.EdgeID{primaryID, backupID, remoteReserveID}}, expiresAt)
}

// reloadManifest returns the successor of previous for a player on the pathway of the edge with id.
func (e *testEdge) reloadManifest(ticket string, previous hlsformat.Manifest, id wire.EdgeID) hlsformat.Manifest {
	time.Sleep(time.Duration(previous.TTLSeconds) * time.Second)
	return e.getManifest(ticket, getReloadQuery(previous)+"&_HLS_pathway="+hlsformat.FormatPathwayID(id))
}

func expectFirstPathways(t *testing.T, manifest hlsformat.Manifest, expected ...wire.EdgeID) {
	t.Helper()
	if !slices.Equal(manifest.Priority[:len(expected)], formatPathways(expected...)) {
		t.Errorf("the priority is %v, expected the edges %v first", manifest.Priority, expected)
	}
}

func TestPlayerLeavesAFullBackupThatRefusesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reserve, ticket := startReserveEdge(t)
		reserve.peer.options.Ledger.SetLimits(ampleCapacity, 1)
		reserve.peer.options.Ledger.Open(admission.Request{Floor: 1})
		manifest := reserve.reloadManifest(ticket, reserve.reloadManifest(ticket, hlsformat.Manifest{}, primaryID), primaryID)
		expectFirstPathways(t, manifest, primaryID, remoteReserveID, backupID)
		reserve.peer.expectStatus(ticket, "0/live.m3u8", http.StatusTooManyRequests)
		expectFirstPathways(t, reserve.reloadManifest(ticket, manifest, backupID), primaryID)
	})
}

func TestPlayerThatHasIgnoredACloneMovesToAListedEdge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reserve, ticket := startReserveEdge(t)
		reserve.failedEdge.Store(uint64(primaryID))
		reserve.peer.isDraining.Store(true)
		reserve.isDraining.Store(true)
		manifest := reserve.reloadManifest(ticket, hlsformat.Manifest{}, backupID)
		expectFirstPathways(t, manifest, unlistedID)
		reserve.isDraining.Store(false)
		manifest = reserve.reloadManifest(ticket, manifest, backupID)
		if expectFirstPathways(t, manifest, remoteReserveID); len(manifest.Clones) > 0 {
			t.Errorf("the manifest has the clones %+v, expected none", manifest.Clones)
		}
	})
}

func TestPlayerLeavesAFailedCDN(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reserve, ticket := startReserveEdge(t)
		reserve.cdn = &overflow.CDN{}
		cdnID, _ := hlsformat.ParsePathwayID(overflow.PathwayID)
		reserve.SetFailedCDNs()
		reserve.SetFailedCDNs(overflow.PathwayID)
		manifest := reserve.reloadManifest(ticket, hlsformat.Manifest{}, cdnID)
		expectFirstPathways(t, manifest, cdnID)
		time.Sleep(2 * cdnSuccessLifetime)
		failureTime := time.Now()
		reserve.SetFailedCDNs(overflow.PathwayID)
		manifest = reserve.reloadManifest(ticket, manifest, cdnID)
		if elapsed := time.Since(failureTime); manifest.Priority[0] == overflow.PathwayID || elapsed > 3*time.Second {
			t.Errorf("the priority is %v after %v, expected an edge first within 3 s", manifest.Priority, elapsed)
		}
	})
}

func TestManifestRanksSeveralCDNs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reserve, ticket := startReserveEdge(t)
		reserve.namedCDNs = overflow.List{{Name: "failed", Weight: 1e9}, {Name: "working", Weight: 1}, {Name: "closed"}}
		ids := reserve.namedCDNs.ListPathwayIDs()
		failed, working, closed := ids[0], ids[1], ids[2]
		reserve.SetFailedCDNs(failed)
		for pathway, expected := range map[string][]string{
			hlsformat.FormatPathwayID(primaryID): {"edges", working, failed},
			failed:                               {"edges", working, failed},
			overflow.PathwayID:                   {"edges", working, failed},
			working:                              {working, "edges", failed},
			closed:                               {closed, working, "edges", failed},
		} {
			priority := reserve.getManifest(ticket, "_HLS_pathway="+pathway).Priority
			for index, id := range priority {
				if !overflow.IsPathwayID(id) {
					priority[index] = "edges"
				}
			}
			if priority = slices.Compact(priority); !slices.Equal(priority, expected) {
				t.Errorf("on pathway %s: got the priority %v, expected %v", pathway, priority, expected)
			}
		}
	})
}

func TestUnconfirmedSilenceMustRecur(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := peerTable{lifetime: t.Context(), peers: map[wire.EdgeID]*peer{}, fetchStatus: func(context.Context, wire.EdgeID) (Status, error) {
			return Status{}, ErrUnconfirmedSilence
		}}
		status := &polledStatus{}
		for index, expected := range []wire.JoinReason{wire.ReasonJoin, wire.ReasonJoin, wire.ReasonFailover} {
			if status = table.waitForStatus(t.Context(), primaryID, status.pollTime); status.Reason != expected {
				t.Errorf("poll %d has the reason %v, expected %v", index+1, status.Reason, expected)
			}
		}
	})
}

func TestLeavingEdgeRedirectsAPinnedPlayerToOneEdge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestSource(2, media.ContainerMPEGTS)
		edge := startTestEdge(t, source, ampleCapacity)
		edge.peer = startEdgeWithID(t, source, ampleCapacity, backupID)
		ticket := edge.issueTicket()
		expectLocation := func(target, expectedHost string) {
			t.Helper()
			time.Sleep(time.Second)
			response := edge.sendRequest(ticket, target, "User-Agent", "Lavf/59")
			if actual := response.Header().Get("Location"); expectedHost == "" && response.Code != http.StatusOK ||
				expectedHost != "" && actual != "https://"+expectedHost+"/hls/"+ticket+"/"+target+"?moves=1" || edge.CountPinnedViewers() != 1 {
				t.Errorf("%s: status %d, location %q and %d pinned viewers, expected the host %q and 1", target, response.Code, actual, edge.CountPinnedViewers(), expectedHost)
			}
		}
		expectLocation("0/live.m3u8", "")
		edge.isDraining.Store(true)
		blocker := edge.peer.options.Ledger.Open(admission.Request{Floor: 0.9 * ampleCapacity})
		expectLocation("0/live.m3u8", "")
		edge.placement = []wire.Candidate{spareEdge}
		expectLocation("0/live.m3u8", spareEdge.HTTPSHost)
		edge.peer.options.Ledger.Close(blocker)
		for range 3 * idleSegmentCount {
			expectLocation("0/2.ts", spareEdge.HTTPSHost)
		}
		if time.Sleep(time.Minute); edge.CountPinnedViewers() != 0 {
			t.Error("a player that has left still counts as pinned")
		}
	})
}
