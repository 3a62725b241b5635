package hls

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/edge/admission"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/overflow"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

func (e *testEdge) getManifest(ticket, query string) (manifest hlsformat.Manifest) {
	e.t.Helper()
	testutil.RequireSuccess(e.t, json.Unmarshal([]byte(e.getText(ticket, hlsformat.SteeringFileName+"?"+query)), &manifest))
	return manifest
}

func getReloadQuery(manifest hlsformat.Manifest) string {
	return testutil.RequireValue(url.Parse(manifest.ReloadURI)).RawQuery
}

func formatPathways(ids ...wire.EdgeID) (pathways []string) {
	for _, id := range ids {
		pathways = append(pathways, hlsformat.FormatPathwayID(id))
	}
	return pathways
}

func TestManifestMovesViewer(t *testing.T) {
	remote := []wire.Candidate{{ID: 8, HTTPSHost: "far-1.test:443"}, {ID: 9, HTTPSHost: "far-2.test:443"}}
	requestMove := func(primary, _ *testEdge) {
		acceptAll := func(*admission.Session) bool { return true }
		primary.options.Ledger.RequestMoves(1, acceptAll, acceptAll)
	}
	failovers := []string{"silent primary", "stalled path", "eviction with a full backup"}
	// httptest.NewRequest gives the backup the host example.com.
	for name, test := range map[string]struct {
		startFault   func(primary, backup *testEdge)
		placement    []wire.Candidate
		expected     []wire.EdgeID
		expectedHost string
	}{
		"no fault": {func(_, _ *testEdge) {}, remote, []wire.EdgeID{primaryID, backupID}, "example.com"},
		"silent primary": {
			func(_, backup *testEdge) { backup.failedEdge.Store(uint64(primaryID)) }, nil, []wire.EdgeID{backupID, spareEdge.ID}, spareEdge.HTTPSHost,
		},
		"stalled path": {func(primary, _ *testEdge) {
			(*primary.pathObserver.Load()).ObservePath(viewerhttp.PathMeasurement{PacketLength: 1500, IsStalled: true})
		}, nil, []wire.EdgeID{backupID, spareEdge.ID}, spareEdge.HTTPSHost},
		"eviction with a full backup": {func(primary, backup *testEdge) {
			backup.options.Ledger.Open(admission.Request{Floor: 0.9 * ampleCapacity})
			primary.options.Ledger.Evict(1, wire.RefusalFull)
		}, remote, []wire.EdgeID{8, backupID}, "example.com"},
		"draining backup": {
			func(_, backup *testEdge) { backup.isDraining.Store(true) }, remote, []wire.EdgeID{primaryID, spareEdge.ID}, spareEdge.HTTPSHost,
		},
		"draining region": {func(primary, backup *testEdge) {
			primary.isDraining.Store(true)
			backup.isDraining.Store(true)
		}, remote, []wire.EdgeID{8, spareEdge.ID}, spareEdge.HTTPSHost},
		"rebalancing":          {requestMove, remote, []wire.EdgeID{8, primaryID}, "example.com"},
		"rebalancing declined": {requestMove, nil, []wire.EdgeID{primaryID, backupID}, "example.com"},
	} {
		synctest.Test(t, func(t *testing.T) {
			source := newTestSource(2, media.ContainerMPEGTS)
			primary, backup := startTestEdge(t, source, ampleCapacity), startEdgeWithID(t, source, ampleCapacity, backupID)
			backup.peer, backup.placement = primary, test.placement
			if test.expectedHost == "example.com" {
				backup.otherEdges = nil
			}
			ticket := primary.issueTicket()
			primary.getText(ticket, "0/live.m3u8")
			reload := time.AfterFunc(feedtest.SegmentDuration, func() { primary.sendRequest(ticket, "0/live.m3u8") })
			query := getReloadQuery(backup.getManifest(ticket, ""))
			startTime := time.Now()
			const faultDelay = 500 * time.Millisecond
			time.AfterFunc(faultDelay, func() { test.startFault(primary, backup) })
			manifest := backup.getManifest(ticket, query+"&_HLS_pathway="+hlsformat.FormatPathwayID(primaryID))
			if isInterrupted := strings.HasSuffix(manifest.Priority[0], interruptPathwaySuffix); isInterrupted != slices.Contains(failovers, name) {
				t.Errorf("%s: priority %v, expected a temporary pathway only for %q", name, manifest.Priority, failovers)
			} else if isInterrupted {
				manifest.Priority = manifest.Priority[1:]
			}
			if manifest.Priority[0] != hlsformat.FormatPathwayID(test.expected[0]) {
				t.Errorf("%s: priority %v, expected edge %d first", name, manifest.Priority, test.expected[0])
			}
			if delay := time.Since(startTime) - faultDelay; (name == "no fault") != (delay > peerPollInterval+peerPollTimeout) {
				t.Errorf("%s: the answer came %s after the fault, expected a held request only without one", name, delay)
			}
			if reload.Stop(); test.expectedHost != "example.com" {
				time.Sleep(manifestTTL)
				manifest = backup.getManifest(ticket, getReloadQuery(manifest))
			}
			if !slices.Equal(manifest.Priority[:2], formatPathways(test.expected...)) || !strings.HasPrefix(manifest.ReloadURI, "https://"+test.expectedHost+"/") {
				t.Errorf("%s: manifest %+v, expected the edges %v and the next manifest from %s", name, manifest, test.expected, test.expectedHost)
			}
			for _, id := range test.expected {
				hasClone := slices.ContainsFunc(manifest.Clones, func(clone hlsformat.PathwayClone) bool {
					return clone.ID == hlsformat.FormatPathwayID(id) && strings.HasPrefix(clone.Replacement.VariantURIs["2"], "https://"+clone.Replacement.Host+":443/")
				})
				if hasClone != (id > backupID) {
					t.Errorf("%s: clones %+v, expected one for each edge outside the ticket", name, manifest.Clones)
				}
			}
			if expected := test.expectedHost == "example.com"; expected && !backup.HasManifestViewers() {
				t.Errorf("%s: the backup could exit before the player's next request", name)
			}
		})
	}
}

func TestViewerWhoseRequestsAreLostIsMoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestSource(2, media.ContainerMPEGTS)
		primary, backup := startTestEdge(t, source, ampleCapacity), startEdgeWithID(t, source, ampleCapacity, backupID)
		backup.peer = primary
		ticket, startTime := primary.issueTicket(), time.Now()
		primary.getText(ticket, "0/live.m3u8")
		query := getReloadQuery(backup.getManifest(ticket, ""))
		backup.expectStatus(ticket, hlsformat.SteeringFileName+"?"+strings.Replace(query, "edge=0", "edge=1", 1), http.StatusForbidden)
		for backup.getManifest(ticket, query).Priority[0] == hlsformat.FormatPathwayID(primaryID) && time.Since(startTime) < time.Minute {
			time.Sleep(manifestTTL)
		}
		if elapsed := time.Since(startTime); elapsed < 3*time.Second || elapsed > 4500*time.Millisecond {
			t.Errorf("the viewer moved %s after its last request, expected 3 s to 4.5 s", elapsed)
		}
	})
}

func TestViewerThatNeverReachesItsPrimaryIsMoved(t *testing.T) {
	for expected, hasArrived := range map[wire.EdgeID]bool{primaryID: true, backupID: false} {
		synctest.Test(t, func(t *testing.T) {
			source := newTestSource(2, media.ContainerMPEGTS)
			primary, backup := startTestEdge(t, source, ampleCapacity), startEdgeWithID(t, source, ampleCapacity, backupID)
			backup.peer, backup.otherEdges = primary, nil
			ticket, handoverTime := primary.issueTicket(), time.Now()
			query := getReloadQuery(backup.getManifest(ticket, ""))
			if hasArrived {
				// The first SYN is lost.
				time.AfterFunc(1300*time.Millisecond, func() { primary.sendRequest(ticket, "0/live.m3u8") })
			}
			time.Sleep(manifestTTL)
			priority := backup.getManifest(ticket, query+"&_HLS_pathway="+hlsformat.FormatPathwayID(primaryID)).Priority
			if elapsed := time.Since(handoverTime); !strings.HasPrefix(priority[0], hlsformat.FormatPathwayID(expected)) || !hasArrived && elapsed > 2500*time.Millisecond {
				t.Errorf("priority %v after %s, expected edge %d first, and any move within 2.5 s", priority, elapsed, expected)
			}
		})
	}
}

