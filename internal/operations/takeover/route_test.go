package takeover

import (
	"log/slog"
	"net/netip"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/operations/takeover/lease"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestMachineLeavesAnAddressWhoseRouteItCannotMove(t *testing.T) {
	type step struct {
		second       int
		result       routeResult
		hasSuccessor bool
		expected     lease.Health
	}
	ready, running := lease.Health{IsRunning: true, IsReady: true}, lease.Health{IsRunning: true}
	for name, steps := range map[string][]step{
		"successor":                      {{0, routeFailed, false, lease.Health{}}, {2, routeUnknown, false, ready}, {3, routeFailed, false, lease.Health{}}},
		"owner alone":                    {{0, routeFailed, false, ready}, {1, routeFailed, true, ready}},
		"owner after failing successors": {{0, routeFailed, true, lease.Health{}}, {2, routeUnknown, false, running}, {3, routeFailed, true, running}, {60, routeFailed, true, ready}},
		"owner that is repaired": {
			{0, routeFailed, true, lease.Health{}}, {9, routeUnknown, false, running}, {10, routeUnknown, false, ready},
			{11, routeFailed, true, lease.Health{}}, {30, routeUnknown, false, running}, {31, routeAcquired, true, ready},
		},
	} {
		var backoff routeBackoff
		for _, next := range steps {
			now := time.Duration(next.second) * time.Second
			backoff.recordResult(now, next.result, name != "successor", next.hasSuccessor)
			if health := backoff.limitHealth(now, ready); health != next.expected {
				t.Errorf("%s at %v: got %+v, expected %+v", name, now, health, next.expected)
			}
		}
	}
}

func TestCommandReportsARepeatedFailureUntilTheRelease(t *testing.T) {
	testutil.SkipWithoutPrograms(t, "sh")
	address, results := netip.MustParseAddr("192.0.2.101"), make(chan routeResult, 100)
	runner := newCommandRunner(func() []string { return []string{"sh", "-c", `test "$0" = release`} }, slog.New(slog.DiscardHandler))
	runner.reportAcquisition = func(netip.Addr, error) { results <- runner.results[address] }
	runner.setHolding(address, true)
	if first, second := <-results, <-results; first != routeUnknown || second != routeFailed {
		t.Errorf("got the results %d and %d, expected routeFailed only after the second attempt", first, second)
	}
	runner.setHolding(address, false)
	if runner.workers.Wait(); runner.getResult(address) != routeUnknown {
		t.Errorf("the result is %d after the release", runner.getResult(address))
	}
}
