package lossylinks

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bolero-sports/spillway/internal/bench/netem"
)

// cell is one row of a part's table.
type cell struct {
	// burstTimeFraction is the fraction of time in which the link drops every packet.
	burstTimeFraction     float64
	bandwidth             float64
	roundTrip, queueDepth time.Duration
	loss                  float64
	congestionControl     string
	// discipline is "pie", "codel", or empty for a drop-tail queue alone.
	discipline string
	// usesECN makes the discipline mark ECN-capable packets instead of dropping them, and TCP negotiate ECN.
	usesECN bool
}

func (c cell) newDiscipline(seed uint64) netem.Discipline {
	return map[string]netem.Discipline{"pie": netem.NewPIE(seed), "codel": &netem.CoDel{}}[c.discipline]
}

func (c cell) describeQueue() string {
	if c.usesECN {
		return c.discipline + "+ecn"
	}
	return cmp.Or(c.discipline, c.queueDepth.String())
}

// runCells calls measure for all cells at once, each with its own emulator, and then prints the emulators' accuracy.
func (b *benchmark) runCells(ctx context.Context, cells []cell, cellsPerThread int, measure func(ctx context.Context, index int, links *emulator) error) error {
	// Each forwarding thread holds a processor slot while it sleeps.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + len(cells)/cellsPerThread))
	var emulators []*emulator
	defer func() {
		var packetCount, lateCount int64
		for _, links := range emulators {
			links.close()
			packetCount, lateCount = packetCount+links.packetCount.Load(), lateCount+links.lateCount.Load()
		}
		fmt.Fprintf(b.output, "The emulators delivered %d packets, %.2f%% of them over %s late.\n",
			packetCount, 100*float64(lateCount)/float64(max(1, packetCount)), lateThreshold)
	}()
	for _, c := range cells {
		b.emulatorCount++
		links, err := newEmulator(&b.pair, b.emulatorCount, c, b.Seed)
		if err != nil {
			return err
		}
		emulators = append(emulators, links)
	}
	var forwarders sync.WaitGroup
	defer forwarders.Wait()
	forwardContext, stopForwarding := context.WithCancel(ctx)
	defer stopForwarding()
	for chunk := range slices.Chunk(emulators, cellsPerThread) {
		forwarders.Go(func() { forwardPackets(forwardContext, chunk) })
	}
	group, groupContext := errgroup.WithContext(ctx)
	for index, links := range emulators {
		group.Go(func() error { return measure(groupContext, index, links) })
	}
	return errors.Join(group.Wait(), ctx.Err())
}

// dialTCP connects from an address in the client namespace.
func (b *benchmark) dialTCP(ctx context.Context, from netip.Addr, to string) (net.Conn, error) {
	return b.pair.Client.DialTCP(ctx, &net.Dialer{LocalAddr: &net.TCPAddr{IP: from.AsSlice()}}, to)
}
