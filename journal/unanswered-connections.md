# Connections that have had no response

## Problem

A takeover reset every connection without a copied response. libavformat and GStreamer retry only on a reused connection, so GStreamer did not start, and ffmpeg and mpv could stop.
A built-in player takes the reset for a failure of its pathway, and leaves the successor that already serves its other connection. Such a connection is in one of three states.

| State | Lasts | Now |
|---|---|---|
| The machine's processes are stopped, but its kernel has acknowledged the ClientHello. | The lease, 750 ms | Continued, if the copy is complete |
| The client has the SYN-ACK, and its ClientHello is unanswered. | One round trip | [Continued](bug-unacknowledged-client-hello-is-reset.md) |
| The client has the server's handshake, but no response. | One round trip, or a blocked reload | Reset |

## The first two states

The client has no byte of the former machine, so a successor can perform a handshake of its own. Its keys are new, and no record number of the former machine is involved.
It needs the options of both SYNs, and the ClientHello, which the client never repeats once it is acknowledged.

| Option | Result |
|---|---|
| Drop the kernel's acknowledgment of the ClientHello, so that the client repeats it | Rejected on paper. A ClientHello has two packets. A client that loses the second then repeats the first until the rule expires, on healthy edges too. |
| Recognize a repeated ClientHello by its first bytes, without any state | Rejected on paper. The window scales are unknown, and a forged source would get the certificates. |
| A HelloRetryRequest | It needs the hash of the first ClientHello. |
| The kernel copies a client's packets to two replicas, from its SYN to the server's first write | Chosen. It costs about 4 kB of egress for each connection, and a lookup for each inbound packet. Their CPU time is not measured. |

Only the kernel knows a client's bucket, so at a takeover the replicas send the unanswered ones to every successor. The one that gets the client's packets restores the socket with
the ClientHello in its receive queue, and its node takes it like any accepted connection. That needs no checkpoint, so it covers steering nodes too.

With the machine of their steering node and edge paused during the join, all eight players now start: GStreamer in 1.0 s, ffmpeg in 2.2 s and Shaka Player, the slowest, in 3.0 s (one run).
The test continues 32 connections at a pause, with six edges, and fails without the change.

## A lost copy

The first version also continued a connection without a copy of its ClientHello, because the client of a dead machine repeats it. I took a lost copy for rare, and was wrong.
In four of five runs of `broadcast.yaml`, a connection that the paused kernel had acknowledged then hung for 8 to 10 s. In a small surge, 12 of 30 logged connections had no copy, and 9 viewers had violations.
The others had arrived as two packets. So the likely cause is that the emulated link merges the two, and that a kernel cannot segment a frame of the mirror's EtherType. That is not verified, and could affect network cards with GRO too.

A successor could not tell a lost copy from an unacknowledged ClientHello, so it reset both. The same surge then had no violation, and no timeout.
The trial with real players above preceded this change. [Copies of the server's acknowledgments](bug-unacknowledged-client-hello-is-reset.md) now tell them apart.

## Why the third state remains

The former machine may have sealed a response that never arrived, so the next record number is in dispute. TLS 1.3 offers no way around it: any two continuations differ
in a first record, which has the same key and nonce in both, and a KeyUpdate is such a record too. The owner would have to wait for a quorum before each connection's
first response, and a successor would have to revoke that right. That adds a round trip between edges, and its wake-ups, to every join, and is not built.
`takeover-resets-unanswered-handshake` shows the reset.

## The supervisor's traffic

A fault campaign found full edges of 20 Mbit/s at up to 102.2% of their capacity, and at most 97.3% without service addresses. Votes took about 0.4 Mbit/s, and no pacer knew of them.
The supervisor now reports the bytes of its datagrams, and an nftables counter those of the mirrored and forwarded packets. The edge charges them like its own traffic between nodes, up to 5% of its capacity.
