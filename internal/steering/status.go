package steering

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/steering/placement"
	"github.com/bolero-sports/spillway/internal/steering/subjects"
	"github.com/bolero-sports/spillway/internal/transport/udp"
)

// Status is the "details" of a steering node's status. Counts are since the node's start.
type Status struct {
	placement.Status
	// PlacementCount includes SpillCount, the viewers sent to another region.
	PlacementCount uint64 `json:"placement_count"`
	SpillCount     uint64 `json:"spill_count"`
	// RebalanceCount is the viewers that were given a better edge than their own.
	RebalanceCount uint64 `json:"rebalance_count"`
	// RefusalCount is the retry-after replies, and DenialCount the rejected tokens.
	RefusalCount uint64 `json:"refusal_count"`
	DenialCount  uint64 `json:"denial_count"`
	// TicketKeyID names the key that seals this node's tickets.
	TicketKeyID uint32 `json:"ticket_key_id,omitempty"`
	// TokenKeyIDs names the keys whose tokens the node accepts. The first is the one that signs.
	TokenKeyIDs []auth.TokenKeyID `json:"token_key_ids,omitempty"`
	// TopSubjects holds the subjects with the most concurrent sessions in the fleet, among those that this node counts.
	TopSubjects []subjects.Count `json:"top_subjects,omitempty"`
	// Audience describes the region's viewers and channels.
	Audience AudienceStatus `json:"audience"`
}

// counters has one count per outcome of a join request, and the count of load reports.
type counters struct {
	placed, spilled, repeated, refused, denied, malformed, overflowed atomic.Uint64
	// rebalanced and stayed are the outcomes of wire.ReasonRebalance.
	rebalanced, stayed atomic.Uint64

	reports atomic.Uint64
	// firstParts counts the joins that got media with their ticket, and mediaBytes the IP bytes of that media and the files of start pathways.
	firstParts, mediaBytes atomic.Uint64
}

func (c *counters) countDecision(reason wire.JoinReason, decision *placement.Decision, candidateCount int) {
	switch {
	case decision.IsRepeat:
		c.repeated.Add(1)
	case reason == wire.ReasonRebalance && candidateCount == 0:
		c.stayed.Add(1)
	case reason == wire.ReasonRebalance:
		c.rebalanced.Add(1)
	case candidateCount == 0:
		c.refused.Add(1)
	case decision.IsRemote:
		c.spilled.Add(1)
	default:
		c.placed.Add(1)
	}
}

func (s *server) getStatus() Status {
	spillCount := s.counters.spilled.Load()
	status := Status{
		PlacementCount: s.counters.placed.Load() + spillCount,
		SpillCount:     spillCount,
		TicketKeyID:    s.keys.Load().ticketCipher.ListKeyIDs()[0],
		TokenKeyIDs:    s.keys.Load().verifier.ListKeyIDs(),
		RebalanceCount: s.counters.rebalanced.Load(),
		RefusalCount:   s.counters.refused.Load() + s.env.ViewerGate.RefusalCount.Load(),
		DenialCount:    s.counters.denied.Load(),
	}
	s.updatePlacer(func(now time.Duration) { status.Status = s.placer.GetStatus(now) })
	return status
}

func (s *server) registerMetrics(sockets []*udp.Socket) {
	registerCounter := func(name, help string, labels prometheus.Labels, getValue func() uint64) {
		options := prometheus.CounterOpts{Name: "spillway_steering_" + name, Help: help, ConstLabels: labels}
		s.env.Metrics.MustRegister(prometheus.NewCounterFunc(options, func() float64 { return float64(getValue()) }))
	}
	registerGauge := func(name, help string, labels prometheus.Labels, getValue func(*Status) float64) {
		options := prometheus.GaugeOpts{Name: "spillway_steering_" + name, Help: help, ConstLabels: labels}
		s.env.Metrics.MustRegister(prometheus.NewGaugeFunc(options, func() float64 {
			status := s.getStatus()
			return getValue(&status)
		}))
	}
	c := &s.counters
	for outcome, counter := range map[string]*atomic.Uint64{
		"placed": &c.placed, "spilled": &c.spilled, "repeated": &c.repeated, "refused": &c.refused, "overflowed": &c.overflowed,
		"shed": &s.env.ViewerGate.RefusalCount, "denied": &c.denied, "malformed": &c.malformed, "rebalanced": &c.rebalanced, "stayed": &c.stayed,
	} {
		registerCounter("joins_total", "Join requests by outcome.", prometheus.Labels{"outcome": outcome}, counter.Load)
	}
	registerCounter("first_parts_total", "Joins that got their first part with the ticket.", nil, c.firstParts.Load)
	registerCounter("media_bytes_total", "IP bytes of first parts, and bytes of the files of HLS start pathways.", nil, c.mediaBytes.Load)
	registerCounter("load_reports_total", "Load reports accepted.", nil, c.reports.Load)
	registerCounter("receive_drops_total", "Datagrams that the kernel dropped before steering read them.", nil,
		func() (dropCount uint64) {
			for _, socket := range sockets {
				dropCount += socket.GetStats().ReceiveDrops
			}
			return dropCount
		})
	registerGauge("utilization_ratio", "Estimated demand over capacity of the edges that receive viewers.", nil,
		func(status *Status) float64 { return status.Utilization })
	for _, state := range placement.ListEdgeStates() {
		registerGauge("edges", "Edges of the region by state.", prometheus.Labels{"state": string(state)},
			func(status *Status) float64 { return float64(status.CountEdges(state)) })
	}
}
