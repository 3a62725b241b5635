package lossylinks

import (
	"context"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/testbed"
)

// StartLink puts every program of the pair's client namespace behind one link, until stop is called.
// The link has bandwidth bit/s, a queue of 100 ms and random and burst loss in both directions. TCP uses BBR.
func StartLink(pair *testbed.Pair, bandwidth float64, roundTrip time.Duration, loss, burstTimeFraction float64, seed uint64) (stop func(), err error) {
	link, err := newEmulator(pair, 1, cell{
		bandwidth: bandwidth, roundTrip: roundTrip, queueDepth: 100 * time.Millisecond, loss: loss, burstTimeFraction: burstTimeFraction, congestionControl: "bbr",
	}, seed)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	var forwarder sync.WaitGroup
	forwarder.Go(func() { forwardPackets(ctx, []*emulator{link}) })
	return func() {
		cancel()
		forwarder.Wait()
		link.close()
	}, nil
}
