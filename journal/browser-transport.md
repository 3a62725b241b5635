# The transport for browsers, and its cost

## Problem

An edge accepted 10 browsers with error correction per core, against 3,200 native viewers. In the audience of `broadcast.yaml` they are 2% of the viewers, and would have taken
more CPU time than all the others. The target was 200 at 8 Mbit/s and 5% loss. All figures are from AMD EPYC guests with Linux 7.3, and Chromium 156's headless shell.

## QUIC datagrams or a TCP stream

We built both. Commit 8fe1b0f has the tunnel in a WebSocket: TCP with BBR sets the rate and repairs loss, and the edge chooses the rendition from the stream's goodput.
Steering sends the first segment on it as on WebTransport. Each cell is one run of `go run ./test/players -players page+udp` on 4 cores and a link of 12 Mbit/s.
The WebTransport column predates the savings below, and the WebSocket was measured before that commit's rebase.

| Link | Figure | WebTransport | WebSocket |
|---|---|---|---|
| 60 ms, 5% | First frame in 20 joins, median and third worst, ms | 715, 951 | 861, 1,710 |
| | Mbit/s in the first minute, stalls | 7.45, 0 | 6.72, 0 |
| 120 ms, 8% | First frame | 811, 1,149 | 1,726, 2,761 |
| | Mbit/s, stalls | 7.17, 0 | 4.32, 0 |
| | The same if the edge is told that the stream carries 11 Mbit/s | | 7.21, 0 |
| 60 ms, 3%, and bursts of 50 ms for 2% of the time; the edge stops at 30 s | First frame, median of 6 | 532 | 952 |
| | Mbit/s, stalls | 7.07, 0 | 5.93, one of 2.2 s |
| All | The browser's share of a core | 64 to 75% | 26 to 31% |
| | The share of two edges, with their idle time | 8.7 to 12.1% | 2.7 to 3.7% |

One join in 46 ended on HLS with each transport. In a later pair with a stopped edge at 120 ms and 8%, WebTransport had no stall; the WebSocket had one of 3.1 s, and ended on HLS.

**The WebSocket's low bitrate is our estimator's fault, not TCP's.** A small segment's goodput is mostly the wait for its last retransmission, so the rendition never rose. BBR's own estimate
from the socket would probably do what the constant did. The start cannot be repaired in that way. TCP, TLS and the upgrade take a round trip more than QUIC, a lost SYN costs a second, and the first segment
meets slow start and head-of-line blocking where repair symbols would have covered the loss. A failover pays the same again. The start is the figure that matters most, and these viewers are in its tail,
so **WebTransport stays**, although TCP is cheaper at both ends. We did not measure the WebSocket at saturation.

Joining over WebTransport and then moving the session to a WebSocket would have both gains. It needs both transports and a second rate controller, so we did not build it. A phone that is short of CPU time would be the reason to.

## A browser in the load generator

Eight real browsers mostly measure an edge's wake-ups. A link's `webtransport_share` therefore runs the viewer over a real QUIC connection, whose packets cross the emulated link.
Chromium sent 205 and 217 packets per second at 8 Mbit/s and 5% loss, nearly all of them acknowledgements. The model hands its connection the packets of 2 ms at a time, and sends 205 with four viewers and 177 with 110.

An edge with one thread took 7.3% of a core for four modelled browsers, and 8.4% for four real ones, which shared a link of 200 Mbit/s. With eight threads it took 13.4% for the real ones, against 20% before this work.
We take the difference to be the hand-offs between the library's goroutines, which then wake other threads. The machine could not run enough real browsers to compare at saturation.

## Steps

Gbit/s per core from `spillway bench peer egress --parts browsers`, one run each, with 100 or 140 browsers. Runs of one build differ by up to 15%.

