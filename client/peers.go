package client

import (
	"net/netip"
	"time"

	"github.com/bolero-sports/spillway/internal/viewer"
)

// peerTable gives each server's address a viewer.PeerID. It grows only with the edges that steering names, and the addresses of steering's names. The zero value is empty.
type peerTable struct {
	// peers is indexed by ID minus one.
	peers []*peer
	ids   map[netip.AddrPort]viewer.PeerID
	// regions are those of Options.Regions. listedRegions are those that the viewer knows, in its order.
	regions, listedRegions []*steeringRegion
}

type peer struct {
	address netip.AddrPort
	// httpsHost is the host and port of the server's HTTPS listener.
	httpsHost string
	isEdge    bool
	// route is the destination of UDP datagrams on the present network, or zero before the first.
	route netip.AddrPort
	// redialDelay follows the next failed handshake, if it is not 0.
	redialDelay time.Duration
}

// addPeer returns the ID of server's address.
func (t *peerTable) addPeer(server peer) viewer.PeerID {
	if t.ids[server.address] == 0 {
		if t.ids == nil {
			t.ids = map[netip.AddrPort]viewer.PeerID{}
		}
		t.peers = append(t.peers, &server)
		t.ids[server.address] = viewer.PeerID(len(t.peers))
	}
	id := t.ids[server.address]
	t.getPeer(id).httpsHost = server.httpsHost
	return id
}

// getPeer returns an empty peer for ID 0.
func (t *peerTable) getPeer(id viewer.PeerID) *peer {
	if id == 0 {
		return &peer{}
	}
	return t.peers[id-1]
}

func (t *peerTable) addSteeringNodes(servers []peer) (nodes []viewer.PeerID) {
	for _, server := range servers {
		nodes = append(nodes, t.addPeer(server))
	}
	return nodes
}
