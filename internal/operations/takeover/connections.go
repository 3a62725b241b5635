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
	keyLength    = 16 + 16 + 2
	recordLength = keyLength + 4 + 4
	// maxBatchLength bytes of records fit in a datagram.
	maxBatchLength = (maxDatagramLength - 1 - tagLength) / recordLength * recordLength
)

// connectionKey is the start of a record. It has no pointer, so the garbage collector skips the tables.
type connectionKey [keyLength]byte

func newConnectionKey(connection dataplane.Connection) (key connectionKey) {
	server, client := connection.Server.As16(), connection.Client.Addr().As16()
	copy(key[:], server[:])
	copy(key[len(server):], client[:])
	binary.BigEndian.PutUint16(key[len(server)+len(client):], connection.Client.Port())
	return key
}

// connectionTable maps the start of a record to its rest.
type connectionTable struct {
	*expiring.Map[connectionKey, [recordLength - keyLength]byte]
}

func newConnectionTable(lifetime time.Duration) connectionTable {
	return connectionTable{expiring.NewMap[connectionKey, [recordLength - keyLength]byte](lifetime, maxConnectionCount)}
}

func (t connectionTable) addConnection(connection dataplane.Connection) {
	t.addRecords(appendRecord(make([]byte, 0, recordLength), connection))
}

func (t connectionTable) addRecords(records []byte) {
	t.SetValues(func(yield func(connectionKey, [recordLength - keyLength]byte) bool) {
		for len(records) >= recordLength && yield(connectionKey(records), [recordLength - keyLength]byte(records[keyLength:])) {
			records = records[recordLength:]
		}
	})
}

// listConnections returns the connections to server.
func (t connectionTable) listConnections(server netip.Addr) (connections []dataplane.Connection) {
	prefix := server.As16()
	for key, numbers := range t.CopyElements() {
		if [len(prefix)]byte(key[:]) == prefix {
			connections = append(connections, parseRecord([recordLength]byte(append(key[:], numbers[:]...))))
		}
	}
	return connections
}

// listConnections returns each known connection to server once, with its latest record.
func (a *Agent) listConnections(server netip.Addr) []dataplane.Connection {
	handshakes := slices.DeleteFunc(a.handshakes.listConnections(server), func(c dataplane.Connection) bool {
		numbers, isKnown := a.requests.GetValue(newConnectionKey(c))
		return isKnown && binary.BigEndian.Uint32(numbers[:])-c.ServerSequence < maxHandshakeDistance
	})
	return append(a.requests.listConnections(server), handshakes...)
}

func appendRecord(data []byte, connection dataplane.Connection) []byte {
	key := newConnectionKey(connection)
	data = append(data, key[:]...)
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(data, connection.ServerSequence), connection.ClientSequence)
}

func parseRecord(data [recordLength]byte) dataplane.Connection {
	return dataplane.Connection{
		Server:         netip.AddrFrom16([16]byte(data[:])).Unmap(),
		Client:         netip.AddrPortFrom(netip.AddrFrom16([16]byte(data[16:])).Unmap(), binary.BigEndian.Uint16(data[32:])),
		ServerSequence: binary.BigEndian.Uint32(data[34:]), ClientSequence: binary.BigEndian.Uint32(data[38:]),
	}
}
