package steering

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/protocol/overflow"
	"github.com/bolero-sports/spillway/internal/steering/placement"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
)

// probeTimeout is far above a round trip inside a region, including a TLS handshake on a busy edge.
const probeTimeout = time.Second

// probeRequestTimeout is longer, because ending a request closes its connection. A handshake for each probe
// would take more time from an overloaded edge than its viewers do.
const probeRequestTimeout = 5 * time.Second

func (s *server) handleReport(writer http.ResponseWriter, request *http.Request) {
	var report loadreport.Report
	var reply loadreport.Reply
	err := json.NewDecoder(http.MaxBytesReader(writer, request.Body, loadreport.MaxSize)).Decode(&report)
	if err == nil {
		if err := node.CheckPeerName(request, report.Name); err != nil {
			http.Error(writer, "load report: "+err.Error(), http.StatusForbidden)
			return
		}
		report.RoundTrip, _ = time.ParseDuration(request.Header.Get(loadreport.RoundTripHeader)) // The header is optional.
		s.updatePlacerWithHeartbeat(func(now time.Duration) { reply, err = s.placer.HandleReport(now, &report) })
	}
	if err != nil {
		http.Error(writer, "load report: "+err.Error(), http.StatusBadRequest)
		return
	}
	s.counters.reports.Add(1)
	s.audienceLog.recordReport(time.Since(s.startTime), &report)
	s.yields.recordReport(time.Now(), &report)
	reply.FailedCDNs = s.selectCDNs(probeFailed).ListPathwayIDs()
	reply.HasCDNFailed = slices.Contains(reply.FailedCDNs, overflow.PathwayID)
	httpcall.WriteJSON(writer, reply)
}

// updatePlacerWithHeartbeat is updatePlacer, after it has told the placer the state of this node's timeline.
func (s *server) updatePlacerWithHeartbeat(update func(now time.Duration)) {
	s.updatePlacer(func(now time.Duration) {
		if timeline := s.relay.GetStatus(); !timeline.ConfirmedTime.IsZero() {
			s.placer.HandleHeartbeat(now, now-timeline.ConfirmedTime.Sub(s.startTime), timeline.Position)
		}
		update(now)
	})
}

// runMaintenance advances the placer's timers and performs the I/O that it asks for, until ctx is cancelled.
func (s *server) runMaintenance(ctx context.Context) {
	var requests sync.WaitGroup
	defer requests.Wait()
	requests.Go(func() { s.loadSiblingSummary(ctx) })
	ticker := time.NewTicker(placement.TickInterval)
	defer ticker.Stop()
	for {
		var tasks placement.Tasks
		s.updatePlacerWithHeartbeat(func(now time.Duration) { tasks = s.placer.Tick(now) })
		for _, name := range tasks.ProbeEdges {
			requests.Go(func() { s.probeEdge(ctx, name) })
		}
		for _, name := range tasks.ProbeRegions {
			requests.Go(func() { s.probeRegion(ctx, name) })
		}
		for _, request := range tasks.FetchSummaries {
			requests.Go(func() { s.loadRegionSummary(ctx, request) })
		}
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

// requestReadiness joins the request to the node with name at address that is in flight, or starts one.
func (s *server) requestReadiness(ctx context.Context, name, address string) <-chan singleflight.Result {
	path := node.AddRecipient(node.ReadinessPath, name)
	return s.probes.DoChan(address+path, func() (any, error) {
		ctx, cancel := context.WithTimeout(ctx, probeRequestTimeout)
		defer cancel()
		return s.fetchBody(ctx, address, path, false)
	})
}

// probeEdge asks a silent edge whether it is ready. One of version 0.5 that is not in the configuration cannot be asked, and fails.
func (s *server) probeEdge(ctx context.Context, name string) {
	isReady := false
	edge, isConfigured := s.env.GetConfig().FindNode(name)
	if !isConfigured {
		s.updatePlacer(func(time.Duration) { edge.Address = s.placer.GetNodeAddress(name) })
	}
	if edge.Address != "" {
		select {
		case result := <-s.requestReadiness(ctx, name, edge.Address):
			isReady = result.Err == nil
		case <-time.After(probeTimeout):
		}
	}
	s.updatePlacer(func(now time.Duration) { s.placer.HandleProbe(now, name, isReady) })
}
