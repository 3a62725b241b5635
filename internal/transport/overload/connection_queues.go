package overload

import "net/netip"

// neededConnectionCount suffices for a player: one for video, and one for audio.
const neededConnectionCount = 2

// connectionQueues holds the connections that wait at each gate. It has no I/O, and is not safe for concurrent use.
//
// A player dials whenever all its connections wait for responses, and then uses whichever is free first. The handshakes
// of such surplus connections would only lengthen the wait. A connection is needed if it is one of the first two of its address, or replaces one that has closed.
type connectionQueues struct {
	selectGate  func(client, server netip.Addr, isFirst bool) *Gate
	surplusGate *Gate
	isProxy     func(client netip.Addr) bool

	queues  map[*Gate][]*queuedConn
	clients map[endpoints]*clientConnections
	// totalCount connections are open or waiting.
	totalCount, waitingCount int
}

// endpoints identifies a player's pool of connections. After a takeover, one edge is several hosts to it.
type endpoints struct{ client, server netip.Addr }

type clientConnections struct {
	// activeCount connections have left their queue, or are needed. peakCount is its highest value.
	activeCount, peakCount int
	// neededCount connections have been needed in all.
	neededCount int
	// surplus holds the others, oldest first.
	surplus []*queuedConn
}

type queuedConn struct {
	*Conn
	endpoints
	// waitingGate is nil once the connection has left its queue.
	waitingGate *Gate
}

// addConnection returns the gate at which connection waits.
func (q *connectionQueues) addConnection(connection *queuedConn) *Gate {
	state := q.clients[connection.endpoints]
	if state == nil {
		state = &clientConnections{peakCount: neededConnectionCount}
		q.clients[connection.endpoints] = state
	}
	q.totalCount, q.waitingCount = q.totalCount+1, q.waitingCount+1
	if state.activeCount < state.peakCount || q.isProxy != nil && q.isProxy(connection.client) {
		return q.appendNeeded(state, connection)
	}
	state.surplus = append(state.surplus, connection)
	return q.appendConnection(q.surplusGate, connection)
}

func (q *connectionQueues) appendNeeded(state *clientConnections, connection *queuedConn) *Gate {
	state.activeCount, state.neededCount = state.activeCount+1, state.neededCount+1
	return q.appendConnection(q.selectGate(connection.client, connection.server, state.neededCount <= neededConnectionCount), connection)
}

func (q *connectionQueues) appendConnection(gate *Gate, connection *queuedConn) *Gate {
	connection.waitingGate, q.queues[gate] = gate, append(q.queues[gate], connection)
	return gate
}

// takeConnection returns the next connection that waits at gate, or nil.
func (q *connectionQueues) takeConnection(gate *Gate) *queuedConn {
	for queue := q.queues[gate]; len(queue) > 0; queue = q.queues[gate] {
		connection := queue[0]
		queue[0], q.queues[gate] = nil, queue[1:]
		if connection.waitingGate != gate { // removeConnection has promoted it.
			continue
		}
		if state := q.clients[connection.endpoints]; gate == q.surplusGate {
			state.surplus, state.activeCount = state.surplus[1:], state.activeCount+1
		}
		connection.waitingGate, q.waitingCount = nil, q.waitingCount-1
		return connection
	}
	return nil
}

// recordPassage follows takeConnection, unless the gate has refused connection.
func (q *connectionQueues) recordPassage(connection *queuedConn) {
	state := q.clients[connection.endpoints]
	state.peakCount = max(state.peakCount, state.activeCount)
}

// removeConnection takes a result of takeConnection that has closed. If it was the last active
// one of its address, the newest surplus one is needed. The result is the gate at which that now waits, or nil.
func (q *connectionQueues) removeConnection(connection *queuedConn) *Gate {
	state := q.clients[connection.endpoints]
	q.totalCount, state.activeCount = q.totalCount-1, state.activeCount-1
	if state.activeCount > 0 {
		return nil
	}
	if len(state.surplus) == 0 {
		delete(q.clients, connection.endpoints)
		return nil
	}
	promoted := state.surplus[len(state.surplus)-1]
	state.surplus = state.surplus[:len(state.surplus)-1]
	return q.appendNeeded(state, promoted)
}
