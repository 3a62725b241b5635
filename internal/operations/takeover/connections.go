package takeover

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/operations/takeover/dataplane"
	"github.com/bolero-sports/spillway/internal/system/expiring"
)

const (
	// requestLifetime exceeds the time for which a node keeps an idle connection or holds a request.
	requestLifetime = 30 * time.Second
	// handshakeLifetime covers a takeover. A connection that lasts longer is known from its requests.
	handshakeLifetime = 5 * time.Second
	// A request that is further than maxHandshakeDistance from a handshake may be of an earlier connection with the same port.
	maxHandshakeDistance = 1 << 24
	// maxConnectionCount bounds one generation of a connectionTable.
	maxConnectionCount = 1 << 19

	// A record is the two IPv6 or IPv4-mapped addresses, the client's port and the two sequence numbers.
	recordLength = 16 + 16 + 2 + 4 + 4
	// maxBatchLength bytes of records fit in a datagram.
	maxBatchLength = (maxDatagramLength - 1 - tagLength) / recordLength * recordLength
)

type connectionKey struct {
	server netip.Addr
	client netip.AddrPort
}

type connectionTable struct {
	*expiring.Map[connectionKey, dataplane.Connection]
}

func newConnectionTable(lifetime time.Duration) connectionTable {
	return connectionTable{expiring.NewMap[connectionKey, dataplane.Connection](lifetime, maxConnectionCount)}
}

func (t connectionTable) addConnection(connection dataplane.Connection) {
	t.SetValue(connectionKey{connection.Server, connection.Client}, connection)
}

// listConnections returns each known connection to server once, with its latest record.
func (a *Agent) listConnections(server netip.Addr) []dataplane.Connection {
	handshakes := slices.DeleteFunc(a.handshakes.ListValues(), func(c dataplane.Connection) bool {
		request, isKnown := a.requests.GetValue(connectionKey{c.Server, c.Client})
		return isKnown && request.ServerSequence-c.ServerSequence < maxHandshakeDistance
	})
	return slices.DeleteFunc(slices.Concat(a.requests.ListValues(), handshakes), func(c dataplane.Connection) bool { return c.Server != server })
}

func appendRecord(data []byte, connection dataplane.Connection) []byte {
	server, client := connection.Server.As16(), connection.Client.Addr().As16()
	data = binary.BigEndian.AppendUint16(append(append(data, server[:]...), client[:]...), connection.Client.Port())
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(data, connection.ServerSequence), connection.ClientSequence)
}

func parseRecord(data [recordLength]byte) dataplane.Connection {
	return dataplane.Connection{
		Server:         netip.AddrFrom16([16]byte(data[:])).Unmap(),
		Client:         netip.AddrPortFrom(netip.AddrFrom16([16]byte(data[16:])).Unmap(), binary.BigEndian.Uint16(data[32:])),
		ServerSequence: binary.BigEndian.Uint32(data[34:]), ClientSequence: binary.BigEndian.Uint32(data[38:]),
	}
}