| Step | Before, after | Kept |
|---|---|---|
| No fixed limit | 0.40, or about 45 browsers | Yes. The old figure of 5% of a core each was more than twice the cost at saturation. |
| Queue a worker's messages for the connection, instead of a loopback socket | 0.40, 0.39 | Yes. We had expected a tenth. It still saves two descriptors per viewer, and the round trip of a challenge, because the worker now sees the viewer's address. |
| Run the library on our own socket, which sends a burst as one message. This also avoids one copy. | 0.39, 0.77 | Yes |
| Read every 4 ms while packets are frequent | 0.77, 0.96 | Yes |
| Every 16 ms | 0.96, 1.10 | No. It delays feedback and handshakes. |
| Pass one acknowledgement per 40 ms, and drop the others unread | Not measured alone at saturation. With one Chromium, two edges took 7.3, 5.8% of a core. | Yes |
| On an edge with one thread, the worker yields after it has queued messages | Bitrate ratio 0.68, 0.81, but the second window was longer; no change in cost | Yes. The worker took its own connections' queues for congested links. |
| `GOGC=400` | 1.10, 1.15 | No. It multiplies the caches' memory too. |
| Huge pages for the heap; profile-guided optimization | +2 to 4%; -1 to -2%, [side by side](core-throughput.md#method) | No |

The library uses segmentation offload only for packets of the full size. Padding cannot reach that, because it reserves 37 bytes for a header that has 22. So the socket collects the packets: `Send` announces how many
will follow, and the connection's address object holds them. That needs no timer and no change of the wire format.

## Result and roofline

| Browsers on one core, three rounds | Mbit/s each | Busy | Stall ratio |
|---|---|---|---|
| 120 | 7.66, 7.64, 7.70 | 73, 74, 71% | 0 |
| 200 | 4.72, 5.08, 5.11 | 85, 84, 87% | 0, 0.00002, 0 |

That is twelve times the old limit and three times the old throughput, and **the target is missed**. Beyond its limit the edge lowers renditions, as for any other viewer.
Chromium at 120 ms and 8% now played 7.03 Mbit/s without a stall, and the edges took 5.1% of a core instead of 12.1%.

A packet costs about 6.5 µs, and the target allows 4.6. Its encryption is 0.5 µs and its part of the system call 0.6, so an edge that wrote its own QUIC packets could serve about 600.
That would be a second implementation of QUIC's packet protection, key updates and path validation, and we did not build it.

| Share of the edge's time, 110 browsers | |
|---|---|
| The library packs and records packets | 30%, of which encryption is 7% |
| Its send queue and our socket | 16%, of which the kernel is 9% |
| Queueing datagrams, with the library's copy of each | 16% |
| Receiving, with the acknowledgements that remain | 16% |
| The worker | 4% |
| Garbage collection, partly within the rows above | 9% |

## Two faults

- **After a NAT changed its port, a connection returned to Reno**, and carried 1 Mbit/s. The library replaces the controller without taking its own lock, so restoring ours from the sender's goroutine would be a data race.
  `DisablePathManager` avoids the replacement, but also the validation of the new address. The address's `String` method is the one call into our code on the connection's goroutine, so it restores the controller.
- **Packets of 1,252 bytes did not fit IPv6 at an MTU of 1,280.** They now have 1,232 there.

The library had also marked its packets as ECN-capable, while the fixed window ignored the marks. On our socket it does not.

## Faults of the QUIC library

The fork lacks three later fixes of its upstream. Each reproduced on loopback, and is worked around here, because a patched copy would break `go install`.

| Fault | Without the workaround | Workaround |
|---|---|---|
| Version 2 gets version 1's key update. | A client that prefers version 2 got it. | Offer only version 1. |
| Retired connection IDs are not bounded. | One connection without a token had 3,000 replaced in 2.7 s. | Above 100 a second, 1 in 128 replacements fails, which closes its connection. A count per connection would need a qlog tracer, which allocates for every packet. Failing all would let one peer stop every handshake. |
| A connection can sleep behind a send queue that has just got room. | 3 of 320,000 bursts waited 28 ms, for the probe timeout. With a sleep of 50 µs inserted into the race, 97 of 100 did. | Wake it in every 8 packets: 0 of 160,000, and 0 of 100. Client and server together took 1% more CPU time, in one run. `BenchmarkBurstDelay` counts such bursts. |
