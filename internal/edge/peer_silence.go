package edge

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/edge/hls"
	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
)

const (
	// A poll without an answer after witnessDelay is repeated through other edges, its witnesses. Each waits for witnessTimeout.
	witnessDelay   = 250 * time.Millisecond
	witnessTimeout = 500 * time.Millisecond
	// witnessReplyTimeout also covers a TLS handshake with the witness.
	witnessReplyTimeout = time.Second
	// statusRequestTimeout bounds the time for which a dead connection hides the return of an edge.
	statusRequestTimeout = 5 * time.Second
	// localWitnessCount witnesses are in the polling edge's region, one more is in the polled edge's, and one in a third.
	localWitnessCount = 2
)

// statusPoller tells the silence of another edge from a fault of this edge's own link.
type statusPoller struct {
	own       config.Node
	inquiries *inquiryTable
	// otherRegions holds some regions other than that of own.
	otherRegions []*config.Region
	// listEdges returns possible witnesses, among them some of region.
	listEdges func(region string) []loadreport.Peer
	// fetchStatus reads a Status from target, which is an address and a path.
	fetchStatus func(ctx context.Context, target string) (hls.Status, error)
	// wasStaleSince reports whether this edge has missed the origin's heartbeats at any time since startTime.
	wasStaleSince func(startTime time.Time) bool
	// isServedLocally, if not nil, reports whether this edge is a successor of the named one, and keeps its viewers. A probe of
	// the service address would ask this edge too, but waits behind the handshakes of all those viewers.
	isServedLocally func(name string) bool
}

type witnessReply struct {
	status hls.Status
	err    error
}

// pollStatus returns an error only if the silence of peer is no sign of this edge's own isolation.
func (p *statusPoller) pollStatus(ctx context.Context, peer *loadreport.Peer) (hls.Status, error) {
	startTime, results := time.Now(), make(chan inquiryResult, 1)
	timer := time.AfterFunc(witnessDelay, func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), witnessReplyTimeout)
		defer cancel()
		results <- p.inquiries.runInquiry(ctx, peer.Region, func() inquiryResult { return p.askWitnesses(context.WithoutCancel(ctx), peer) })
	})
	defer timer.Stop()
	status, err := p.fetchStatus(ctx, peer.NodeAddress+hls.StatusPath)
	if err == nil || errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, context.Canceled) {
		return status, err
	}
	switch result := <-results; {
	case result.reply != nil:
		return result.reply.status, nil
	// The witnesses of a region that is cut off agree with each other.
	case p.wasStaleSince(startTime) && (!result.hasAnswer || peer.Region != p.own.Region):
		return hls.Status{}, nil
	case !result.hasAnswer && len(p.listWitnesses(peer, p.own.Region, 1)) > 0:
		return hls.Status{}, hls.ErrUnconfirmedSilence
	default:
		return hls.Status{}, err
	}
}

// askWitnesses returns at the first witness's verdict.
func (p *statusPoller) askWitnesses(ctx context.Context, peer *loadreport.Peer) (result inquiryResult) {
	witnesses := p.listWitnesses(peer, p.own.Region, localWitnessCount)
	if peer.Region != p.own.Region {
		witnesses = slices.Concat(witnesses, p.listWitnesses(peer, peer.Region, 1), p.listThirdRegionWitness(peer))
	}
	replies := make(chan witnessReply, len(witnesses))
	for _, address := range witnesses {
		go func() {
			ctx, cancel := context.WithTimeout(ctx, witnessReplyTimeout)
			defer cancel()
			status, err := p.fetchStatus(ctx, address+hls.StatusPath+"/"+peer.Name+"?"+url.Values{loadreport.RegionParameter: {peer.Region}}.Encode())
			replies <- witnessReply{status, err}
		}()
	}
	for range witnesses {
		reply := <-replies
		if reply.hasReachedEdge() {
			result.reply = &reply
		}
		// A refusal, as by an edge that has stopped, shows at least that the link works.
		_, hasStatusCode := errors.AsType[*httpcall.StatusError](reply.err)
		if result.hasAnswer = result.hasAnswer || reply.err == nil || hasStatusCode || errors.Is(reply.err, syscall.ECONNREFUSED); reply.err == nil {
			break
		}
	}
	return result
}

// listThirdRegionWitness returns up to one address. Only its edge reaches both this edge and peer if just the path between their regions has failed.
func (p *statusPoller) listThirdRegionWitness(peer *loadreport.Peer) []string {
	for _, region := range p.otherRegions {
		if addresses := p.listWitnesses(peer, region.Name, 1); region.Name != peer.Region && len(addresses) > 0 {
			return addresses
		}
	}
	return nil
}

