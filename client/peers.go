package client

import (
	"net/netip"

	"github.com/bolero-sports/spillway/internal/viewer"
)

// peerTable gives each server's address a viewer.PeerID. It grows only with the edges that steering names. The zero value is empty.
type peerTable struct {
	// peers is indexed by ID minus one.
	peers []peer
	ids   map[netip.AddrPort]viewer.PeerID
}

type peer struct {
	address netip.AddrPort
	// httpsHost is the host and port of the server's HTTPS listener.
	httpsHost string
}

func (t *peerTable) addPeer(address netip.AddrPort, httpsHost string) viewer.PeerID {
	if t.ids[address] == 0 {
		if t.ids == nil {
			t.ids = map[netip.AddrPort]viewer.PeerID{}
		}
		t.peers = append(t.peers, peer{})
		t.ids[address] = viewer.PeerID(len(t.peers))
	}
	t.peers[t.ids[address]-1] = peer{address: address, httpsHost: httpsHost}
	return t.ids[address]
}

// getPeer returns the zero value for ID 0.
func (t *peerTable) getPeer(id viewer.PeerID) peer {
	if id == 0 {
		return peer{}
	}
	return t.peers[id-1]
}
