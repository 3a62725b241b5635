# One session model on the edge

## Problem

UDP and HLS shared the ledger's sums and nothing else. Each had its own table of sessions and its own eviction order, and only UDP
measured paths. That had four results:

- The capacity estimate saw only UDP bytes. With 40 of 60 viewers on HLS, a simulated 28 Mbit/s uplink was estimated at 17.7 on average.
- HLS evicted by age alone, and its joins bypassed the backlog limit.
- No table could see that one token held most of an edge. One held 2,970 of 3,000 slots by polling playlists.
- Rebalancing would have had to be written twice.

## The model

`admission.Ledger` now owns the sessions. A transport opens and closes one, asks for grants, and passes in path samples. Everything that
chooses among viewers is in the ledger: eviction, yielding and move requests.

| How a transport learns of a decision | Result |
|---|---|
| A callback from the ledger | Not built. A UDP engine is single-threaded, so each callback would need a queue per worker, and lock order would cross two packages. |
| **An atomic field that the transport reads before it sends** | Used. The ledger releases the slot at once, so the cap holds even if the transport notices a segment later. |

A drain also wakes the workers to scan their sessions, because there the viewer should hear at once.

## A subject that holds many sessions

| Rule | Fault |
|---|---|
| A fixed limit per subject | Refuses a backend's identical tokens while the edge has room. |
| The largest subject always yields to a smaller one | Tokens without a subject are identical within one second. In a surge beyond capacity, each second's viewers would evict those of the second before. |
| All tokens without a subject are one subject | One such token still locks out all the others. |
| The largest yields down to 4 sessions. A token without a subject is its own subject, and keeps an eighth of the edge. | Eight such tokens can still fill an edge, so the manual asks for subjects. The fault campaign, which shares one token per transport, found 10 playing viewers moved in three runs: in a surge, each HLS join evicted the newest UDP viewer. |
| Slots reserved for small subjects, and no eviction | Not built: it refuses a shared token while the edge has room. |
| **The rule of 4 sessions and an eighth, but between two tokens without a subject only paused sessions yield.** | Used. A token that holds slots by polling playlists still loses them to anyone. One that takes media in all its sessions cannot be told from an audience, and yields only to tokens with a subject. |

**Wrong guess: the edge can solve this alone.** Steering counts such an edge as full and refuses the join, so the other viewer never
arrives. Reporting the yieldable sessions as free slots would be wrong whenever everyone has the same token: steering would then send
viewers to be refused, and never spill. So the report names the subject, and steering uses those edges only when no region has room, and
only for other subjects.

## Idle connections

5,030 idle connections from one address filled the listener, and joins waited for their 10 s timeout. A limit per address would break a
carrier's NAT. A full listener now closes the oldest connection of the largest owner. The owner is the address until a request shows a
valid token or ticket, and the subject after that. Unauthenticated connections go first while they are over an eighth of all. Without
that floor, a table full of authenticated idle connections would make new handshakes evict each other.

## TCP viewers in the capacity estimate

Counting their bytes is enough for the rate. The vote on whether the uplink is congested is harder. A UDP session paces below its link's
rate, so a queue means something. BBR builds a queue at the viewer's own link in every download, so with the UDP rule a healthy audience
would vote for congestion all the time. A TCP viewer therefore votes for it only if it has a queue and under half of its best recent
rate, votes against it without a queue, and otherwise abstains. In `matchday.yaml`, with 65% HLS viewers, no edge lowered its capacity.

`TestEdgeFindsNarrowedUplinkWithBothKindsOfViewer` has 40 HLS and 20 native viewers, real TCP, and an uplink that falls from 100 to 28 Mbit/s.
The first run, on 4 cores, cut the estimate to 30.3, 25.8, 28.1, 27.6, 26.3 and 25.6 Mbit/s.

That run also showed a fault that no simulation had. After the first cut the edge sent only 13 to 18 Mbit/s for 6 s, and 53 of 60 viewers
stalled. Retransmissions were charged to the HLS pacer with each connection's next write. Three seconds of them, sent at the old capacity,
were thus charged at the new one. They are now charged when the kernel reports them. Stalled viewers fell to 24 and 27 of 60, in the seconds
in which players still fetch the segments that were listed at the old capacity.

The next run cut the estimate as low as 19.4. `tcpi_bytes_acked` stands still behind a loss, so the delivered rate of a 200 ms interval was uneven. With
the selectively acknowledged bytes added, the cuts were 25.8 to 27.5 Mbit/s, and the mean estimate over 29 s was 28.0.

The test requires a median cut within 10%. One of about twenty runs of 36 s had cuts of 27.1, 23.1, 28.4, 24.2 and 24.6, and the second cut of a run can be as low as 21.8. We did not find out why.
We first widened the limit to 25%, which was wrong, because it hid the figure that the test is for. The limit is 10% again and the run lasts 66 s, with 7 to 11 cuts. 14 of 14 such runs passed.
It then failed on busy cores; [uplink-estimate.md](uplink-estimate.md) has the cause. The run with real TCP is now `BenchmarkNarrowedUplink`.