func TestStartPathwayEndsInThePhaseOfTheJoin(t *testing.T) {
	for _, test := range []struct{ targetDuration, firstDelay, expectedAge time.Duration }{
		{2 * time.Second, 0, 2 * time.Second}, {2 * time.Second, 1300 * time.Millisecond, 2 * time.Second},
		{2 * time.Second, 2300 * time.Millisecond, 4 * time.Second}, {6 * time.Second, 300 * time.Millisecond, 6 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			source := feedtest.NewSource()
			source.Append(media.Entry{Channel: testChannel, Duration: test.targetDuration, TargetDuration: test.targetDuration, Renditions: []media.Rendition{{Bitrate: testBitrates[0]}}}, []byte{0})
			backup := startEdgeWithID(t, source, ampleCapacity, backupID)
			ticket, joinTime := backup.issueTicket(), time.Now()
			time.Sleep(test.firstDelay)
			manifest := backup.getManifest(ticket, "_HLS_pathway="+hlsformat.StartPathwayID)
			if manifest.Priority[0] == hlsformat.StartPathwayID {
				time.Sleep(time.Duration(manifest.TTLSeconds) * time.Second)
				manifest = backup.getManifest(ticket, getReloadQuery(manifest)+"&_HLS_pathway="+hlsformat.StartPathwayID)
			}
			if manifest.Priority[0] != hlsformat.FormatPathwayID(primaryID) || (time.Since(joinTime)-test.expectedAge).Abs() > time.Millisecond {
				t.Errorf("%+v: priority %v after %s, expected the primary first", test, manifest.Priority, time.Since(joinTime))
			}
		})
	}
}

func TestLongPathLeavesTheStartPathwayInTheFirstHalfOfASegmentInterval(t *testing.T) {
	for joinPhase, expectedAge := range map[time.Duration]time.Duration{500 * time.Millisecond: 2 * time.Second, 1500 * time.Millisecond: 3 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			source := feedtest.NewSource()
			backup := startEdgeWithID(t, source, ampleCapacity, backupID)
			source.AppendRandom(testChannel, testBitrates[0])
			time.Sleep(joinPhase)
			ticket, joinTime := backup.issueTicket(), time.Now()
			time.Sleep(1300 * time.Millisecond)
			manifest := backup.getManifest(ticket, "path=long&_HLS_pathway=start")
			if age := time.Since(joinTime); (age-expectedAge).Abs() > time.Millisecond || manifest.Priority[0] != hlsformat.FormatPathwayID(primaryID) {
				t.Errorf("joinPhase %s: priority %v after %s, expected the primary first after %s", joinPhase, manifest.Priority, age, expectedAge)
			}
		})
	}
}

func TestStartPathwayLastsUntilAScriptPlayerHasAppendedASegment(t *testing.T) {
	for estimate, expectedAge := range map[string]time.Duration{"3000000": 2 * time.Second, "500000": hlsformat.StartLifetime + 2*time.Second} {
		synctest.Test(t, func(t *testing.T) {
			source := feedtest.NewSource()
			source.AppendRandom(testChannel, testBitrates[0])
			backup := startEdgeWithID(t, source, ampleCapacity, backupID)
			ticket, joinTime := backup.issueTicket(), time.Now()
			manifest := hlsformat.Manifest{Priority: []string{hlsformat.StartPathwayID}, TTLSeconds: 1, ReloadURI: "?estimate=500000"}
			for manifest.Priority[0] == hlsformat.StartPathwayID && manifest.TTLSeconds > 0 {
				time.Sleep(time.Duration(manifest.TTLSeconds) * time.Second)
				manifest = backup.getManifest(ticket, getReloadQuery(manifest)+"&_HLS_pathway=start&_HLS_throughput="+estimate)
			}
			if age := time.Since(joinTime); (age - expectedAge).Abs() > time.Millisecond {
				t.Errorf("estimate %s: priority %v after %s, expected a handover after %s", estimate, manifest.Priority, age, expectedAge)
			}
		})
	}
}

