# Viewers leave a slow edge only for a measurably faster one

## Problem

An edge reported three flags: slow fetches, a stalled fetch, and a change of a shield. Each was held for 10 or 15 s. Steering took an edge without a flag for healthy, although its transfers might need 890 ms against the
slow edge's 900. So a fault of all shields emptied [the first edge that noticed](bug-lossy-shields-move-viewers.md), and after its end [the last](bug-recovered-shields-move-viewers.md).

Waiting for the other edges had been rejected, because a faulty edge must lose its viewers within half a second. But those edges have evidence earlier than the slow one: their transfers of the same segment pass 300 ms first.

## Design

Each report lists, for each shield, the transfers that no later one has equalled, and the oldest in progress. That is one element on a healthy link, and it gives the longest transfer since any time.
An edge reports at once when that rises. [Steering compares](../internal/steering/placement/doc.go) a slow transfer with what the others measured at its time.

`has_slow_fetches` remains as the edge's request for that comparison, since only the edge knows which waits an outage of the origin has caused. The other two flags are gone.
A steering node of 0.5 decides by that flag alone. An edge of 0.5 counts as fast without the flag, and with it as having one transfer of 900 ms.

## Options

`go test ./internal/steering/placement -run 'AllShields|LossyLink' -shield-seeds 300` runs steering and the edges' policy with **modelled** transfer times. Cells are the runs of 300 in which a healthy edge left.
The last column is `congested_shields_empty_healthy_edge`, with real processes on an overloaded machine. Each row adds to the one before.

| Rule | Loss, 3 edges | Congestion, 3 edges | Congestion, 16 edges | Real congestion |
|---|---|---|---|---|
| The flag alone | 46 | 207 | 5 | 3 of 3 |
| Most peers took under a third of the time from that shield | 10 | 0 | 0 | 2 of 6 |
| And under 450 ms, or twice their usual time | 1 | 0 | 0 | 5 of 15 |
| For the first 2.3 s, from every shield | 0 | 0 | 0 | 4 of 12 |
| **The reply says whether the fetches are its reason** | | | | 1 of 12 |

An edge with a lossy link of its own left after a median of 1.45 s with each rule.

**Wrong guess: a ratio is enough.** Behind one full queue, TCP's backoff left one edge at 2.5 s while the others needed 0.7 and 0.8 s. That is a third, but no better path.
In another trace, the peers had so far needed 0.2 s from one congested shield, and 0.6 and 0.9 s from the other.

**Wrong guess: the other departures came from a lack of CPU time.** No comparison had favoured them, and no edge was starved. One reply covered both missed heartbeats and slow fetches,
so by the code, an edge that missed heartbeats for a moment stayed unavailable as slow for 4 s.

## Limits

- In the one remaining failure, the edge had waited 2.9 and 1.5 s for the two congested shields, while its peers needed at most 0.43 s from the second. They were faster, but the script allows no move, so it stays a known issue.
- An edge without viewers fetches nothing. If no peer has viewers, the slow edge leaves without a measurement.
- If one shield is slow for all and an edge's own link fails too, that edge leaves 2 s later than before.

## Peers that hedge

One of six more runs on an overloaded machine emptied an edge, although both peers had just hedged a fetch. A hedge ends a transfer soon after 300 ms, so by the code, a peer of congested shields can stay under 450 ms.
A peer now also needs one shield under 150 ms, or under twice its usual time. The comparison of a single shield has that limit too. None of 12 runs then had such a departure.
