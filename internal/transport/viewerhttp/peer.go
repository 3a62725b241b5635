package viewerhttp

import (
	"maps"

	"github.com/bolero-sports/spillway/internal/transport/connlimit"
)

// TrackPeer includes a connection of another listener in the reconciliations. The caller charges
// the pacer before each write to it, and passes the charged length to recordWrite afterwards.
func (m *Meter) TrackPeer(peer *connlimit.Conn) (recordWrite func(chargedLength int)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	connection := m.peers[peer]
	if connection == nil {
		maps.DeleteFunc(m.peers, func(_ *connlimit.Conn, other *viewerConnection) bool {
			return other.socket.Control(func(uintptr) {}) != nil // The socket is closed.
		})
		connection = &viewerConnection{socket: peer.GetSocket()}
		connection.account.reconcileCharges(new(connection.getTCPInfo()))
		m.peers[peer] = connection
	}
	return func(chargedLength int) {
		connection.account.addCharge(chargedLength)
		m.markActive(connection)
	}
}