func TestPlayerWithOneRetrySendsItToTheReserve(t *testing.T) {
	const reserveID = wire.EdgeID(7)
	pathwayQuery := "&_HLS_pathway=" + hlsformat.FormatPathwayID(primaryID)
	for firstQuery, expected := range map[string]wire.EdgeID{"": reserveID, pathwayQuery: backupID} {
		synctest.Test(t, func(t *testing.T) {
			reserve := startEdgeWithID(t, newTestSource(2, media.ContainerMPEGTS), ampleCapacity, reserveID)
			ticket := hlsformat.SealTicket(reserve.cipher, &auth.Ticket{Channel: testChannel, Candidates: []wire.EdgeID{primaryID, backupID, reserveID}}, time.Now().Add(time.Hour))
			priority := reserve.getManifest(ticket, getReloadQuery(reserve.getManifest(ticket, firstQuery))+pathwayQuery).Priority
			if !slices.Equal(priority[:2], formatPathways(primaryID, expected)) {
				t.Errorf("first query %q: priority %v, expected edge %d after the primary", firstQuery, priority, expected)
			}
		})
	}
}

// Shaka Player requests an initialization section from the ranked pathways in alphabetical order.
func TestPlayerWithOneRetryIsNotOfferedAFailedEdge(t *testing.T) {
	const reserveID = wire.EdgeID(7)
	pathwayQuery := "&_HLS_pathway=" + hlsformat.FormatPathwayID(primaryID)
	for firstQuery, expectsFailedEdge := range map[string]bool{"": false, pathwayQuery: true} {
		synctest.Test(t, func(t *testing.T) {
			reserve := startEdgeWithID(t, newTestSource(2, media.ContainerFMP4), ampleCapacity, reserveID)
			ticket := hlsformat.SealTicket(reserve.cipher, &auth.Ticket{Channel: testChannel, Candidates: []wire.EdgeID{primaryID, backupID, reserveID}}, time.Now().Add(time.Hour))
			query := getReloadQuery(reserve.getManifest(ticket, firstQuery)) + pathwayQuery
			reserve.failedEdge.Store(uint64(primaryID))
			priority := reserve.getManifest(ticket, query).Priority
			if slices.Contains(priority, hlsformat.FormatPathwayID(primaryID)) != expectsFailedEdge || !slices.Contains(priority, hlsformat.FormatPathwayID(reserveID)) {
				t.Errorf("first query %q: priority %v, expected the reserve, and the failed edge: %t", firstQuery, priority, expectsFailedEdge)
			}
		})
	}
}

func TestPlayerThatIgnoresClonesReachesItsReserve(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const reserveID = wire.EdgeID(7)
		backup := startEdgeWithID(t, newTestSource(2, media.ContainerMPEGTS), ampleCapacity, backupID)
		backup.failedEdge.Store(uint64(primaryID))
		backup.isDraining.Store(true)
		backup.placement = []wire.Candidate{{ID: 8, HTTPSHost: "far.test"}}
		ticket := hlsformat.SealTicket(backup.cipher, &auth.Ticket{Channel: testChannel, Candidates: []wire.EdgeID{primaryID, backupID, reserveID}}, time.Now().Add(time.Hour))
		manifest := backup.getManifest(ticket, "")
		if actual, expected := manifest.Priority[1:], formatPathways(8, reserveID, backupID, primaryID); !slices.Equal(actual, expected) {
			t.Errorf("priority %v, expected %v", actual, expected)
		}
		if actual := backup.getManifest(ticket, getReloadQuery(manifest)+"&_HLS_pathway=%227%22").Priority; actual[0] != hlsformat.FormatPathwayID(reserveID) {
			t.Errorf("priority %v, expected the reserve that the player has chosen first", actual)
		}
	})
}

