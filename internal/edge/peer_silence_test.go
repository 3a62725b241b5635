package edge

import (
	"context"
	"errors"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/edge/hls"
	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestSilenceOfAPeerNeedsAWorkingLink(t *testing.T) {
	const pollTimeout = witnessDelay + witnessTimeout
	confirmation := &witnessReply{status: hls.Status{Reason: wire.ReasonFailover}}
	for name, test := range map[string]struct {
		peerRegion, witnessRegion string
		// reply is nil for a silent witness.
		reply    *witnessReply
		wasStale bool
		expected error
	}{
		"the witness reaches the peer":     {"west", "east", &witnessReply{}, false, nil},
		"the witness confirms":             {"west", "east", confirmation, false, context.DeadlineExceeded},
		"it confirms in an origin outage":  {"east", "east", confirmation, true, context.DeadlineExceeded},
		"it confirms in a cut-off region":  {"west", "east", confirmation, true, nil},
		"the witness has stopped":          {"west", "east", &witnessReply{err: syscall.ECONNREFUSED}, false, context.DeadlineExceeded},
		"the witness is silent too":        {"west", "east", nil, false, hls.ErrUnconfirmedSilence},
		"the origin is silent too":         {"east", "east", nil, true, nil},
		"all other edges share the region": {"west", "west", nil, false, context.DeadlineExceeded},
	} {
		synctest.Test(t, func(t *testing.T) {
			edges := []loadreport.Peer{{Name: "own", Region: "east"}, {Name: "peer", NodeAddress: "peer", Region: test.peerRegion}, {Name: "witness", NodeAddress: "witness", Region: test.witnessRegion}}
			poller := newStatusPoller(edges, test.wasStale)
			poller.fetchStatus = func(ctx context.Context, target string) (hls.Status, error) {
				if strings.HasPrefix(target, "witness/") && test.reply != nil {
					return test.reply.status, test.reply.err
				}
				<-ctx.Done()
				return hls.Status{}, ctx.Err()
			}
			ctx, cancel := context.WithTimeout(t.Context(), pollTimeout)
			defer cancel()
			startTime := time.Now()
			if _, err := poller.pollStatus(ctx, &edges[1]); !errors.Is(err, test.expected) {
				t.Errorf("%s: the error is %v, expected %v", name, err, test.expected)
			}
			if elapsed := time.Since(startTime); test.reply != nil && elapsed > pollTimeout {
				t.Errorf("%s: the poll took %v, expected at most %v", name, elapsed, pollTimeout)
			}
		})
	}
}

func TestRemovedEdgeIsLeavingAndAnUnknownOneWorks(t *testing.T) {
	const removedID, unknownID = wire.EdgeID(1), wire.EdgeID(2)
	var service httpsService
	service.peers.Store(&peerNodes{edgeRegions: map[wire.EdgeID]*config.Region{removedID: {}}})
	for reloadCount := 1; reloadCount <= 2; reloadCount++ {
		service.replacePeers(&peerNodes{})
		for id, expected := range map[wire.EdgeID]wire.JoinReason{removedID: wire.ReasonLeave, unknownID: wire.ReasonJoin} {
			if status, err := service.FetchStatus(t.Context(), id); err != nil || status.Reason != expected {
				t.Errorf("after %d reloads, edge %d has the reason %v and the error %v, expected %v", reloadCount, id, status.Reason, err, expected)
			}
		}
	}
}

func TestPollsOfASilentRegionShareTheirWitnesses(t *testing.T) {
	const edgeCount, pollTimeout = 180, witnessDelay + witnessTimeout
	// If only this edge's path has failed, each poll needs the witness's answer.
	for isRegionDead, expectedCount := range map[bool]int64{true: maxInquiryCount, false: edgeCount} {
		synctest.Test(t, func(t *testing.T) {
			var requestCount atomic.Int64
			poller := newStatusPoller([]loadreport.Peer{{Name: "own", Region: "west"}, {Name: "witness", NodeAddress: "witness", Region: "west"}}, false)
			poller.fetchStatus = func(ctx context.Context, target string) (hls.Status, error) {
				if !strings.HasPrefix(target, "witness/") {
					<-ctx.Done()
					return hls.Status{}, ctx.Err()
				}
				if requestCount.Add(1); isRegionDead {
					time.Sleep(witnessTimeout)
					return hls.Status{Reason: wire.ReasonFailover}, nil
				}
				return hls.Status{}, nil
			}
			ctx, cancel := context.WithTimeout(t.Context(), pollTimeout)
			defer cancel()
			var polls sync.WaitGroup
			startTime := time.Now()
			for index := range edgeCount {
				polls.Go(func() {
					if _, err := poller.pollStatus(ctx, &loadreport.Peer{Name: strconv.Itoa(index), Region: "east"}); (err != nil) != isRegionDead {
						t.Errorf("the error is %v, but isRegionDead is %t", err, isRegionDead)
					}
				})
			}
			if polls.Wait(); requestCount.Load() != expectedCount || time.Since(startTime) > pollTimeout {
				t.Errorf("%d witness requests in %v, expected %d in %v", requestCount.Load(), time.Since(startTime), expectedCount, pollTimeout)
			}
		})
	}
}

// newStatusPoller returns that of the first of edges, without fetchStatus.
func newStatusPoller(edges []loadreport.Peer, wasStale bool) statusPoller {
	return statusPoller{
		own: config.Node{Name: edges[0].Name, Region: edges[0].Region}, inquiries: &inquiryTable{},
		listEdges: func(string) []loadreport.Peer { return edges }, wasStaleSince: func(time.Time) bool { return wasStale },
	}
}

// pollAcrossFailedPath polls an edge of west from east, which cannot reach that region. All other regions can.
func pollAcrossFailedPath(t *testing.T, isPeerDead bool, otherRegions ...string) (err error) {
	synctest.Test(t, func(t *testing.T) {
		edges := []loadreport.Peer{{Name: "own", Region: "east"}, {Name: "peer", NodeAddress: "peer", Region: "west"}, {Name: "east", NodeAddress: "east", Region: "east"}}
		var regions []*config.Region
		for _, region := range otherRegions {
			edges, regions = append(edges, loadreport.Peer{Name: region, NodeAddress: region, Region: region}), append(regions, &config.Region{Name: region})
		}
		poller := newStatusPoller(edges, false)
		poller.otherRegions = regions
		poller.fetchStatus = func(ctx context.Context, target string) (hls.Status, error) {
			switch address, _, _ := strings.Cut(target, "/"); {
			case address == "north" && !isPeerDead:
				time.Sleep(witnessTimeout / 2)
				return hls.Status{}, nil
			case address == "east":
				time.Sleep(witnessTimeout)
				return hls.Status{Reason: wire.ReasonFailover}, nil
			}
			<-ctx.Done()
			return hls.Status{}, ctx.Err()
		}
		ctx, cancel := context.WithTimeout(t.Context(), witnessDelay+witnessTimeout)
		defer cancel()
		startTime := time.Now()
		if _, err = poller.pollStatus(ctx, &edges[1]); time.Since(startTime) > witnessDelay+witnessTimeout {
			t.Errorf("isPeerDead is %t, and the poll returned %v after %v", isPeerDead, err, time.Since(startTime))
		}
		time.Sleep(witnessReplyTimeout) // The silent witnesses time out.
	})
	return err
}

func TestFailedPathBetweenTwoRegionsIsNoFailureOfTheirEdges(t *testing.T) {
	for _, isPeerDead := range []bool{false, true} {
		if err := pollAcrossFailedPath(t, isPeerDead, "west", "north"); (err != nil) != isPeerDead {
			t.Errorf("isPeerDead is %t, and the poll returned %v", isPeerDead, err)
		}
	}
}

func TestFailedPathBetweenTheOnlyTwoRegionsIsNoFailureOfTheirEdges(t *testing.T) {
	testutil.ExpectFailure(t, "failed-path-between-two-regions-moves-viewers", "deadline exceeded", func() error { return pollAcrossFailedPath(t, false, "west") })
}
