// Package hlsthroughput compares one core of an edge that serves HLS with nginx serving the same files over TLS.
package hlsthroughput

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/baseline/nginx"
	"github.com/bolero-sports/spillway/internal/bench/cluster"
	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/bench/testbed"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
)

const (
	channel = "final"
	// edgeIndex is the only edge's index among the scenario's nodes.
	edgeIndex = 0
	// sessionCount lets the sessions' own rate limits add up to 25 Gbit/s, more than a core can send.
	sessionCount = 6000
)

// scenarioText has a capacity that never limits. Its audience is not used.
const scenarioText = `
duration: 1s
regions: [{name: local, edges: [{count: 1, capacity: 1000Gbps, max_viewers: 100000}]}]
channels: [{name: ` + channel + `, renditions: [400kbps, 1Mbps, 2.5Mbps, 5Mbps, 8Mbps], segment_size_factor: 80%..120%, history: 12s}]
links: [{name: loopback, bandwidth: 1Gbps, rtt: 1ms}]
audience: [{viewers: {0s: 1}}]
`

// Options sizes the benchmark.
type Options struct {
	RoundCount      int
	Duration        time.Duration
	ConnectionCount int
}

// Run starts a cluster and nginx, loads them in turn and prints the comparison.
func Run(ctx context.Context, output io.Writer, options Options) (err error) {
	cores, err := testbed.ReserveCores(1)
	if err != nil {
		return err
	}
	s, err := scenario.Parse([]byte(scenarioText), scenario.Overrides{})
	if err != nil {
		return err
	}
	// The load saturates the core, which an edge would answer with lower renditions and refusals.
	nodes, err := cluster.New(s, cluster.Options{PrepareCommand: cores.PinRole(scenario.RoleEdge), Settings: []string{"edge.cpu_budget=false"}})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, nodes.Close()) }()
	if err := nodes.Start(ctx); err != nil {
		return err
	}
	workload, err := prepareWorkload(ctx, nodes, nodes.ViewerAddresses[s.ListNodes(scenario.RoleSteering, 0)[0]], options)
	if err != nil {
		return err
	}
	certificate, err := nodes.GetSecrets().ReadViewerCertificate()
	if err != nil {
		return err
	}
	nginxAddress := nodes.GetSpareAddress(0)
	peer, err := nginx.Start(ctx, nginx.Options{
		Address: nginxAddress, Certificate: certificate, Files: workload.files, PrepareCommand: cores.PinCommand,
	})
	if err != nil {
		return err
	}
	defer peer.Close()
	return testbed.Compare(ctx, output, options.RoundCount,
		testbed.Contender{Name: "nginx", Measure: func(ctx context.Context) (testbed.Figures, error) {
			return workload.measureServer(ctx, peer.GetID(), []string{fmt.Sprintf("https://%s/", nginxAddress)})
		}},
		testbed.Contender{Name: "spillway", Measure: func(ctx context.Context) (testbed.Figures, error) {
			return workload.measureServer(ctx, nodes.GetProcessID(edgeIndex), workload.sessionURLs)
		}})
}

func prepareWorkload(ctx context.Context, nodes *cluster.Cluster, steering netip.AddrPort, options Options) (*workload, error) {
	authorities, err := nodes.GetSecrets().ReadTrustedAuthorities()
	if err != nil {
		return nil, err
	}
	token, err := nodes.MintToken(auth.AudienceHLS, channel)
	if err != nil {
		return nil, err
	}
	w := &workload{options: options, authorities: authorities, files: map[string][]byte{}}
	return w, w.openSessions(ctx, hlsformat.FormatJoinURL(steering.String(), token, channel)+"?start=edge")
}