func TestReserveMovesViewerFromSilentEdgeOrRegion(t *testing.T) {
	const reserveID = wire.EdgeID(7)
	for failedEdge, expected := range map[wire.EdgeID]wire.EdgeID{primaryID: backupID, backupID: reserveID} {
		for faultDelay := time.Second; faultDelay < 6*time.Second; faultDelay += 130 * time.Millisecond {
			synctest.Test(t, func(t *testing.T) {
				reserve := startEdgeWithID(t, newTestSource(2, media.ContainerMPEGTS), ampleCapacity, reserveID)
				ticket := hlsformat.SealTicket(reserve.cipher, &auth.Ticket{Channel: testChannel, Candidates: []wire.EdgeID{primaryID, backupID, reserveID}}, time.Now().Add(time.Hour))
				manifest, faultTime := reserve.getManifest(ticket, ""), time.Now().Add(faultDelay)
				time.AfterFunc(faultDelay, func() { reserve.failedEdge.Store(uint64(failedEdge)) })
				for manifest.Priority[0] == hlsformat.FormatPathwayID(primaryID) && time.Since(faultTime) < time.Minute {
					time.Sleep(manifestTTL)
					manifest = reserve.getManifest(ticket, getReloadQuery(manifest))
				}
				if delay := time.Since(faultTime); manifest.Priority[1] != hlsformat.FormatPathwayID(expected) || delay > peerPollInterval+peerPollTimeout {
					t.Errorf("priority %v after %s, expected edge %d within one poll", manifest.Priority, delay, expected)
				}
			})
		}
	}
}

func TestBackupPassesManifestToThirdEdge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backup := startEdgeWithID(t, newTestSource(2, media.ContainerMPEGTS), ampleCapacity, backupID)
		ticket := backup.issueTicket()
		manifest := backup.getManifest(ticket, getReloadQuery(backup.getManifest(ticket, "")))
		if !slices.Equal(manifest.Priority, formatPathways(primaryID, backupID, spareEdge.ID)) || !strings.Contains(manifest.ReloadURI, spareEdge.HTTPSHost) {
			t.Errorf("manifest %+v, expected an unchanged primary and the next manifest from %s", manifest, spareEdge.HTTPSHost)
		}
	})
}

func TestManifestLeavesTheMachineOfThePrimary(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := startEdgeWithID(t, newTestSource(2, media.ContainerMPEGTS), ampleCapacity, spareEdge.ID)
		server.otherEdges = []wire.Candidate{{ID: 4, HTTPSHost: "edge-1.test:8443"}, {ID: 5, HTTPSHost: "other.test:443"}}
		for host, expected := range map[string]string{"spare.test": "spare.test", "edge-1.test:9443": "other.test"} {
			ticket, query := server.issueTicket(), ""
			var manifest hlsformat.Manifest
			for range 2 {
				request, recorder := httptest.NewRequest(http.MethodGet, "https://"+host+hlsformat.PathPrefix+ticket+"/"+hlsformat.SteeringFileName+"?"+query, nil), httptest.NewRecorder()
				server.ServeHTTP(recorder, request)
				testutil.RequireSuccess(t, json.Unmarshal(recorder.Body.Bytes(), &manifest))
				query = getReloadQuery(manifest)
			}
			if !strings.Contains(manifest.ReloadURI, expected) {
				t.Errorf("the manifest of %s continues at %s, expected %s", host, manifest.ReloadURI, expected)
			}
		}
	})
}

