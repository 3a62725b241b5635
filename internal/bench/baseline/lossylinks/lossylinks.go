// Package lossylinks puts real clients behind emulated access links. It compares
// Spillway with HLS from nginx under loss, measures how Spillway shares a
// bottleneck with TCP, and measures the client's CPU time.
//
// Servers and clients are in two network namespaces. Every IP packet between them
// crosses a pair of TUN devices and the link model of package netem.
package lossylinks

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/cluster"
	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/bench/testbed"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/system/wait"
)

// The parts of the benchmark.
const (
	PartLoss    = "loss"
	PartSharing = "sharing"
	PartCPU     = "cpu"
)

// Parts lists every part in the order in which they run.
var Parts = []string{PartLoss, PartSharing, PartCPU}

const (
	channel         = "final"
	segmentDuration = 2 * time.Second
	// warmUp is the start of each playback that is left out of its figures.
	warmUp = 10 * time.Second
	// publishLead lets the live point settle before the first join.
	publishLead = 3 * segmentDuration
)

// bitrates must equal the renditions of scenarioText.
var bitrates = []int64{400e3, 1e6, 2.5e6, 5e6, 8e6}

// scenarioText has a capacity that never limits. Its links and audience are not used. Each
// cell has its own region, because an edge whose viewers are all congested suspects its uplink.
const scenarioText = `
duration: 24h
regions: [{name: cell, count: 28, edges: [{count: 1, capacity: 10Gbps, max_viewers: 5000}]}]
channels: [{name: ` + channel + `, renditions: [400kbps, 1Mbps, 2.5Mbps, 5Mbps, 8Mbps]}]
links: [{name: unused, bandwidth: 1Gbps, rtt: 1ms}]
audience: [{viewers: {0s: 1}}]
`

// Options sizes the benchmark.
type Options struct {
	Parts []string
	// Duration is the measured time of each part.
	Duration time.Duration
	// JoinCount and PlayerCount are for each cell and contender of PartLoss.
	JoinCount, PlayerCount int
	Seed                   uint64
	// Settings override the nodes' configuration, each as "section.key=value".
	Settings []string
}

// benchmark is the state of the process inside the server namespace.
type benchmark struct {
	Options
	pair   testbed.Pair
	output io.Writer
	nodes  *cluster.Cluster
	// steering holds one node of each region.
	steering  []netip.AddrPort
	token     string
	tlsConfig *tls.Config
	// emulatorCount numbers the emulators, so that no client address is used twice.
	emulatorCount int
}

// Run prints the figures of each part. It needs root, iproute2, nginx and the kernel's BBR.
func Run(ctx context.Context, output io.Writer, options Options) error {
	return testbed.RunInServerNamespace(ctx, output, func(pair testbed.Pair) error {
		return (&benchmark{Options: options, pair: pair, output: output}).runParts(ctx)
	})
}

func (b *benchmark) runParts(ctx context.Context) (err error) {
	plan, err := scenario.Parse([]byte(scenarioText), scenario.Overrides{})
	if err != nil {
		return err
	}
	if b.nodes, err = cluster.New(plan, cluster.Options{Hosts: []netip.Addr{b.pair.Server.Address}, Settings: b.Settings}); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, b.nodes.Close()) }()
	for region := range plan.Regions {
		b.steering = append(b.steering, b.nodes.ViewerAddresses[plan.ListNodes(scenario.RoleSteering, region)[0]])
	}
	if err := b.startCluster(ctx); err != nil {
		return err
	}
	runs := map[string]func(context.Context) error{PartLoss: b.compareUnderLoss, PartSharing: b.measureSharing, PartCPU: b.measureCPU}
	for _, part := range b.Parts {
		fmt.Fprintf(b.output, "\n== %s ==\n", part)
		if err := runs[part](ctx); err != nil {
			return fmt.Errorf("%s: %w", part, err)
		}
	}
	return nil
}

func (b *benchmark) startCluster(ctx context.Context) (err error) {
	if b.token, err = b.nodes.MintToken(auth.AudienceUDP, channel); err != nil {
		return err
	}
	authorities, err := b.nodes.GetSecrets().ReadTrustedAuthorities()
	if err != nil {
		return err
	}
	// X25519 alone keeps the ClientHello in one packet, which favors TCP under loss.
	b.tlsConfig = &tls.Config{RootCAs: authorities, CurvePreferences: []tls.CurveID{tls.X25519}}
	if err := b.nodes.Start(ctx); err != nil {
		return err
	}
	if err := b.nodes.StartPublisher(time.Now()); err != nil {
		return err
	}
	return wait.Sleep(ctx, publishLead)
}

// getSteeringAddress gives concurrent emulators, whose indexes are consecutive, different regions.
func (b *benchmark) getSteeringAddress(links *emulator) string {
	return b.steering[links.index%len(b.steering)].String()
}
