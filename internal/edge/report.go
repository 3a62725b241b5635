package edge

import (
	"context"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/relay"
	"github.com/bolero-sports/spillway/internal/edge/admission"
	"github.com/bolero-sports/spillway/internal/edge/departure"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// statistics holds the figures that cover the period between two load reports.
type statistics struct {
	mutex                  sync.Mutex
	periodStart            time.Time
	sentBytes, repairBytes uint64
	egress                 int64
	repairShare            float64
	networks               []loadreport.NetworkQuality
}

// Status is an edge's part of /v1/status.
type Status struct {
	loadreport.Report
	Relay relay.Report `json:"relay"`
	// CutOffCount is the number of sessions since the edge's start that were still open at the deadline of a drain.
	CutOffCount int64 `json:"cut_off_count"`
	// PinnedCount is the number of HLS players that cannot change their edge, including those that this edge redirects.
	PinnedCount int `json:"pinned_count"`
	// KeptCount is the number of viewers that a restart leaves to the next process. It is nil for an edge without a supervisor.
	KeptCount *int `json:"kept_count,omitempty"`
}

func (s *server) getStatus() Status {
	status := Status{Report: s.buildReport(), Relay: s.relay.GetReport(), CutOffCount: s.departure.cutOffCount.Load(), PinnedCount: s.https.handler.CountPinnedViewers()}
	if s.https.connections != nil {
		status.KeptCount = new(s.shared.Ledger.GetLoad().TransportViewerCounts[admission.TransportHLS])
	}
	return status
}

// runReporter registers the edge with steering once it has a timeline to serve.
func (s *server) runReporter(ctx context.Context) {
	if !s.relay.GetWindow().WaitUntilConfirmed(ctx) {
		return
	}
	s.updateDeparture(time.Now())
	s.updatePullReserve()
	reporter := &loadreport.Reporter{
		Client: s.env.HTTPClient, Logger: s.env.Logger, HandleReply: s.handleReportReply, Trigger: s.reportTrigger,
		ListSteeringAddresses: s.listSteeringAddresses,
		CollectReport: func() loadreport.Report {
			s.closeStatisticsPeriod(time.Now())
			return s.buildReport()
		},
	}
	reporter.Run(ctx)
}

// requestReport sends a load report ahead of its interval.
func (s *server) requestReport() {
	select {
	case s.reportTrigger <- struct{}{}:
	default:
	}
}

func (s *server) listSteeringAddresses() []string {
	var addresses []string
	for _, steering := range s.env.GetRegion().Steering {
		addresses = append(addresses, steering.Address)
	}
	return addresses
}

// closeStatisticsPeriod updates the rates and network qualities, unless an extra report has made the period too short.
func (s *server) closeStatisticsPeriod(now time.Time) {
	period := &s.statistics
	period.mutex.Lock()
	defer period.mutex.Unlock()
	elapsed := now.Sub(period.periodStart)
	if elapsed < loadreport.Interval/2 {
		return
	}
	repairBytes, sentBytes := s.shared.Counters.RepairBytes.Load(), s.shared.Counters.SentBytes.Load()
	period.egress = int64(8 * float64(sentBytes-period.sentBytes) / elapsed.Seconds())
	period.repairShare = float64(repairBytes-period.repairBytes) / max(float64(sentBytes-period.sentBytes), 1)
	period.periodStart, period.sentBytes, period.repairBytes, period.networks = now, sentBytes, repairBytes, nil
	for _, quality := range s.shared.Networks.Rotate() {
		period.networks = append(period.networks, loadreport.NetworkQuality{
			Network: quality.Network, ViewerCount: quality.SampleCount, RTT: quality.RTT, Loss: quality.Loss,
		})
	}
}

func (s *server) buildReport() loadreport.Report {
	load, timeline, limits := s.shared.Ledger.GetLoad(), s.relay.GetStatus(), s.limits.Load()
	report := loadreport.Report{
		Name: s.env.Name, Address: s.sockets.Address, IPv6Address: s.sockets.IPv6Address, HTTPSHost: s.env.GetNode().ViewerAddress, NodeAddress: s.env.GetNode().Address,
		Capacity: max(int64(load.Capacity), 1), Demand: int64(load.Demand), MeanDemand: int64(load.MeanDemand),
		FloorLoad: int64(load.Floor), JoinFloorLoad: int64(load.JoinFloor), FloorCapacity: int64(load.OfferedFloorCapacity),
		ViewerCount: load.ViewerCount, MaxViewers: limits.OfferedViewers, ReservedSlotCount: limits.ReservedSlotCount, RenditionViewerCounts: load.RenditionViewerCounts,
		YieldingSubject: load.YieldingSubject, YieldableCount: load.YieldableCount, YieldablePausedCount: load.YieldablePausedCount,
		ArrivalCount: s.shared.Counters.Arrivals.Load(), DepartureCount: load.TurnoverCount,
		TimelinePosition: timeline.Position, HeartbeatAge: time.Since(timeline.ConfirmedTime), Draining: s.departure.isDraining(),
		HasSlowFetches: s.hasSlowFetches(time.Now()), IsStarved: s.shared.Clock.IsStarved(time.Since(s.shared.Epoch)),
		HasPlayback: s.shared.Audience.IsComplete(time.Since(s.shared.Epoch)), Playback: s.shared.Audience.ListRecent(time.Since(s.shared.Epoch)),
	}
	report.HasInvalidCertificate, report.TicketKeyIDs = s.env.CheckViewerCertificate() != nil, s.shared.Tickets.Load().ListKeyIDs()
	report.ServiceAddress, report.Draining = s.env.GetAddressStatus(), report.Draining || s.env.CheckServiceAddress() != nil
	report.Transfers = s.relay.ListTransfers(time.Now())
	report.WithheldDemand = int64(s.https.handler.SumWithheldDemand(time.Now()))
	report.ResumeCount = s.shared.Audience.ResumeCount.Load()
	report.HomeRegions = departure.ListHomeRegions(s.shared.Ledger, wire.ComputeRegionID(s.env.Region))
	if report.MeanDemand == 0 {
		report.MeanDemand = s.estimateUnmeasuredDemand()
	}
	period := &s.statistics
	period.mutex.Lock()
	defer period.mutex.Unlock()
	report.Egress, report.RepairShare = period.egress, period.repairShare
	report.Networks = period.networks
	return report
}

// estimateUnmeasuredDemand returns the mean bitrate of the channels' highest renditions, or 0 without a channel.
func (s *server) estimateUnmeasuredDemand() int64 {
	var sum, count int64
	for _, entry := range s.listNewestEntries() {
		sum, count = sum+entry.Renditions[len(entry.Renditions)-1].Bitrate, count+1
	}
	return sum / max(count, 1)
}

// listNewestEntries returns the newest entry of each channel.
func (s *server) listNewestEntries() (newest []*media.Entry) {
	for _, channel := range s.relay.GetWindow().ListChannels() {
		if entries := s.relay.ListRecent(channel); len(entries) > 0 {
			newest = append(newest, entries[len(entries)-1])
		}
	}
	return newest
}
