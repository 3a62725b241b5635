package egress

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bolero-sports/spillway/internal/auth"
	"github.com/bolero-sports/spillway/internal/bench/report"
	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/bench/testbed"
	"github.com/bolero-sports/spillway/internal/udp"
	"github.com/bolero-sports/spillway/internal/units"
	"github.com/bolero-sports/spillway/internal/wire"
)

const (
	floodViewerCount = 40_000
	floodDuration    = 2 * time.Second
	// floodObservationTime follows the start of the flood. Refused viewers keep retrying in it.
	floodObservationTime = 8 * time.Second
	// floodRTT is short, so that the time to a refusal is almost all the edge's.
	floodRTT = time.Millisecond

	stubBufferSize = 16 << 20
	stubBatchSize  = 64
)

// measureFlood sends 40,000 viewers in 2 s to an edge that has 1,000 and may
// have 5,000. They have their own generator, so stall_ratio is that of the 1,000.
func (b *benchmark) measureFlood(ctx context.Context) (testbed.Figures, error) {
	plan, err := parseScenario(floodObservationTime, "capacity: 10Gbps, max_viewers: 5000", "{0s: 1000}", scenario.Scale{})
	if err != nil {
		return nil, err
	}
	run := &edgeRun{plan: plan, coreCount: 1}
	var flood *report.Report
	var group errgroup.Group
	run.actions = map[time.Duration]func(){0: func() {
		group.Go(func() (err error) {
			flood, err = b.runFlood(ctx, run)
			return err
		})
	}}
	window, figures, err := b.execute(ctx, run)
	if err = errors.Join(err, group.Wait()); err != nil {
		return nil, err
	}
	flooded := flood.Windows[measuredWindow]
	figures["viewers"] = float64(window.PeakViewerCount + flooded.PeakViewerCount)
	figures["refused_viewers"] = float64(flooded.RefusedViewerCount)
	if refusal := flooded.FirstRefusal; refusal != nil {
		figures["refusal_ms_p50"], figures["refusal_ms_p99"] = refusal.P50, refusal.P99
	}
	if !flood.Valid {
		figures["passed"] = 0
	}
	return figures, nil
}

// runFlood runs the flood's viewers against a stub of steering, because the real one would refuse them first.
func (b *benchmark) runFlood(ctx context.Context, run *edgeRun) (*report.Report, error) {
	stub, err := newSteeringStub(run)
	if err != nil {
		return nil, err
	}
	var serving errgroup.Group
	serving.Go(stub.serveJoins)
	config, plan := run.viewers, *run.plan
	plan.Links = []scenario.Link{{
		Name: "flood", Share: 1, QueueDepth: 100 * time.Millisecond,
		Bandwidth: scenario.Range[units.Rate]{Min: 50e6, Max: 50e6}, RTT: scenario.Range[time.Duration]{Min: floodRTT, Max: floodRTT},
	}}
	plan.Audience = []scenario.Group{{Viewers: []scenario.CurvePoint{{At: settleTime}, {At: settleTime + floodDuration, ViewerCount: floodViewerCount}}}}
	config.Scenario, config.MachineIndex, config.ViewerAddresses = &plan, 1, slices.Clone(config.ViewerAddresses)
	for _, node := range plan.ListNodes(scenario.RoleSteering, scenario.Any) {
		config.ViewerAddresses[node] = stub.socket.GetLocalAddress()
	}
	generator, err := b.newGenerator(config)
	if err == nil {
		err = generator.Run(ctx)
	}
	if err = errors.Join(err, stub.socket.Close(), serving.Wait()); err != nil {
		return nil, err
	}
	result, err := generator.Finish()
	if err != nil {
		return nil, err
	}
	return report.Build(&plan, result, report.Servers{}), nil
}

// steeringStub answers every valid join with a ticket for one edge.
type steeringStub struct {
	socket   *udp.Socket
	verifier *auth.TokenVerifier
	cipher   *auth.TicketCipher
	edge     wire.Candidate
}

func newSteeringStub(run *edgeRun) (*steeringStub, error) {
	ticketKeys, err := run.nodes.GetSecrets().ReadTicketKeys()
	if err != nil {
		return nil, err
	}
	address := run.nodes.ViewerAddresses[edgeIndex]
	stub := &steeringStub{edge: wire.Candidate{ID: wire.ComputeEdgeID(run.plan.Nodes[edgeIndex].Name), Address: address, HTTPSHost: address.String()}}
	if stub.cipher, err = auth.NewTicketCipher(ticketKeys); err != nil {
		return nil, err
	}
	if stub.verifier, err = auth.NewTokenVerifier([][]byte{run.viewers.TokenKey}); err != nil {
		return nil, err
	}
	stub.socket, err = udp.Listen(netip.AddrPortFrom(address.Addr(), 0), udp.Options{ReceiveBufferSize: stubBufferSize})
	return stub, err
}

// serveJoins returns when the socket is closed.
func (s *steeringStub) serveJoins() error {
	receiver, sender := s.socket.NewReceiver(stubBatchSize, wire.MaxDatagramSize), s.socket.NewSender()
	var responder auth.JoinResponder
	for {
		messages, err := receiver.Receive(time.Time{})
		if errors.Is(err, net.ErrClosed) {
			return nil
		} else if err != nil {
			return err
		}
		now := time.Now()
		for _, message := range messages {
			if responder.Parse(message.Data) != nil || responder.Verify(s.verifier, now) != wire.JoinAccepted {
				continue
			}
			ticket := auth.Ticket{
				Session: responder.Request.Session, Channel: responder.Request.Channel, Address: message.From.Addr(),
				IssuedAt: now, Candidates: []wire.EdgeID{s.edge.ID},
			}
			sender.Add(message.From, responder.AppendAcceptance(nil, s.cipher, &ticket, []wire.Candidate{s.edge}))
		}
		sender.Flush()
	}
}
