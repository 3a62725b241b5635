package steering

import (
	"context"
	"net/http"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

func (s *startServer) serveFirstManifest(writer http.ResponseWriter, request *http.Request) {
	ticket, isValid := s.server.openHLSTicket(writer, request)
	if !isValid {
		return
	}
	if hlsformat.IsMedia3(request.Header) {
		s.steered.addSession(time.Now(), ticket.Session, struct{}{})
	}
	listed, cdns := ticket.Candidates, s.server.listWorkingCDNs().RankCDNs(ticket.Session)
	hasLongPath := viewerhttp.GetMinRTT(request) >= viewerhttp.MinRadioRTT
	hlsformat.ServeFirstManifest(writer, request, listed, (*s.server.configuredPeers.Load())[listed[len(listed)-1]].HTTPSHost, cdns, hasLongPath, func() bool {
		return s.server.isEdgeReady(request.Context(), listed[0])
	})
}

// isEdgeReady reports whether the edge with id is of this region, and passes a probe within hlsformat.FirstManifestTimeout.
func (s *server) isEdgeReady(ctx context.Context, id wire.EdgeID) bool {
	for _, edge := range s.env.GetRegion().Edges {
		if wire.ComputeEdgeID(edge.Name) != id {
			continue
		}
		select {
		// Other callers share the probe, so the viewer must not cancel it.
		case result := <-s.requestReadiness(context.WithoutCancel(ctx), edge.Name, edge.Address):
			return result.Err == nil
		case <-time.After(hlsformat.FirstManifestTimeout):
		}
	}
	return false
}
