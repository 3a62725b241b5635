// Package overload lets a node serve what it has admitted first, and refuse new work before it pays for it.
// It needs no estimate of the CPU's speed, so it works alike under a quota, beside other processes, and for
// work of any cost. See journal/overload.md.
//
// # Shares of new connections
//
// On every node, each kind of new connection has its own queue. It gets the idle CPU time, and otherwise a fixed share. A
// connection that keeps waiting is closed before its TLS handshake.
//
//   - Commands, monitoring and health checks on the node port: 10%. They wait about 2 s.
//   - Other nodes and publishers, which then wait up to 4 s: 10%; 1% at a shield. They wait about 2 s.
//   - Viewers at an edge: 40% for the first two connections of an admitted viewer's address that had none left, or to an adopted address, which also
//     get the time in which no request or datagram waits. 10% for their replacements, and 40% for both kinds from other addresses. An address's further connections: 5%.
//     While the CPU is full, the last two get 10% and 1.25%, and no idle time. All wait about 8 s.
//   - Viewers at a steering node, except addresses that check its health: 50%. They wait up to 0.7 s.
//
// # Requests
//
// An edge's requests wait in a [Dispatcher], which refuses none. While they queue, every other goroutine gets a turn after each 250 µs
// of them. Requests of CDNs, health checks and tunnels overtake all but the oldest 200 ms of a backlog.
//
// # Shields and steering nodes
//
// A shield refuses transfers that keep queueing, and the edge avoids it for some seconds. An overloaded steering node sends no
// first part, and answers up to half of the joins with overloaded. Its kernel drops those that it could not answer within 100 ms.
package overload