func TestViewerWithoutRoomOnAnyEdgeMovesToCDNAndStays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backup := startEdgeWithID(t, newTestSource(2, media.ContainerMPEGTS), ampleCapacity, backupID)
		backup.cdn = &overflow.CDN{}
		backup.options.Ledger.Open(admission.Request{Floor: 0.9 * ampleCapacity})
		backup.failedEdge.Store(uint64(primaryID))
		for _, query := range []string{"", "_HLS_pathway=" + overflow.PathwayID} {
			if priority := backup.getManifest(backup.issueTicket(), query).Priority; priority[0] != overflow.PathwayID {
				t.Errorf("query %q: priority %v, expected the CDN first", query, priority)
			}
			backup.failedEdge.Store(0)
			time.Sleep(manifestHoldDuration)
		}
	})
}

func TestManifestLeavesRegionOfPrimary(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backup := startEdgeWithID(t, newTestSource(2, media.ContainerMPEGTS), ampleCapacity, backupID)
		backup.remoteEdges = []wire.Candidate{{ID: 8, HTTPSHost: "far.test"}}
		ticket := hlsformat.SealTicket(backup.cipher, &auth.Ticket{Channel: testChannel, Candidates: []wire.EdgeID{primaryID, backupID, 7}}, time.Now().Add(time.Hour))
		if uri := backup.getManifest(ticket, getReloadQuery(backup.getManifest(ticket, ""))).ReloadURI; !strings.HasPrefix(uri, "https://far.test/") {
			t.Errorf("the next manifest is at %s, expected far.test", uri)
		}
	})
}

func TestManifestAvoidsAPeerWithAnInvalidCertificate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestSource(2, media.ContainerMPEGTS)
		backup, invalid := startEdgeWithID(t, source, ampleCapacity, backupID), startEdgeWithID(t, source, ampleCapacity, 9)
		backup.peer, backup.remoteEdges = invalid, []wire.Candidate{{ID: 9, HTTPSHost: "invalid.test"}, {ID: 8, HTTPSHost: "far.test"}}
		backup.hasInvalidPeerCertificate = true
		ticket := hlsformat.SealTicket(backup.cipher, &auth.Ticket{Channel: testChannel, Candidates: []wire.EdgeID{primaryID, backupID, 7}}, time.Now().Add(time.Hour))
		if uri := backup.getManifest(ticket, getReloadQuery(backup.getManifest(ticket, ""))).ReloadURI; !strings.HasPrefix(uri, "https://far.test/") {
			t.Errorf("the next manifest is at %s, expected far.test", uri)
		}
	})
}

func TestManifestLeavesTheRegionToWhichItsViewerIsRebalanced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestSource(2, media.ContainerMPEGTS)
		home, remote := startEdgeWithID(t, source, ampleCapacity, backupID), startEdgeWithID(t, source, ampleCapacity, 7)
		home.peer, home.placement, home.remoteEdges = remote, []wire.Candidate{spareEdge}, []wire.Candidate{{ID: 8, HTTPSHost: "far.test"}}
		ticket := auth.Ticket{Channel: testChannel, Candidates: []wire.EdgeID{7, backupID}}
		synctest.Wait()
		remote.sessionStatus.Store(&Status{Moves: map[wire.SessionID]Move{ticket.Session: {Reason: wire.ReasonRebalance}}})
		manifest := home.getManifest(hlsformat.SealTicket(home.cipher, &ticket, time.Now().Add(time.Hour)), "")
		if manifest.Priority[0] != hlsformat.FormatPathwayID(spareEdge.ID) || !strings.HasPrefix(manifest.ReloadURI, "https://far.test/") {
			t.Errorf("the manifest is %+v, expected a move to the spare edge and a reload at far.test", manifest)
		}
	})
}

