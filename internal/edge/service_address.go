package edge

import (
	"context"
	"crypto/tls"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/edge/admission"
	"github.com/bolero-sports/spillway/internal/edge/hls"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

const (
	// takeoverTimeout is how long a silent edge's service address may stay silent too before its viewers are moved.
	takeoverTimeout = 2 * time.Second
	// neighborCount silent edges of its region show that no takeover will come.
	neighborCount = 3
	// Probes overlap, because a connection that was opened before the takeover waits 1 s for its retransmission.
	addressProbeInterval = 300 * time.Millisecond
	addressProbePattern  = "HEAD /{$}"
)

// countHeadroom returns the number of further viewers, each like the present ones, that fit both limits, and the number that would follow a handover.
func (s *server) countHeadroom() (headroom, leavingCount int) {
	load := s.shared.Ledger.GetLoad()
	slotCount := load.MaxViewers
	if load.Floor > 0 {
		slotCount = min(slotCount, int(float64(load.ViewerCount)*load.FloorCapacity/load.Floor))
	}
	return slotCount - load.ViewerCount, load.TransportViewerCounts[admission.TransportHLS]
}

// isOverloaded reports whether the edge is nearly full, or limits its viewers' renditions.
func (s *httpsService) isOverloaded() bool {
	load := s.shared.Ledger.GetLoad()
	return load.Demand > load.Capacity || s.handler.GetStatus().IsFull
}

func (s *httpsService) isReturning() bool {
	status := s.env.GetAddressStatus()
	return status != nil && status.IsReturning
}

// serveAddressProbe tells a takeoverWatcher whether the viewers of the request's address can stay on this edge.
func (s *httpsService) serveAddressProbe(writer http.ResponseWriter, request *http.Request) {
	if s.ShouldViewersMove() {
		writer.Header().Set(hls.HeaderMove, "1")
	}
	http.NotFound(writer, request)
}

// servesViewersOf is a statusPoller's isServedLocally.
func (s *httpsService) servesViewersOf(name string) bool {
	status := s.env.GetAddressStatus()
	return status != nil && !s.ShouldViewersMove() && slices.ContainsFunc(status.Adopted, func(adopted loadreport.AdoptedAddress) bool { return adopted.Owner == name })
}

// applyAddressStatus corrects this edge's status for the viewers that reach other edges at its service address.
func (s *httpsService) applyAddressStatus(status *hls.Status) {
	if s.env.CheckServiceAddress() != nil {
		*status = hls.Status{Reason: wire.ReasonFailover}
	} else if address := s.env.GetAddressStatus(); address != nil && address.HasJustReturned {
		status.Arrivals, status.Moves = nil, maps.Clone(status.Moves)
		maps.DeleteFunc(status.Moves, func(_ wire.SessionID, move hls.Move) bool { return move.Reason == wire.ReasonFailover })
	}
}

// takeoverWatcher finds out whether other edges serve the service address of a silent edge. Its viewers must then not be moved.
type takeoverWatcher struct {
	// probeAddress reports whether an HTTPS server answers at viewerAddress, and does not ask its viewers to move.
	probeAddress func(ctx context.Context, viewerAddress string) bool

	// statedAddresses holds the names of the edges that have a service address by their own Status, but not by this edge's configuration.
	statedAddresses sync.Map

	mutex   sync.Mutex
	watches map[string]*addressWatch
}

type addressWatch struct {
	// answerTime is when the address last answered, or when its edge became silent. queryTime is that of the last isServed.
	answerTime, queryTime time.Time
}

func newTakeoverWatcher(network node.Network) *takeoverWatcher {
	// The probe sends no secret, and a forged answer gains no more than a dropped one.
	transport := &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, TLSHandshakeTimeout: takeoverTimeout, IdleConnTimeout: takeoverTimeout}
	transport.DialContext = func(ctx context.Context, protocol, address string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, takeoverTimeout)
		defer cancel()
		return network.DialContext(ctx, protocol, address)
	}
	return &takeoverWatcher{watches: map[string]*addressWatch{}, probeAddress: func(ctx context.Context, viewerAddress string) bool {
		request, _ := http.NewRequestWithContext(ctx, http.MethodHead, "https://"+viewerAddress+"/", nil) // The configuration is valid.
		response, err := transport.RoundTrip(request)
		return err == nil && response.Body.Close() == nil && response.Header.Get(hls.HeaderMove) == ""
	}}
}

