package edge

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"net/url"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/system/wait"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
)

const (
	// The time between two fetches of the edge's peers doubles from its start, when steering may not know them all, up to maxPeerListInterval.
	minPeerListInterval, maxPeerListInterval = time.Second, 10 * time.Second
	// lookupLifetime is the age at which the lookup of a polled edge is repeated.
	lookupLifetime = 5 * time.Second
	// lookupRetention is the time for which an edge is remembered after its last lookup.
	lookupRetention = 10 * time.Minute
)

// peerDirectory holds what steering has said about other edges. The zero value is ready for use.
// The edges in recent tickets bound it, because those are authenticated.
type peerDirectory struct {
	mutex sync.Mutex
	// listed is the answer to loadreport.PeersPath.
	listed  []loadreport.Peer
	lookups map[wire.EdgeID]peerLookup
}

type peerLookup struct {
	// peers is the last answer to loadreport.LookupPath, if hasAnswer is set.
	peers     []loadreport.Peer
	hasAnswer bool
	// region is the one in which the edge was last known, or empty.
	region     string
	expiryTime time.Time
}

// peerFetcher reads path from a steering node.
type peerFetcher func(ctx context.Context, path string) ([]loadreport.Peer, error)

// fetchPeers asks a second steering node if the first has no peers, because it may have just started.
func (s *httpsService) fetchPeers(ctx context.Context, path string) (peers []loadreport.Peer, err error) {
	nodes := s.peers.Load()
	candidates := nodes.listSteering(nodes.own.Region, 0)
	if len(candidates) == 0 {
		return nil, errNoSteering
	}
	var hasAnswer, hasRefusal bool
	for _, address := range candidates[:min(len(candidates), steeringNodeCount)] {
		attemptContext, cancel := context.WithTimeout(ctx, placementTimeout)
		attemptErr := s.callPeer(attemptContext, http.MethodGet, address+path, nil, &peers)
		cancel()
		if attemptErr == nil && len(peers) > 0 {
			return peers, nil
		}
		// A node that lacks the path, or whose own lookup has failed, may know the edge.
		_, hasStatusCode := errors.AsType[*httpcall.StatusError](attemptErr)
		hasAnswer, hasRefusal, err = hasAnswer || attemptErr == nil, hasRefusal || hasStatusCode, errors.Join(err, attemptErr)
	}
	if hasAnswer && !hasRefusal {
		return nil, nil
	}
	return nil, err
}

// followPeerList keeps the edge's peers current until ctx is done.
func (s *httpsService) followPeerList(ctx context.Context) {
	for interval := minPeerListInterval; wait.Sleep(ctx, interval) == nil; interval = min(2*interval, maxPeerListInterval) {
		if peers, err := s.fetchPeers(ctx, loadreport.PeersPath+hlsformat.FormatPathwayID(s.shared.EdgeID)); err == nil {
			s.directory.mutex.Lock()
			s.directory.listed = peers
			s.directory.mutex.Unlock()
		}
	}
}

func (d *peerDirectory) getListed() []loadreport.Peer {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.listed
}

// findPeer returns the zero value for an unknown id. It does not ask steering.
func (d *peerDirectory) findPeer(id wire.EdgeID) loadreport.Peer {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if peers := d.lookups[id].peers; len(peers) > 0 {
		return peers[0]
	}
	for _, peer := range d.listed {
		if wire.ComputeEdgeID(peer.Name) == id {
			return peer
		}
	}
	return loadreport.Peer{}
}

// lookUpPeer waits for steering only at the first call for id, so that a failure of steering delays no later poll.
func (d *peerDirectory) lookUpPeer(ctx context.Context, id wire.EdgeID, region string, fetchPeers peerFetcher) peerLookup {
	d.mutex.Lock()
	lookup, isCached := d.lookups[id]
	isExpired := !time.Now().Before(lookup.expiryTime)
	if !isCached {
		lookup.region = region
		maps.DeleteFunc(d.lookups, func(_ wire.EdgeID, other peerLookup) bool { return time.Since(other.expiryTime) > lookupRetention })
	}
	if d.lookups == nil {
		d.lookups = map[wire.EdgeID]peerLookup{}
	}
	if isExpired {
		lookup.expiryTime = time.Now().Add(lookupLifetime)
		d.lookups[id] = lookup
	}
	d.mutex.Unlock()
	if !isCached {
		return d.refreshLookup(ctx, id, lookup, fetchPeers)
	}
	if isExpired {
		go d.refreshLookup(context.WithoutCancel(ctx), id, lookup, fetchPeers)
	}
	return lookup
}

func (d *peerDirectory) refreshLookup(ctx context.Context, id wire.EdgeID, lookup peerLookup, fetchPeers peerFetcher) peerLookup {
	path := loadreport.LookupPath + hlsformat.FormatPathwayID(id)
	if lookup.region != "" {
		path += "?" + url.Values{loadreport.RegionParameter: {lookup.region}}.Encode()
	}
	if peers, err := fetchPeers(ctx, path); err == nil {
		if lookup.peers, lookup.hasAnswer = peers, true; len(peers) > 0 {
			lookup.region = peers[0].Region
		}
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.lookups[id] = lookup
	return lookup
}
