package egress

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/testbed"
)

// The parts of the benchmark.
const (
	PartPeer      = "peer"
	PartNoOffload = "no-offload"
	PartCores     = "cores"
	PartMemory    = "memory"
	PartFlood     = "flood"
	PartDensity   = "density"
	PartBrowsers  = "browsers"
	PartOverload  = "overload"
)

// Parts lists every part in the order in which they run.
var Parts = []string{PartPeer, PartNoOffload, PartCores, PartMemory, PartFlood, PartDensity, PartBrowsers, PartOverload}

const (
	// scaledCoreCount is the larger edge of PartCores.
	scaledCoreCount = 4
	// noOffloadDivisor reduces the audience, because each datagram then crosses the kernel alone.
	noOffloadDivisor = 5
	// tlsDivisor keeps nginx with TLS below saturation, where it could not serve each connection in time.
	tlsDivisor = 3
)

// Options sizes the benchmark.
type Options struct {
	Parts      []string
	RoundCount int
	// ViewerCount is the number of viewers, or of nginx's plain connections, for each server core.
	ViewerCount int
	// BrowserCount is the audience of PartBrowsers.
	BrowserCount int
	// Duration is the measured time of each run.
	Duration time.Duration
	// Settings override the nodes' configuration, each as "section.key=value".
	Settings []string
	// ProfileDirectory, if not empty, receives the edge's profiles and logs of each run.
	ProfileDirectory string
}

// benchmark is the state of the process inside the server namespace.
type benchmark struct {
	Options
	pair   testbed.Pair
	cores  testbed.Cores
	output io.Writer
}

// Run prints the figures of each part. It needs root.
func Run(ctx context.Context, output io.Writer, options Options) error {
	return testbed.RunInServerNamespace(ctx, output, func(pair testbed.Pair) error {
		return (&benchmark{Options: options, pair: pair, output: output}).runParts(ctx)
	})
}

func (b *benchmark) runParts(ctx context.Context) (err error) {
	coreCount := 1
	if slices.Contains(b.Parts, PartCores) {
		coreCount = scaledCoreCount
	}
	if b.cores, err = testbed.ReserveCores(coreCount); err != nil {
		return err
	}
	for _, part := range b.Parts {
		fmt.Fprintf(b.output, "\n== %s ==\n", part)
		if err := b.runPart(ctx, part); err != nil {
			return fmt.Errorf("%s: %w", part, err)
		}
	}
	return nil
}

func (b *benchmark) runPart(ctx context.Context, part string) error {
	offload := "on"
	if part == PartNoOffload {
		offload = "off"
	}
	if err := b.pair.Server.Run("ethtool", "--offload", testbed.InterfaceName, "tso", offload, "tx-udp-segmentation", offload); err != nil {
		return err
	}
	return testbed.Compare(ctx, b.output, b.RoundCount, b.listContenders(part)...)
}

func (b *benchmark) listContenders(part string) []testbed.Contender {
	newEdge := func(name string, coreCount, viewerCount int) testbed.Contender {
		return testbed.Contender{Name: name, Measure: func(ctx context.Context) (testbed.Figures, error) {
			return b.measureThroughput(ctx, coreCount, viewerCount)
		}}
	}
	newNginx := func(name, scheme string, connectionCount int) testbed.Contender {
		return testbed.Contender{Name: name, Measure: func(ctx context.Context) (testbed.Figures, error) {
			return b.measureNginx(ctx, scheme, connectionCount)
		}}
	}
	viewerCount := b.ViewerCount
	switch part {
	case PartCores:
		return []testbed.Contender{newEdge("1 core", 1, viewerCount), newEdge(fmt.Sprint(scaledCoreCount, " cores"), scaledCoreCount, scaledCoreCount*viewerCount)}
	case PartMemory:
		return []testbed.Contender{{Name: "spillway", Measure: b.measureMemory}}
	case PartFlood:
		return []testbed.Contender{{Name: "spillway", Measure: b.measureFlood}}
	case PartDensity:
		return []testbed.Contender{{Name: "spillway", Measure: b.measureDensity}}
	case PartBrowsers:
		return []testbed.Contender{{Name: "spillway", Measure: b.measureBrowsers}}
	case PartOverload:
		return []testbed.Contender{{Name: "spillway", Measure: b.measureOverload}}
	case PartNoOffload:
		viewerCount = max(1, viewerCount/noOffloadDivisor)
	}
	return []testbed.Contender{newNginx("nginx TLS", "https", max(1, viewerCount/tlsDivisor)), newNginx("nginx plain", "http", viewerCount), newEdge("spillway", 1, viewerCount)}
}
