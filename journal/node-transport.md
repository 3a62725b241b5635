# Transport and credentials between nodes

## Problem

Nodes exchange 2 MB segments, timeline heartbeats every 500 ms and load reports over one kind of client. It has to be fast, must
not let a segment delay a heartbeat, and must notice a peer that is paused. A paused process's kernel still acknowledges TCP
keepalives, so keepalives detect only a dead machine.

## HTTP version

`go test ./internal/node -run '^$' -bench SegmentTransfer`, 4 cores of an AMD EPYC guest, loopback, one request at a time,
three alternating runs. The HTTP/2 row uses the standard library's default settings; larger frames and windows were not tried.

| Option | ms per 2 MB segment | Other properties |
|---|---|---|
| HTTP/1.1, one connection per concurrent request (chosen) | 2.36, 2.85, 2.08 | A cancelled request costs a new handshake. There is no ping. |
| HTTP/2, one connection per peer | 4.94, 5.27, 5.26 | Pings detect a paused peer. A heartbeat waits behind the segment bytes that are already in the socket. |

HTTP/1.1 takes half the time and keeps live, replay and heartbeats in separate TCP queues. The benchmark keeps HTTP/2 as a baseline.

Without pings, three mechanisms end a request that makes no progress for 15 s: the response header timeout, a timer that runs only
during a read of the body, and `TCP_USER_TIMEOUT` for writes. Two simpler forms were rejected without being built:

- A read deadline on the connection would also close idle pooled connections, because the transport always has a read pending on them.
- `http.Client.Timeout` would end timeline streams, which never finish.

The 15 s is a backstop that frees memory and sockets. Failover is faster because each caller has its own, shorter deadline.

## One certificate per role

A certificate per node would allow revoking one machine, but adding an edge would then need the authority's key, and every node would
need a current revocation list. With a certificate per role, adding an edge is a line of configuration and a copy of six files.
The cost is that one stolen key means rotating the authority, so that rotation is a tested command that drops no viewer.

The first list had six roles, which would have given Prometheus and the dashboard the `admin` key, with which anyone can stop
every node. `monitor` is the seventh.

Checking only that a server belongs to the deployment would let an edge's key impersonate an origin replica. The client therefore looks
up the role of the address in the configuration and verifies the server name `ROLE.spillway.internal`. Certificates contain no
addresses, so they survive renumbering.

## A starting node must not answer 404

The listener opens before a node registers its handlers, so that peers can reach a recovering replica. A request in that interval would
get 404, which a caller could take as proof that a segment does not exist. Until a node has been ready once, unknown paths get 503.

## Weight of a process

With `GOMAXPROCS=1`, an idle edge holds 3.0 MB of private memory with a 12-node configuration, and 13 MB with one of 2,643 nodes
(`Pss_Anon` in `smaps_rollup`). `spillway config --quiet` takes 77 ms on the larger file. That is acceptable for one node per machine,
so the format has no includes or templates.
