# Counting a subject's sessions across the fleet

**Problem.** A subject's sessions can be on any of 30,000 edges in 1,000 sites. The excess must end within 15 s, a viewer that moves must never count twice, and no node may coordinate the others or have more connections in a larger fleet.

## What counts

An edge keeps a departed viewer's session for 5 to 8 s, and a dead edge's last report lives longer. Counting sessions therefore needs a grace period above that, and still fails a viewer that changes channels repeatedly.
Linking a new session to its predecessor fails too, because a stock player's new join has no such link.

So a record is the interval in which the viewer has *taken segments*, and only overlapping intervals count. A departed viewer's interval stops growing, however long its session lingers. Any subset of true records gives a lower bound,
so loss, partitions, full queues and disagreement about the counting node can only spare a session.

That leaves three ways to make an interval too long:

- **A late report.** Ages would make it seem recent, and wall clocks may differ by 30 s. Each hop instead converts times with the bounds from its last round trip, the start with the upper and the end with the lower. An interval shrinks by a round trip per hop, and never grows.
- **A late request**, which waited in a paused edge while its viewer failed over. A pause of a segment duration plus the tolerated overlap begins a new interval. A first design only confirmed such activity later. It would have ended the second of two players between which a viewer alternates.
  The new interval was not enough: with 4 s segments, a request that waited for 8.3 s still extended the old one, and ended the viewer's next session. A request now adds at most the tolerated overlap. With segments of over 5 s, the excess therefore ends one segment later.
- **A pause between two edges.** A ticket's records were joined across any gap, so a player that resumed on another edge ended the one that had played meanwhile. They are now joined only across the tolerated overlap.

The tolerated overlap was 3 s at first. The browser player keeps HLS until WebTransport has the segment on screen, which can take longer, so it is 5 s, and that player waits at most 3.5 s if its token has a limit.

The newest session ends. If the oldest did, a thief would evict the owner. A join is not refused, because nobody can tell it from a change of channel; a program that keeps rejoining needs a revocation.
A verdict also goes to the ticket's other edges, or a stock player would get another 10 s on each.

## Which session is the newest

In 1 of 22 loaded runs of `TestSessionLimitEndsTheExcessAndSparesAFailover`, an excess HLS viewer was never denied. That run left no log. A fault campaign later recorded the first of the two causes below with real processes. The first guess was a lost verdict,
but an edge that has missed one counts the ticket again, and ends it (`TestExcessEndsOnAnEdgeThatHasMissedItsVerdict` passed before the change).

Simulation showed two other ways to that result, in both of which the *owner* ended instead. Sessions were ordered by the start of their interval, and two events restart it:

- A native viewer's move begins a session. The test restarts an edge just after the excess has joined, and its HLS player is the only viewer that never moves.
- A stall of over 7 s restarts all intervals. That of HLS begins at a request, and a native one only at the end of a transfer.

| Order | Verdict |
|---|---|
| The counting node links a session to the one that has just ended | The record of a dead edge expires before its successor has lasted 5 s. |
| A fixed bonus for a ticket whose reason is a move | An excess viewer that moves would outrank an owner that joined just before it. |
| By the first ticket alone | A thief could keep an old ticket, and evict the owner at any time. |
| **By the first ticket, but at most 30 s before the interval** | Chosen. A native move presents its previous ticket, and the new one has the time since the join, in one byte. |

Overlap is still proven by intervals alone. Wall clocks now affect the order, but only of sessions that join within their error. A client of 0.5.0 presents no ticket, so its move still makes it the newest.
A player that resumes now outranks one that joined in the last 30 s.

## Who counts

| Option | Why not |
|---|---|
| The origin | One coordinator for 3 million records a second |
| Each edge sends to the subject's node | 3,000 connections per edge |
| Each region sends to the subject's region | 1,000 connections per site |
| Regions exchange filters of their subjects | Each receives data on the whole audience |
| Only the token's home region counts | A thief elsewhere is the case that matters, and needs all pairs of regions again |
| A generalized de Bruijn graph of the steering nodes | Chosen, and the only one built: at most 16 neighbors, 2 hops among 256 nodes and 3 among 4,096. |

Edges repeat every record every 2 s. Sending only changes would save most of the bytes, but every restart and lost request would then need a resynchronization, and the bytes are a ten-thousandth of the video's.
Records have the subject's text instead of a hash, which doubles them, because the operators' list needs it.

## Traffic

`go test ./internal/steering/subjects -run LargeFleet -v -steering S -edges E -viewers V` runs the production code on simulated time, with round trips of 150 ms and subjects of 36 bytes. The bytes are those of request bodies.

| Steering nodes | Edges | Viewers | Bytes/s per viewer | Busiest node, Mbit/s | Its requests/s | Its peers | The excess ends in |
|---|---|---|---|---|---|---|---|
| 12 | 240 | 650,000 | 59 | 16.4 | 28 | 11 | 10.3 s |
| 120 | 240 | 130,000 | 102 | 1.3 | 28 | 11 | 11.2 s |
| 120 | 2,400 | 1,300,000 | 83 | 6.6 | 28 | 11 | 10.9 s |
| 3,000 | 3,000 | 650,000 | 115 | 0.4 | 39 | 15 | 10.9 s |
| 3,000, with 4 s segments | 3,000 | 30,000 | 146 | 0.03 | 24 | 15 | 13.5 s |

Counting a node's share of 6.5 million sessions took about 2.5% of one core in a real process.

## An abandoned gateway

A gateway streamed for 30 s after its player's last request. A player that changed to a second gateway was therefore stopped after 9 s.
A timeout under the tolerated overlap had seemed impossible, because the gateway holds a reload for up to 7 s. It now counts from the end of the last request, and is 4.5 s if the token has a limit:
a player reloads a playlist of 4 s segments within 4 s of that. Longer segments lengthen it. Other tokens keep 30 s, in which a short pause of the player costs no join.