// listWitnesses returns the addresses of up to count edges of region, other than peer and this edge.
func (p *statusPoller) listWitnesses(peer *loadreport.Peer, region string, count int) (addresses []string) {
	for _, edge := range p.listEdges(region) {
		if len(addresses) < count && edge.Region == region && edge.Name != peer.Name && edge.Name != p.own.Name && edge.NodeAddress != "" && !slices.Contains(addresses, edge.NodeAddress) {
			addresses = append(addresses, edge.NodeAddress)
		}
	}
	return addresses
}

// resolvePeer returns the edge with id, then any others that steering has named with it, or nil if its address is unknown. region may be empty.
func (s *httpsService) resolvePeer(ctx context.Context, id wire.EdgeID, region string) (peers []loadreport.Peer, isRemoved bool) {
	nodes := s.peers.Load()
	if peer, isListed := nodes.findEdge(id); isListed {
		return []loadreport.Peer{peer}, false
	}
	if nodes.formerIDs[id] {
		return nil, true
	}
	lookup := s.directory.lookUpPeer(ctx, id, region, s.fetchPeers)
	if len(lookup.peers) == 0 || lookup.peers[0].NodeAddress == "" {
		return nil, lookup.hasAnswer && len(lookup.peers) == 0
	}
	return lookup.peers, false
}

// FetchStatus assumes that an edge works while its address is unknown. One that has been removed is leaving.
func (s *httpsService) FetchStatus(ctx context.Context, id wire.EdgeID) (hls.Status, error) {
	peers, isRemoved := s.resolvePeer(ctx, id, s.directory.findPeer(id).Region)
	if isRemoved {
		return hls.Status{Reason: wire.ReasonLeave}, nil
	}
	// A slow lookup must not make the poll time out.
	if deadline, hasDeadline := ctx.Deadline(); len(peers) == 0 || hasDeadline && time.Until(deadline) < witnessTimeout {
		return hls.Status{}, nil
	}
	nodes := s.peers.Load()
	poller := statusPoller{own: nodes.own, otherRegions: nodes.fallbackRegions, inquiries: &s.inquiries, fetchStatus: s.fetchPeerStatus, wasStaleSince: s.wasStaleSince, isServedLocally: s.servesViewersOf}
	poller.listEdges = func(region string) []loadreport.Peer {
		return slices.Concat(nodes.listEdges(region, maxServerCount), s.directory.getListed(), peers)
	}
	status, err := s.takeovers.pollStatus(ctx, &poller, &peers[0])
	// The players of an edge with an invalid certificate verify none.
	status.HasInvalidCertificate = status.HasInvalidCertificate && s.env.CheckViewerCertificate() == nil
	return status, err
}

// statusRequestTable keeps one request in flight for each target, which outlives the polls that wait for it. Cancelling it
// would close its connection, and the handshakes of all overdue polls would keep overloaded edges overloaded.
type statusRequestTable struct{ requests singleflight.Group }

func (t *statusRequestTable) waitForStatus(ctx context.Context, target string, fetchStatus func(context.Context) (hls.Status, error)) (hls.Status, error) {
	select {
	case result := <-t.requests.DoChan(target, func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), statusRequestTimeout)
		defer cancel()
		return fetchStatus(ctx)
	}):
		return result.Val.(hls.Status), result.Err
	case <-ctx.Done():
		return hls.Status{}, ctx.Err()
	}
}

// fetchPeerStatus reports an unreachable network only when ctx ends, like a silence, so that the heartbeats can show whose fault it is.
func (s *httpsService) fetchPeerStatus(ctx context.Context, target string) (status hls.Status, err error) {
	status, err = s.statusRequests.waitForStatus(ctx, target, func(ctx context.Context) (status hls.Status, err error) {
		err = s.callPeer(ctx, http.MethodGet, target, nil, &status)
		return status, err
	})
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
	ctx, cancel := context.WithTimeout(request.Context(), witnessTimeout)
	defer cancel()
	peers, _ := s.resolvePeer(ctx, wire.ComputeEdgeID(request.PathValue("edge")), request.URL.Query().Get(loadreport.RegionParameter))
	if len(peers) == 0 {
		http.NotFound(writer, request)
		return
	}
	status, err := s.fetchPeerStatus(ctx, peers[0].NodeAddress+hls.StatusPath)
	if err != nil {
		status = hls.Status{Reason: wire.ReasonFailover}
	}
	httpcall.WriteJSON(writer, status)
}
