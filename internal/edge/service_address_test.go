package edge

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/edge/delivery"
	"github.com/bolero-sports/spillway/internal/edge/hls"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

func TestViewersOfASilentEdgeMoveOnlyIfItsAddressStaysSilent(t *testing.T) {
	const never, pollTimeout = time.Minute, 750 * time.Millisecond
	edges := []loadreport.Peer{
		{Name: "silent", Region: "north", NodeAddress: "silent", HasServiceAddress: true},
		{Name: "neighbor", Region: "north", NodeAddress: "neighbor"},
		{Name: "own", Region: "south", NodeAddress: "own"},
		{Name: "witness", Region: "south", NodeAddress: "witness"},
	}
	for name, test := range map[string]struct {
		isRegionLost                         bool
		firstAnswer, lastAnswer, minMoveTime time.Duration
		// This edge is a successor from 1 s until lastLocalTime.
		lastLocalTime time.Duration
	}{
		"takeover":                     {false, time.Second, never, never, 0},
		"no takeover":                  {false, never, never, takeoverTimeout, 0},
		"lost region":                  {true, never, never, 0, 0},
		"later loss":                   {false, time.Second, 10 * time.Second, 10*time.Second + takeoverTimeout - addressProbeInterval, 0},
		"probes wait in the own queue": {false, never, never, never, never},
		"own share ends":               {false, never, never, 10 * time.Second, 10 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			watcher := takeoverWatcher{watches: map[string]*addressWatch{}, probeAddress: func(context.Context, string) bool {
				return time.Since(startTime) >= test.firstAnswer && time.Since(startTime) <= test.lastAnswer
			}}
			poller := newStatusPoller([]loadreport.Peer{edges[2], edges[0], edges[1], edges[3]}, false)
			poller.isServedLocally = func(name string) bool {
				return name == "silent" && time.Since(startTime) >= time.Second && time.Since(startTime) <= test.lastLocalTime
			}
			poller.fetchStatus = func(ctx context.Context, target string) (hls.Status, error) {
				if strings.HasPrefix(target, "silent") || strings.HasPrefix(target, "neighbor") && test.isRegionLost {
					<-ctx.Done()
				}
				return hls.Status{Reason: wire.ReasonFailover}, ctx.Err()
			}
			for err := error(nil); err == nil && time.Since(startTime) < never; {
				ctx, cancel := context.WithTimeout(t.Context(), pollTimeout)
				_, err = watcher.pollStatus(ctx, &poller, &edges[0])
				cancel()
			}
			if moveTime := time.Since(startTime); moveTime < test.minMoveTime || moveTime > test.minMoveTime+pollTimeout {
				t.Errorf("%s: the viewers moved after %v, expected %v and at most one poll", name, moveTime, test.minMoveTime)
			}
			// synctest fails if the probes continue without polls.
			time.Sleep(2 * takeoverTimeout)
		})
	}
}

func TestAddressOfALeavingServerDoesNotKeepItsViewers(t *testing.T) {
	service := &httpsService{shared: &delivery.Shared{}}
	server := httptest.NewTLSServer(http.HandlerFunc(service.serveAddressProbe))
	defer server.Close()
	watcher := newTakeoverWatcher(node.SystemNetwork{})
	for _, test := range []struct{ isLeaving, isHandingOver, isServed bool }{{false, false, true}, {true, true, true}, {true, false, false}} {
		service.shared.IsLeaving.Store(test.isLeaving)
		service.isHandingOver.Store(test.isHandingOver)
		if isServed := watcher.probeAddress(t.Context(), server.Listener.Addr().String()); isServed != test.isServed {
			t.Errorf("%+v: got %t", test, isServed)
		}
	}
}

func TestServiceAddressThatOnlyItsEdgeStatesKeepsItsViewers(t *testing.T) {
	for _, isStated := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			edges := []loadreport.Peer{{Name: "own", Region: "north", NodeAddress: "own"}, {Name: "peer", Region: "north", NodeAddress: "peer"}}
			watcher := takeoverWatcher{watches: map[string]*addressWatch{}, probeAddress: func(context.Context, string) bool { return true }}
			poller := newStatusPoller(edges, false)
			pollStatus := func(status hls.Status, err error) error {
				poller.fetchStatus = func(context.Context, string) (hls.Status, error) { return status, err }
				_, err = watcher.pollStatus(t.Context(), &poller, &edges[1])
				return err
			}
			_ = pollStatus(hls.Status{ArrivalsSince: 1, HasServiceAddress: true}, nil)
			_ = pollStatus(hls.Status{ArrivalsSince: 1, HasServiceAddress: isStated}, nil)
			if err := pollStatus(hls.Status{}, syscall.ECONNREFUSED); (err == nil) != isStated {
				t.Errorf("isStated %t: the poll of the failed edge returned %v", isStated, err)
			}
			time.Sleep(2 * takeoverTimeout)
		})
	}
}
