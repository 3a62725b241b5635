package steering

import (
	"context"
	"net/http"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/transport/dualstack"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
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

// serveMembership answers hlsformat.MembershipPath.
func (s *server) serveMembership(writer http.ResponseWriter, request *http.Request) {
	id, err := hlsformat.ParsePathwayID(request.PathValue("edge"))
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	isMember := slices.ContainsFunc(s.env.GetConfig().ListNodes(), func(node config.Node) bool {
		return node.Role == pki.RoleEdge && wire.ComputeEdgeID(node.Name) == id
	})
	s.updatePlacer(func(time.Duration) { isMember = isMember || s.placer.HasLocalEdge(id) })
	httpcall.WriteJSON(writer, isMember)
}
