# What the Go client does when UDP is blocked

## Problem

Some networks drop all UDP, or all large datagrams. The client must continue over HTTPS, verify digests and emit the same
events. The first design had it play HLS from the same edges.

## Options

Only the second was built. The comparison is by reading, not by measurement.

| | Pull segments, as an HLS player does | Tunnel the datagrams |
|---|---|---|
| Client | A second state machine: join, rendition choice, playhead, jumps, failure detection, failover. The playlist would also need digests. | The same state machine with another transport. |
| Promises | Must be proved twice. The load generator exercises only one of the two machines. | Hold by the same code. |
| Change in mid-stream | A new join and a second admission, while the UDP session still holds its reservation. | An address change: one Challenge, and the transfer continues. |
| Edge cost per viewer | That of HLS. | Two goroutines, a loopback socket and one more copy, on top of TLS. |
| Lossy links | TCP's. | TCP's, and retransmission delays look like queueing to the rate controller. |

## Decision

Tunnel (`internal/transport/tunnel`, about 200 lines for both ends). The networks that block UDP are mostly wired ones with little loss,
and their viewers are a small minority, so one implementation of the promises matters more than their cost per viewer.

The tunnel is an HTTP/1.1 upgrade with length-prefixed datagrams, which the standard library supports on both ends, including
through a `CONNECT` proxy. A proxy that terminates TLS and allows only WebSocket upgrades blocks it; such viewers need HLS.

The edge bridges each tunnel to its own UDP port instead of feeding the engines directly, so they have no second input path.
The bridge's socket buffer is the bound on a viewer that reads slowly: it drops datagrams, as a congested link would.
([A queue in the edge](browser-transport.md#steps) has since replaced the bridge.)
Steering answers tunnelled joins directly, because it needs the viewer's real address to choose a region.

## When to change

The viewer cannot tell blocked UDP from dead servers: the loss of a region also gives a second without an answer. Changing to
HTTPS on silence would leave all of that region's viewers on the costlier transport. So silence starts a race, in which every
datagram goes both ways and the transport that brings the first symbol is kept. UDP wins at a join, because the tunnel needs
three more round trips. A control message cannot decide the race, because those also pass on a path that drops large datagrams.

Dropped large datagrams and repeated digest failures are evidence against UDP itself, and change the transport without a race.
When UDP is blocked, the race starts 1 s after a join. During playback it starts within 3.7 s, most of which is the wait for the
next transfer (simulated, 2 s segments, 40 ms RTT).

We later timed the real client in a network namespace with nftables rules; `docs/guides/client.md` has the figures. The worst of 60 viewers had its first segment over
HTTPS after 3.9 s, inside the 5 s of a failover. That link had no delay, because the kernel lacked `netem`, so the tunnel's round trips are not in the figure.
Dropping only large datagrams is the slower case: control messages still arrive, so the client needs 1.5 s of evidence instead of silence.

## Silence of a slow server

Under [overload](overload.md), that rule made every viewer of a slow edge open tunnels, to the edge and to steering, and a race that brought no symbol never ended.
An answer from any server shows that UDP passes, so only the silence of steering now starts the race at once, and any answer ends it. We kept a late race for silent edges,
because a firewall that blocks only their ports would otherwise be an outage. The price is that such a viewer waits 2 s at a join, and 10 s in playback. We did not measure this change by itself.

## The end of an outage

We had assumed that UDP wins every race in which it works. But during an outage the tunnel completes its handshake in advance, or has
datagrams queued that TCP delivers before the next UDP retry. After a region with the origin was cut off for 20 s, 29 to 38 of its 100 native
viewers were on the tunnel, and stayed there.

| Option | Result |
|---|---|
| Give UDP a head start | Not built. No delay covers a tunnel that is already open, or a firewall that blocks UDP for a minute. |
| Repeat the race | Not built. Where only incoming UDP is blocked, the edge would send the media into the block for the length of the race. |
| A new probe message | Not built. Released edges would not answer it. |
| One Feedback over UDP, and the next over the tunnel at once | Chosen. The edge answers the first over UDP, and follows the second back. |

A path that drops only large datagrams would answer the probe, and each return would cost 1.5 s of media, so such a stream sends none.

The same outage left each viewer with 35 sockets, of which 25 then connected to steering. net/http continues a dial after its request has
ended, for the next request's sake, and a tunnel has none. `Dial` now cancels it.