// pollStatus is statusPoller.pollStatus, except that a failed edge keeps its viewers while its service address works or is about to.
func (w *takeoverWatcher) pollStatus(ctx context.Context, poller *statusPoller, peer *loadreport.Peer) (hls.Status, error) {
	if _, hasStated := w.statedAddresses.Load(peer.Name); !peer.HasServiceAddress && !hasStated {
		status, err := poller.pollStatus(ctx, peer)
		if status.HasServiceAddress {
			w.statedAddresses.Store(peer.Name, nil)
		}
		return status, err
	}
	startTime := time.Now()
	hasSurvivor := sync.OnceValue(func() bool { return w.isWatching(peer.HTTPSHost) || poller.hasAnsweringNeighbor(ctx, peer) })
	defer time.AfterFunc(witnessDelay, func() { hasSurvivor() }).Stop()
	status, err := poller.pollStatus(ctx, peer)
	if err == nil && status.Reason != wire.ReasonFailover {
		if status.ArrivalsSince != 0 && !status.HasServiceAddress { // Only the edge's own answer has ArrivalsSince.
			w.statedAddresses.Delete(peer.Name)
		}
		return status, nil
	}
	if !hasSurvivor() {
		startTime = time.Time{} // A lost region's viewers must not wait for a takeover.
	}
	if w.isServed(peer.HTTPSHost, startTime) || poller.isServedLocally != nil && poller.isServedLocally(peer.Name) {
		// The address keeps its viewers, and gets no others.
		return hls.Status{IsFull: true, HasManyManifests: true}, nil
	}
	return status, err
}

// hasAnsweringNeighbor reports whether another edge in the region of peer answers before ctx ends.
func (p *statusPoller) hasAnsweringNeighbor(ctx context.Context, peer *loadreport.Peer) bool {
	if peer.Region == p.own.Region {
		return true
	}
	result, _, _ := p.inquiries.neighborChecks.Do(peer.Region, func() (any, error) { return p.pollNeighbors(ctx, peer), nil })
	return result == true
}

func (p *statusPoller) pollNeighbors(ctx context.Context, peer *loadreport.Peer) bool {
	neighbors := p.listWitnesses(peer, peer.Region, neighborCount)
	errs := make(chan error, len(neighbors))
	for _, address := range neighbors {
		go func() {
			_, err := p.fetchStatus(ctx, address+hls.StatusPath)
			errs <- err
		}()
	}
	return slices.ContainsFunc(neighbors, func(string) bool { return <-errs == nil })
}

func (w *takeoverWatcher) isWatching(viewerAddress string) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.watches[viewerAddress] != nil
}

// isServed never waits. It is true until the address has been silent for takeoverTimeout, counted from pollTime at first.
func (w *takeoverWatcher) isServed(viewerAddress string, pollTime time.Time) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	watch := w.watches[viewerAddress]
	if watch == nil {
		watch = &addressWatch{answerTime: pollTime}
		w.watches[viewerAddress] = watch
		go w.probeRepeatedly(viewerAddress, watch)
	}
	watch.queryTime = time.Now()
	return time.Since(watch.answerTime) < takeoverTimeout
}

func (w *takeoverWatcher) probeRepeatedly(viewerAddress string, watch *addressWatch) {
	for isNeeded := true; isNeeded; {
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), takeoverTimeout)
			defer cancel()
			if w.probeAddress(ctx, viewerAddress) {
				w.mutex.Lock()
				defer w.mutex.Unlock()
				watch.answerTime = time.Now()
			}
		}()
		time.Sleep(addressProbeInterval)
		w.mutex.Lock()
		if isNeeded = time.Since(watch.queryTime) < takeoverTimeout; !isNeeded {
			delete(w.watches, viewerAddress)
		}
		w.mutex.Unlock()
	}
}
