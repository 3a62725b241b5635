package edge

import (
	"context"
	"errors"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/edge/hls"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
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
			edges := []config.Node{{Name: "own", Region: "east"}, {Name: "peer", Address: "peer", Region: test.peerRegion}, {Name: "witness", Address: "witness", Region: test.witnessRegion}}
			poller := statusPoller{
				nodes: &peerNodes{own: edges[0], edges: edges}, wasStaleSince: func(time.Time) bool { return test.wasStale },
				fetchStatus: func(ctx context.Context, target string) (hls.Status, error) {
					if strings.HasPrefix(target, "witness/") && test.reply != nil {
						return test.reply.status, test.reply.err
					}
					<-ctx.Done()
					return hls.Status{}, ctx.Err()
				},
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
	service.peers.Store(&peerNodes{edgesByID: map[wire.EdgeID]config.Node{removedID: {}}})
	for reloadCount := 1; reloadCount <= 2; reloadCount++ {
		service.replacePeers(&peerNodes{})
		for id, expected := range map[wire.EdgeID]wire.JoinReason{removedID: wire.ReasonLeave, unknownID: wire.ReasonJoin} {
			if status, err := service.FetchStatus(t.Context(), id); err != nil || status.Reason != expected {
				t.Errorf("after %d reloads, edge %d has the reason %v and the error %v, expected %v", reloadCount, id, status.Reason, err, expected)
			}
		}
	}
}