func TestLateStreamPostponesARebalancingMove(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestSource(2, media.ContainerMPEGTS)
		home, remote := startEdgeWithID(t, source, ampleCapacity, backupID), startEdgeWithID(t, source, ampleCapacity, 7)
		home.peer, home.placement = remote, []wire.Candidate{spareEdge}
		ticket := auth.Ticket{Channel: testChannel, Candidates: []wire.EdgeID{7, backupID}}
		time.Sleep(2 * feedtest.SegmentDuration)
		synctest.Wait()
		remote.sessionStatus.Store(&Status{Moves: map[wire.SessionID]Move{ticket.Session: {Reason: wire.ReasonRebalance}}})
		if priority := home.getManifest(hlsformat.SealTicket(home.cipher, &ticket, time.Now().Add(time.Hour)), "").Priority; priority[0] != hlsformat.FormatPathwayID(7) {
			t.Errorf("the priority is %v, expected the present edge first", priority)
		}
	})
}

func TestReserveThatCannotPollPrimaryLeavesManifestToBackup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reserve := startEdgeWithID(t, newTestSource(2, media.ContainerMPEGTS), ampleCapacity, spareEdge.ID)
		ticket := hlsformat.SealTicket(reserve.cipher, &auth.Ticket{Channel: testChannel, Candidates: []wire.EdgeID{unknownEdgeID, backupID, spareEdge.ID}}, time.Now().Add(time.Hour))
		if uri := reserve.getManifest(ticket, "backup=backup.test").ReloadURI; !strings.HasPrefix(uri, "https://backup.test/") {
			t.Errorf("the next manifest is at %s, expected backup.test", uri)
		}
	})
}

func TestTemporaryPathwayRefusesOnePlaylistAndListsNothingHigher(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startTestEdge(t, newTestSource(2, media.ContainerMPEGTS), ampleCapacity)
		for target, expected := range map[string]string{"2/live.m3u8?interrupt=1": "\n../0/2.ts\n", "2/live.m3u8": "\n2.ts\n"} {
			ticket := edge.issueTicket()
			edge.expectStatus(ticket, "0/live.m3u8?interrupt=1", http.StatusConflict)
			if text := edge.getText(ticket, target); !strings.HasSuffix(text, expected) {
				t.Errorf("%s should end with %q:\n%s", target, expected, text)
			}
		}
	})
}

func TestRefusedPlayerPollsAFullEdgeRarely(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startEdgeWithID(t, newTestSource(5, media.ContainerSynthetic), ampleCapacity, primaryID)
		edge.failedEdge.Store(uint64(backupID))
		edge.options.Ledger.SetLimits(ampleCapacity, 1)
		admitted, refused := edge.issueTicket(), edge.issueTicket()
		edge.getText(admitted, "0/"+string(hlsformat.LivePlaylist))
		for ticket, expected := range map[string]time.Duration{admitted: manifestTTL, refused: refusedTTL} {
			if manifest := edge.getManifest(ticket, getReloadQuery(edge.getManifest(ticket, ""))); float64(manifest.TTLSeconds) != expected.Seconds() {
				t.Errorf("TTL is %v s, expected %v", manifest.TTLSeconds, expected)
			}
		}
	})
}

func TestReserveTakesNoMoreViewersOfALostRegionThanFit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const reserveID, freeSlotCount, viewerCount = wire.EdgeID(7), 20, 80
		reserve := startEdgeWithID(t, newTestSource(2, media.ContainerMPEGTS), ampleCapacity, reserveID)
		reserve.placement = []wire.Candidate{{ID: 8, HTTPSHost: "far.test"}}
		for range testMaxViewers - freeSlotCount {
			reserve.options.Ledger.Open(admission.Request{})
		}
		reserve.failedEdge.Store(uint64(backupID))
		pathways := make(chan string)
		for index := range viewerCount {
			ticket := auth.Ticket{Session: wire.SessionID(index), Channel: testChannel, Candidates: []wire.EdgeID{primaryID, backupID, reserveID}}
			go func() {
				pathways <- reserve.getManifest(hlsformat.SealTicket(reserve.cipher, &ticket, time.Now().Add(time.Hour)), "").Priority[1]
			}()
		}
		moveCounts := map[string]int{}
		for range viewerCount {
			moveCounts[<-pathways]++
		}
		if count := moveCounts[hlsformat.FormatPathwayID(reserveID)]; count == 0 || count > freeSlotCount || count+moveCounts[hlsformat.FormatPathwayID(8)] != viewerCount {
			t.Errorf("moves by pathway: %v, expected 1 to %d to the reserve, and the others to steering's choice", moveCounts, freeSlotCount)
		}
	})
}

