# Finishing a failed machine's responses

## Problem

A takeover of a service address reset every connection. Between requests that costs a player one reconnection. In the middle of an fMP4 segment,
VLC and mpv stopped in 3 of 4 trials and GStreamer in 1 of 4, and in MPEG-TS they showed damaged pictures.

## How much of a connection a successor continues

| Option | Result |
|---|---|
| The whole connection, with further requests | Rejected on paper, see below. |
| Ciphertext copied to a successor | Rejected. It doubles an edge's traffic. |
| The response in progress, and then a FIN | Chosen. |

To answer a further request, a successor must know that the failed edge has sealed nothing after its copy. The client cannot prove that: its
acknowledgments are not authenticated, and a response that it never got may still have been recorded on the path. A new key does not help, because the
KeyUpdate itself takes the disputed record number. So the edge would wait for an acknowledgment before each response, and before it went on without a slow
successor it would have to revoke that one's copies through the lease's quorum. Each connection would also need one owner at a time across second deaths.

A successor that only repeats saved records needs none of this. Its bytes are a function of the copy, so any number of machines may send them, at any time.
It sends no `close_notify`, which would be a new plaintext, and gets no receive key. The price is one handshake for each connection, as before.

The one rule is that a copy leaves only after the supervisor has saved the same checkpoint. Otherwise the edge's next process could answer the request again,
with another date. The model in `internal/transport/checkpoint` finds that violation in 329 states, and none in the 13,095 with every rule.

## Where the copies go

| Option | Result |
|---|---|
| To the future server of each client's bucket | Rejected. Buckets are assigned by the headroom at the takeover, and a second death would lose a share. |
| To the first two candidates, which each server asks about the clients that reach it | Chosen. No node needs the kernel's hash, and either replica may die. |

A response of one packet has no copy, because its client has all of it or none.

## The cost

600 viewers of 0.94 Mbit/s with separate audio, on three edges, is the costly case: small responses, and threads that sleep between them.
Each row has three alternating pairs of `spillway bench`, with and without the copies, on six cores of a virtual machine.

| Design | More CPU time of the edges |
|---|---|
| A goroutine for each replica, for which the response waits; the replica reads each frame | 38%, 18%, 32% |
| It waits only for the first replica, writes are 2 ms apart, the second replica gets a batch each 100 ms, and replicas read each 25 ms | 17%, 17%, 30% |
| The response's own goroutine writes, and a replica sleeps behind `SO_RCVLOWAT` until 64 KiB or a lookup | 4% (the generator was late), 2%, 7% |

The guess after the first row was that the writes cost most. A profile of the second showed 9% in this code; the rest was the scheduler's wake-ups for handoffs and timers.
A replica that stops reading fills its buffers, and then delays one response by 100 ms. The others do not wait for a write in progress.

## The sequence numbers

Only `TCP_REPAIR` shows them, which needs a capability, and breaks a socket that another process is using. Capturing each SYN-ACK would cost a message
for each connection, and loses some. But the selected repair queue outlasts the repair mode, and accepted sockets inherit it. So the supervisor selects it
once on the listener, and the edge then reads `TCP_QUEUE_SEQ` without privileges. On a kernel that ends this, the edge logs a warning and takeovers reset.

## Restoring the socket

For 6 s after a takeover, the kernel's reset for an unknown connection is dropped and enters an nftables set. The client's further packets then go to the
supervisor, which reads the position, window and timestamps from them. The first packet of the restored socket removes the entry.

Linux discards an acknowledgment of bytes that it has not sent, so a socket that starts too far behind its client never advances. That has two causes.

- Data of the former machine is still in flight, above all in a planned handover. Only the answer to a probe counts, because the probe queues behind that data.
- The client holds data beyond a hole. Queueing all of it as already sent would wait for a first timeout of 1 to 3 s. The supervisor instead sends each hole in raw segments, one round trip each, and restores the socket once no SACK block remains.

A killed supervisor takes its edge with it, and the kernel then ends each response with a FIN, before the lease does. A socket has a priority while it sends
over 16 KiB, and the fence drops a FIN or reset with that priority. Delaying every FIN by a lease would have needed no mark, but costs each close five packets.

## What still stops a player

A reset of a connection that has not had a response yet is final for libavformat and GStreamer, which retry only on a reused one. No successor can continue a handshake
without sealing new records. A dead machine exposes the two round trips of a handshake. A stopped process on a live kernel exposes the whole lease, because that kernel
accepts the connection and acknowledges the ClientHello, which the client then never repeats. GStreamer did not start in the trial that pauses its steering node during the join.
[A later change](unanswered-connections.md) continues most of those that a paused kernel has accepted.

## Wrong guesses

- A restored socket has no sample of the round trip, so a lost FIN took 1 s. The supervisor sends a second one if the client has the whole response.
- The list of replicas first reached the edge with the next heartbeat, up to 100 ms after the first client. A server that was no replica itself reset 1 to 3 of 12 connections. Each question now names the replicas.
- `shutdown` on a socket that does not listen yet fails, but still ends the input of every connection that it later accepts.

## A second model's review

A model that had written none of `internal/edge/resumption` read all of it, with its callers. It found no way to seal two plaintexts under one record number: a late or stale copy only repeats its own records,
and a connection without receiving keys ends after its response. Three weaknesses remain, none of which changes a byte.

- A lookup waits its whole second if two of the three replicas are silent.
- A replica drops expired copies only when it next uses its table, so an idle one keeps sending keys in memory.
- A response that a successor finishes was in no session record, [until later](bug-records-lack-bytes-of-successor.md).
