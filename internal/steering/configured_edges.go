package steering

import (
	"context"
	"net/netip"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/transport/dualstack"
)

const maxConcurrentLookups = 32

// configureEdges gives the placer the region's edges. Their names are resolved in the background, so that neither a start nor
// a reload waits for DNS. An edge whose name does not resolve is used once it reports. The caller must hold s.mutex.
func (s *server) configureEdges(now time.Duration, nodes []config.EdgeNode) {
	edges := make([]loadreport.Report, len(nodes))
	for index, edge := range nodes {
		address, _ := netip.ParseAddrPort(edge.ViewerAddress) // invalid for a name
		edges[index] = loadreport.Report{Name: edge.Name, Address: address, HTTPSHost: edge.ViewerAddress, Capacity: int64(edge.Capacity), MaxViewers: edge.MaxViewers}
	}
	s.placer.SetConfiguredEdges(now, edges)
	if s.cancelLookups != nil {
		s.cancelLookups()
	}
	ctx, cancel := context.WithCancel(context.Background())
	s.cancelLookups = cancel
	go s.resolveEdges(ctx, edges)
}

func (s *server) resolveEdges(ctx context.Context, edges []loadreport.Report) {
	var group errgroup.Group
	group.SetLimit(maxConcurrentLookups)
	for _, edge := range edges {
		if !edge.Address.IsValid() {
			group.Go(func() error { s.resolveEdge(ctx, edge); return nil })
		}
	}
}

func (s *server) resolveEdge(ctx context.Context, edge loadreport.Report) {
	addresses, err := dualstack.Resolve(ctx, edge.HTTPSHost)
	s.updatePlacer(func(now time.Duration) {
		switch {
		case ctx.Err() != nil: // A reload may have removed the edge.
		case err != nil:
			s.env.Logger.Warn("edge's viewer_address does not resolve", "edge", edge.Name, "error", err)
		default:
			addresses = append(addresses, netip.AddrPort{})
			edge.Address, edge.IPv6Address = addresses[0], addresses[1]
			s.placer.AddResolvedEdge(now, &edge)
		}
	})
}