func TestManifestMovesAPlayerBeforeItsLastPathwayRefusesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backup := startEdgeWithID(t, newTestSource(2, media.ContainerMPEGTS), ampleCapacity, backupID)
		backup.options.Ledger.SetLimits(ampleCapacity, 1)
		backup.options.Ledger.Open(admission.Request{})
		ticket := backup.issueTicket()
		time.Sleep(2 * maxJoinTicketAge)
		query, startTime := getReloadQuery(backup.getManifest(ticket, "")), time.Now()
		refusalDelays := make(chan time.Duration, 2)
		for range cap(refusalDelays) {
			go func() {
				backup.expectStatus(ticket, "0/live.m3u8", http.StatusTooManyRequests)
				refusalDelays <- time.Since(startTime)
			}()
		}
		time.Sleep(manifestTTL)
		priority := backup.getManifest(ticket, query+"&_HLS_pathway="+hlsformat.FormatPathwayID(backupID)).Priority
		if priority[0] != hlsformat.FormatPathwayID(primaryID) || len(refusalDelays) > 0 {
			t.Errorf("priority %v after %d refusals, expected the edge with room before any", priority, len(refusalDelays))
		}
		if delay := max(<-refusalDelays, <-refusalDelays); delay > 3*time.Second {
			t.Errorf("a player that stays is refused after %s, expected at most 3s", delay)
		}
	})
}

func TestSuccessorDoesNotHoldTheRefusalOnAnotherEdgesPathway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestSource(2, media.ContainerMPEGTS)
		primary, backup := startTestEdge(t, source, ampleCapacity), startEdgeWithID(t, source, ampleCapacity, backupID)
		backup.peer, backup.otherEdges = primary, nil
		for _, edge := range []*testEdge{primary, backup} {
			edge.options.Ledger.SetLimits(ampleCapacity, 1)
			edge.options.Ledger.Open(admission.Request{})
		}
		backup.options.IsAdopted = func(*http.Request) bool { return true }
		ticket := backup.issueTicket()
		time.Sleep(2 * maxJoinTicketAge)
		startTime := time.Now()
		if backup.expectStatus(ticket, "0/live.m3u8", http.StatusTooManyRequests); time.Since(startTime) > redirectTimeout {
			t.Errorf("refused after %s, expected at most %s", time.Since(startTime), redirectTimeout)
		}
	})
}

func TestReturningViewerIsNotSentBackToTheEdgeThatRefusedIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestSource(2, media.ContainerMPEGTS)
		primary, backup := startTestEdge(t, source, ampleCapacity), startEdgeWithID(t, source, ampleCapacity, backupID)
		backup.peer, backup.otherEdges = primary, nil
		backup.options.Ledger.SetLimits(ampleCapacity, 1)
		backup.options.Ledger.Open(admission.Request{})
		ticket := primary.issueTicket()
		primary.getText(ticket, "0/live.m3u8")
		query := getReloadQuery(backup.getManifest(ticket, ""))
		time.Sleep(2 * feedtest.SegmentDuration)
		backup.expectStatus(ticket, "0/live.m3u8", http.StatusTooManyRequests)
		time.Sleep(manifestTTL)
		if moves := primary.GetStatus().Moves; len(moves) != 1 {
			t.Fatalf("the primary lists the moves %v, expected the silent viewer", moves)
		}
		expected := hlsformat.FormatPathwayID(primaryID)
		if priority := backup.getManifest(ticket, query+"&_HLS_pathway="+expected).Priority; priority[0] != expected {
			t.Errorf("priority %v, expected %s first", priority, expected)
		}
	})
}
