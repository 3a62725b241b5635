# Successors took a takeover for a lack of capacity, and its viewers for newcomers

A benchmark between machines showed a [failover p99 of 5 to 13 s](where-the-time-goes.md) for HLS viewers. A model traced it on one machine, with a build that printed each observation interval.
This continues [the earlier fixes](bug-takeover-saturates-successors.md). It removes a collapse, and does not end the bug. The runs between machines have not been repeated.

## How it showed

One of three edges died. On one core each, with 5,400 viewers at 38%, the moved viewers' longest wait was 15 s. With 7,455 at 51%, both successors shed half of their viewers, and 268 stopped.

## Causes and fixes

| Cause | Evidence | Fix | Test |
|---|---|---|---|
| For a second, the supervisor's probes take half of the core, and lookups and restored sockets the rest. None of that is work in the CPU's model. | A successor answered 3 to 84 requests in 200 ms, and lowered its limit from 3,494 viewers to 1,185. At a lower load it counted as full for 1.6 s, which cut its handshakes to a quarter. | An interval with orphans leaves the estimate as it was. A saturated one still offers no room. | `TestTakeoverKeepsTheLimitsFromBeforeIt` |
| Moved viewers waited at the newcomers' gate, which a long burst throttles, or at the 10% for replacements. | Handshakes waited 2.5 s on four contended cores, while requests waited under 0.1 s. | A gate of 40% for playing viewers without a connection, which includes all at an adopted address. | `TestConnectionsAreFirstOnlyAfterAllOthersOfTheirClientHaveClosed` |
| A gate gets idle time only when no goroutine is runnable, which is rare on contended cores. | The same | That gate also gets the time in which no request or datagram waits. | `TestSaturatedGateTakesSpareTimeUnlessItIsFull` |

The speed of the cores varied by half between runs, so the two successors of one run had different versions. They shared four cores with five other processes, and took about 750 viewers each.

| Run | Longest wait for a handshake, s: before, after | The queue ended at, s: before, after |
|---|---|---|
| 1 | 2.4, 1.7 | 4.5, 3.7 |
| 2 | 1.4, 0.9 | 3.3, 2.7 |

## What failed

| Attempt | Result |
|---|---|
| Handshakes may delay requests by 0.2, 0.5 or 1 s | No gain on one core. Behind a backlog, players reload at once, so requests take all the time that they are given. With 0.2 s, a mass rewind made 33 of 250 live viewers late, in a run whose audience lacked CPU time too. |
| Handshakes and requests in one order of arrival, up to 2 s | The moved viewers' p90 stayed at 9 s, and 2,188 others waited over 5 s. |
| Requests of moved viewers overtake | 386 other viewers were late in one of two runs. |
| A restored session marks its address as admitted | It then had the gate of 10%, and the p90 was 11 s. |
| A waiting surplus connection is needed once its address has fewer than two | It ended waits of 14 to 25 s for a built-in player's audio after a rewind. But the case of a publisher's pause then failed in four of seven runs, and in one of seven without it, on a machine whose load differed. Most runs of the rewind below had it. |
| `GOGC=400` | A p99 of 10.6 s instead of 15.3, in one run each, for several times the heap. |

## What remains

On one core, the work does not fit. For 900 moved viewers, the profiles of the first five seconds have about 1.3 s in the supervisor, 0.4 s for orphans in the edge, 1.7 s for 2,900 handshakes, 0.6 s of collections and 2.4 s of requests.
A third of the handshakes are for manifests that the dead edge served. Successors at 25% passed with a p99 of 3.5 s, and those at 31% or more did not, before or after these fixes.
With them, a run at 35% stopped and shed nobody, but 1,221 of 5,400 viewers waited over 5 s, 26 of them of the successors' own.

A mass rewind has the same limit. With the earlier gates, 391 to 688 viewers had no answer for 5 s in five runs. With the new one, it was 7 to 843 in ten of several versions, and 1,942 in one in which the edge ran out of descriptors.
It then closes waiting connections, and players dial again, 2,700 times a second. Waiting connections may now take as many descriptors again as `max_viewers` allows for open ones, which our limit of 20,000 prevented us from measuring.
Steering starts over half of the rewinding viewers in the 2 s before the edge's utilization shows them, because the cost of a join that it assumes is far below that of a replay's.

`excess-connection-gets-no-retry-after` has no fix: a status needs the very handshake for which the node has no time.

## Cost

For the 6 s in which orphans can arrive, a successor may not notice a real loss of CPU time. A full successor gives up to 40% of its time to connections at the adopted address, instead of 10%.
