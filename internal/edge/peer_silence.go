package edge

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/edge/hls"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/system/wait"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
)

const (
	// A poll without an answer after witnessDelay is repeated through other edges, its witnesses. Each waits for witnessTimeout.
	witnessDelay   = 250 * time.Millisecond
	witnessTimeout = 500 * time.Millisecond
	// witnessReplyTimeout also covers a TLS handshake with the witness.
	witnessReplyTimeout = time.Second
	// localWitnessCount witnesses are in the polling edge's region, and one more is in the polled edge's.
	localWitnessCount = 2
)

// statusPoller tells the silence of another edge from a fault of this edge's own link.
type statusPoller struct {
	nodes *peerNodes
	// fetchStatus reads a Status from target, which is an address and a path.
	fetchStatus func(ctx context.Context, target string) (hls.Status, error)
	// wasStaleSince reports whether this edge has missed the origin's heartbeats at any time since startTime.
	wasStaleSince func(startTime time.Time) bool
}

type witnessReply struct {
	status hls.Status
	err    error
}

// pollStatus returns an error only if the silence of peer is no sign of this edge's own isolation.
func (p *statusPoller) pollStatus(ctx context.Context, peer *config.Node) (hls.Status, error) {
	startTime := time.Now()
	witnessContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), witnessDelay+witnessReplyTimeout)
	defer cancel()
	replies := make(chan witnessReply, localWitnessCount+1)
	go p.askWitnesses(witnessContext, peer, replies)
	status, err := p.fetchStatus(ctx, peer.Address+hls.StatusPath)
	if err == nil || errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, context.Canceled) {
		return status, err
	}
	hasAnswer := false
	for reply := range replies {
		if reply.err == nil && reply.status.Reason != wire.ReasonFailover {
			return reply.status, nil
		}
		// A refusal, as by an edge that has stopped, shows at least that the link works.
		_, hasStatusCode := errors.AsType[*httpcall.StatusError](reply.err)
		if hasAnswer = hasAnswer || reply.err == nil || hasStatusCode || errors.Is(reply.err, syscall.ECONNREFUSED); reply.err == nil {
			break
		}
	}
	switch {
	// The witnesses of a region that is cut off agree with each other.
	case p.wasStaleSince(startTime) && (!hasAnswer || peer.Region != p.nodes.own.Region):
		return hls.Status{}, nil
	case !hasAnswer && len(p.listWitnesses(peer, p.nodes.own.Region, 1)) > 0:
		return hls.Status{}, hls.ErrUnconfirmedSilence
	default:
		return hls.Status{}, err
	}
}

// askWitnesses sends each witness's reply to replies, and then closes it.
func (p *statusPoller) askWitnesses(ctx context.Context, peer *config.Node, replies chan<- witnessReply) {
	defer close(replies)
	if wait.Sleep(ctx, witnessDelay) != nil {
		return
	}
	witnesses := p.listWitnesses(peer, p.nodes.own.Region, localWitnessCount)
	if peer.Region != p.nodes.own.Region {
		witnesses = slices.Concat(witnesses, p.listWitnesses(peer, peer.Region, 1))
	}
	var requests sync.WaitGroup
	for _, address := range witnesses {
		requests.Go(func() {
			status, err := p.fetchStatus(ctx, address+hls.StatusPath+"/"+peer.Name)
			replies <- witnessReply{status, err}
		})
	}
	requests.Wait()
}

// listWitnesses returns the addresses of up to count edges of region, other than peer and this edge.
func (p *statusPoller) listWitnesses(peer *config.Node, region string, count int) (addresses []string) {
	for index := range p.nodes.edges {
		if edge := &p.nodes.edges[index]; len(addresses) < count && edge.Region == region && edge.Name != peer.Name && edge.Name != p.nodes.own.Name {
			addresses = append(addresses, edge.Address)
		}
	}
	return addresses
}

// FetchStatus assumes that an edge works if this edge's configuration does not list it yet. One that has been removed is leaving.
func (s *httpsService) FetchStatus(ctx context.Context, id wire.EdgeID) (hls.Status, error) {
	poller := statusPoller{nodes: s.peers.Load(), fetchStatus: s.fetchPeerStatus, wasStaleSince: s.wasStaleSince}
	peer, isListed := poller.nodes.edgesByID[id]
	if !isListed && poller.nodes.isEdgeRemoved(ctx, id, s.fetchMembership) {
		return hls.Status{Reason: wire.ReasonLeave}, nil
	}
	if !isListed {
		return hls.Status{}, nil
	}
	status, err := s.takeovers.pollStatus(ctx, &poller, &peer)
	// The players of an edge with an invalid certificate verify none.
	status.HasInvalidCertificate = status.HasInvalidCertificate && s.env.CheckViewerCertificate() == nil
	return status, err
}

// fetchPeerStatus reports an unreachable network only when ctx ends, like a silence, so that the heartbeats can show whose fault it is.
func (s *httpsService) fetchPeerStatus(ctx context.Context, target string) (status hls.Status, err error) {
	err = s.callPeer(ctx, http.MethodGet, target, nil, &status)
	if _, hasStatusCode := errors.AsType[*httpcall.StatusError](err); err != nil && !hasStatusCode && !errors.Is(err, syscall.ECONNREFUSED) {
		<-ctx.Done()
	}
	return status, err
}

func (s *httpsService) wasStaleSince(startTime time.Time) bool {
	staleTime := s.staleTime.Load()
	return s.relay.GetStatus().IsStale(time.Now()) || staleTime != nil && staleTime.After(startTime)
}

// serveWitnessRequest polls an edge for another one, which has got no answer from it.
func (s *httpsService) serveWitnessRequest(writer http.ResponseWriter, request *http.Request) {
	peer, isListed := s.peers.Load().edgesByID[wire.ComputeEdgeID(request.PathValue("edge"))]
	if !isListed {
		http.NotFound(writer, request)
		return
	}
	ctx, cancel := context.WithTimeout(request.Context(), witnessTimeout)
	defer cancel()
	status, err := s.fetchPeerStatus(ctx, peer.Address+hls.StatusPath)
	if err != nil {
		status = hls.Status{Reason: wire.ReasonFailover}
	}
	httpcall.WriteJSON(writer, status)
}
