package overload

import (
	"net/netip"
	"testing"
)

func TestNoWaitingConnectionIsClosedBelowTheMaxCount(t *testing.T) {
	// Each of 5,000 players has dialed 6 connections behind a backlog.
	const playerCount, maxCount = 5000, 6*5000 + 1
	var needed, surplus Gate
	// isServed keeps the queues from being emptied.
	l := &queuedListener{isServed: map[*Gate]bool{&needed: true, &surplus: true}, queues: connectionQueues{
		selectGate: func(_, _ netip.Addr, _ bool) *Gate { return &needed }, surplusGate: &surplus,
		queues: map[*Gate][]*queuedConn{}, clients: map[endpoints]*clientConnections{},
	}}
	for index := range maxCount {
		playerIndex := index % playerCount
		connection := &queuedConn{endpoints: endpoints{client: netip.AddrFrom4([4]byte{198, 18, byte(playerIndex >> 8), byte(playerIndex)})}}
		if isClosed := l.addConnection(connection, maxCount) != nil; isClosed != (index == maxCount-1) {
			t.Fatalf("with %d of %d connections, isClosed is %t", index+1, maxCount, isClosed)
		}
	}
}
