package lossylinks

import (
	"context"
	"io"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/testbed"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// The test has only lower bounds on times, so a slow machine cannot fail it.
func TestTCPCrossesEmulatedLink(t *testing.T) {
	const length = 500_000
	link := cell{bandwidth: 8e6, roundTrip: 30 * time.Millisecond, queueDepth: time.Second, loss: 0.03, congestionControl: "reno"}
	pair, err := testbed.NewPair()
	if err != nil {
		testutil.SkipOutsideCI(t, err.Error())
	}
	defer pair.Close()
	var listener net.Listener
	if err := pair.Server.Enter(func() (err error) {
		listener, err = net.Listen("tcp4", netip.AddrPortFrom(pair.Server.Address, 0).String())
		return err
	}); err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go serveEndlessDownloads(listener)
	b := &benchmark{pair: *pair, output: t.Output()}
	if err := b.runCells(t.Context(), []cell{link}, 1, func(ctx context.Context, _ int, links *emulator) error {
		startTime := time.Now()
		connection, err := b.dialTCP(ctx, links.getAddress(300), listener.Addr().String())
		if err != nil {
			return err
		}
		defer connection.Close()
		connectTime := time.Since(startTime)
		_, err = io.CopyN(io.Discard, connection, length)
		if connectTime < link.roundTrip || time.Since(startTime).Seconds() < 8*length/link.bandwidth {
			t.Errorf("connecting took %s and the download %s", connectTime, time.Since(startTime))
		}
		if links.tcpBytes.Load() < length || links.droppedBytes.Load() == 0 {
			t.Errorf("the emulator delivered %d bytes and dropped %d", links.tcpBytes.Load(), links.droppedBytes.Load())
		}
		return err
	}); err != nil {
		t.Fatal(err)
	}
}

func TestHLSPlayerFollowsThroughputAndBuffer(t *testing.T) {
	player := hlsPlayer{firstByteDelay: 100 * time.Millisecond}
	player.addThroughputSample(1_500_000, time.Second)
	for buffered, expected := range map[time.Duration]int{playDelay: 4, 1500 * time.Millisecond: 3, 0: 0} {
		if actual := player.chooseRendition(buffered); actual != expected {
			t.Errorf("at 12 Mbit/s with %s buffered the rendition is %d, expected %d", buffered, actual, expected)
		}
	}
	player.addThroughputSample(1_000_000, 8*time.Second)
	if actual := player.chooseRendition(playDelay); actual > 1 {
		t.Errorf("after 8 s at 1 Mbit/s the rendition is %d", actual)
	}
}
