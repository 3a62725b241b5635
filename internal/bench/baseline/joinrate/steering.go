package joinrate

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/testbed"
	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/transport/udp"
)

const (
	viewerDemand = 8_000_000
	// baseViewerCount puts each edge at 8% of its capacity, where the load bound applies.
	baseViewerCount  = 1_000_000
	clientBatchSize  = 64
	clientBufferSize = 8 << 20
)

// steeringRun is one measurement of a steering process. Its edges exist only as load reports.
type steeringRun struct {
	*comparison
	address      netip.AddrPort
	ticketCipher *auth.TicketCipher
	// arrivalCounts holds each edge's placements, which its reports then reflect.
	arrivalCounts map[wire.EdgeID]*atomic.Int64
}

func (c *comparison) measureSteering(ctx context.Context) (testbed.Figures, error) {
	var reporters sync.WaitGroup
	defer reporters.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	region := &c.cluster.Config.Regions[0]
	run := &steeringRun{
		comparison: c, address: netip.MustParseAddrPort(region.Steering[0].ViewerAddress),
		arrivalCounts: map[wire.EdgeID]*atomic.Int64{},
	}
	if err := run.loadKeys(); err != nil {
		return nil, err
	}
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	server, err := c.startProgram(ctx, true, executable, "steering", "--config", c.cluster.GetConfigPath(), "--name", region.Steering[0].Name)
	if err != nil {
		return nil, err
	}
	defer server.Kill()
	for _, edge := range region.Edges {
		reporter, err := run.newReporter(edge, region.Steering[0].Address)
		if err != nil {
			return nil, err
		}
		reporters.Go(func() { reporter.Run(ctx) })
	}
	if c.ComparesRights {
		if err := c.startRights(ctx, executable, &reporters); err != nil {
			return nil, err
		}
	}
	clientCount := runtime.GOMAXPROCS(0)
	return c.measureServer(ctx, server, clientCount, func(ctx context.Context, counts *outcomeCounts) error {
		return run.runClient(ctx, counts, max(1, c.Concurrency/clientCount))
	})
}

func (r *steeringRun) loadKeys() error {
	tokenKeys, err := r.cluster.GetSecrets().ReadTokenKeys()
	if err != nil {
		return err
	}
	ticketKeys, err := r.cluster.GetSecrets().ReadTicketKeys()
	if err != nil {
		return err
	}
	if r.ticketCipher, err = auth.NewTicketCipher(ticketKeys); err != nil {
		return err
	}
	return r.mintTokens(tokenKeys[0])
}

func (r *steeringRun) newReporter(edge config.EdgeNode, steeringAddress string) (*loadreport.Reporter, error) {
	client, err := node.NewClient(r.cluster.Config, pki.RoleEdge, nil)
	arrivalCount := &atomic.Int64{}
	r.arrivalCounts[wire.ComputeEdgeID(edge.Name)] = arrivalCount
	return &loadreport.Reporter{
		Client: client, Logger: slog.New(slog.DiscardHandler), HandleReply: func(*loadreport.Report, loadreport.Reply) {},
		ListSteeringAddresses: func() []string { return []string{steeringAddress} },
		CollectReport: func() loadreport.Report {
			viewerCount := baseViewerCount + arrivalCount.Load()
			return loadreport.Report{
				Name: edge.Name, Address: netip.MustParseAddrPort(edge.ViewerAddress), HTTPSHost: edge.ViewerAddress,
				Capacity: int64(edge.Capacity), MaxViewers: edge.MaxViewers, MeanDemand: viewerDemand,
				Demand: viewerCount * viewerDemand, ViewerCount: int(viewerCount), ArrivalCount: uint64(viewerCount),
			}
		},
	}, err
}

// runClient keeps window joins in flight on one socket, each with a new session ID.
func (r *steeringRun) runClient(ctx context.Context, counts *outcomeCounts, window int) error {
	localAddress := r.address.Addr()
	if r.ComparesPrefixes {
		localAddress = netip.IPv4Unspecified()
	}
	socket, err := udp.Listen(netip.AddrPortFrom(localAddress, 0), udp.Options{ReceiveBufferSize: clientBufferSize})
	if err != nil {
		return err
	}
	defer socket.Close()
	receiver, sender := socket.NewReceiver(clientBatchSize, wire.MaxDatagramSize), socket.NewSender()
	joins := map[wire.SessionID]*auth.Join{}
	for ctx.Err() == nil {
		for range min(window-len(joins), 2*clientBatchSize) {
			session := wire.SessionID(rand.Uint64())
			if joins[session], err = newJoin(r.tokens[counts.getNextTokenIndex()], session); err != nil {
				return err
			}
			sender.Add(r.address, joins[session].AppendCopy(nil, 0, 0))
			if r.ComparesPrefixes {
				sender.SetSource(getLoopbackAddress(rand.N(prefixCount)))
			}
		}
		sender.Flush()
		deadline := time.Now().Add(replyTimeout)
		messages, err := receiver.Receive(deadline)
		if err != nil {
			return err
		}
		if len(messages) == 0 && time.Now().After(deadline) {
			counts.failedCount.Add(int64(len(joins)))
			clear(joins)
		}
		for i := range messages {
			if err := r.checkReply(joins, messages[i].Data, counts); err != nil {
				return err
			}
		}
	}
	return nil
}

func newJoin(token string, session wire.SessionID) (*auth.Join, error) {
	credential, err := auth.ParseCredential(token)
	if err != nil {
		return nil, err
	}
	return auth.NewJoin(credential, wire.JoinRequest{Session: session, Channel: channelName})
}

// checkReply authenticates a reply as a viewer would, and opens its ticket as an edge would.
func (r *steeringRun) checkReply(joins map[wire.SessionID]*auth.Join, datagram []byte, counts *outcomeCounts) error {
	header, err := wire.ParseHeader(datagram)
	join := joins[header.Session]
	if err != nil || join == nil {
		return err
	}
	delete(joins, header.Session)
	result, err := join.OpenReply(datagram)
	if err != nil {
		return err
	}
	if result.Status != wire.JoinAccepted {
		counts.failedCount.Add(1)
		return nil
	}
	ticket, err := r.ticketCipher.Open(result.Ticket)
	if err != nil {
		return err
	}
	arrivalCount := r.arrivalCounts[result.Candidates[0].ID]
	if ticket.Secret != result.Secret || ticket.Session != header.Session || arrivalCount == nil {
		return fmt.Errorf("the ticket of session %d does not match its reply", header.Session)
	}
	arrivalCount.Add(1)
	counts.placedCount.Add(1)
	return nil
}
