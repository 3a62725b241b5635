# One rule for leaving an edge

## Problem

Promise 4 says that only a dead edge's viewers move. Between machines, three mobile viewers left healthy edges. The viewer had two detectors, [one for silence](failover-detection.md)
and [one for late answers](slow-edge.md), with 18 constants and variants for streams and overload.

We could not trace those three viewers, but two new cases of `BenchmarkFalseMoves` found two ways to leave a healthy edge:

- **After an outage of the viewer's own link**, the request for a ticket and the probe of the old edge raced, and a failed edge was probed only every 500 ms. The new edge usually won.
- **On a link that barely carries the lowest rendition**, a segment is often overdue, and each lost poll counted as 250 ms of lateness.

## Options

All figures are simulated: `go test ./internal/viewer -run xxx -bench 'FalseMoves|Failover' -benchtime 1x`. False moves are per viewer-hour, over 20 hours at 150 ms and 8% loss, with
total outages for 1% of the time. So 0.05 is one move.

| Rule | Outages of 40 ms | 200 ms | 1 s | 200 ms on a slow link |
|---|---|---|---|---|
| Two detectors (99a2cfc) | 0 | 0 | 3.95 | 8.35 |
| Move when a segment is 1.1 s overdue, unless the stream is late or the edge overloaded (570ab04) | 0.05 | 0.65 | 7.9 | 89 |
| Count missed probes, and probe the failed edge before each request to steering | | | 2.85 | 0.40 |
| Count missed probes, the last three after steering's answer | | | 1.95 | 0.15 |
| **Count missed probes, with both** | 0 | 0 | 0.10 | 0.05 |

The longest wait for a segment when the edge is at fault, as p99 and maximum of 600 seeds, in ms. It is 2,000 without a fault.

| Rule | Dead edge | Dead region | Edge without CPU time | Lossy TCP stream |
|---|---|---|---|---|
| Two detectors | 3,069, 3,299 | 3,135, 3,532 | 4,904, 6,505 | 4,076, 4,447 |
| Deadline alone | 3,053, 3,155 | 3,055, 3,144 | 3,444, 3,550 | 3,774, 4,205 |
| **Missed probes** | 3,053, 3,155 | 3,114, 3,217 | 4,088, 5,612 | 3,978, 4,441 |

## Decision

A deadline says that something is slow, but not whether it is the edge or the viewer's link. It is the quickest rule, and breaks the promise most often. We did not build the form that
keeps two sessions and lets them race: both edges would send the same source symbols down the link that is already too slow, and the viewer would hold two slots.

Steering's answer is the evidence that was missing, because it crosses the same link. The viewer counts the probes that its edge misses, and progress clears the count: a prompt answer, a new
datagram symbol, or a whole segment. Silence is then only the quickest way to reach nine.

The cost is more tickets that are never used: 36 an hour on the slow link, where there were 28, and 0.45 against 0.1 with short outages. An edge whose fetch hangs and whose answers are
barely late can still take over 5 s. One that answers promptly is never left by this rule, since slow shields would then move a whole region.

## What went wrong

| Guess | Result | Change |
|---|---|---|
| Probing the failed edge before every attach request costs nothing. | After a 3 s pause of a busy edge, 3 of 6 seeds of `TestBusyEdgeRecoversFromAPause` kept stall ratios of 0.002 to 0.056. | Only until steering has answered. Then 0 in 16 seeds. |
| An answer after nine silent probes ends an outage, and so is progress. | An edge that answers 700 ms late was never left: waits of 21 s. | That holds only while steering is silent too. |
| A late answer need not count itself. | An edge that is 120 ms late took 5.7 s. | It is one miss. |
| The count needs no limit on repeated moves. | A viewer whose own TCP stream was lossy moved 8 to 15 times a minute. | For 10 s after such a move, only silence fails the new edge. |

With real processes, 4,000 viewers for 50 s, 80% of them mobile, had no failover while no edge was faulty.

## An edge that answers, and sends nothing

Seven of twelve long campaigns missed `progress` by up to 0.8 s at an edge without CPU time. We ran `-rounds cpu` with every overload at nice 19, and logged each probe and status of a viewer that waited. There were four causes:

- The scheduler lets such a process answer about half of the probes in time, and each prompt answer cleared the count.
- While it waited for a fetch, the edge announced pauses of up to 2 s. The viewer obeyed them, also with eight misses and a ticket.
- Its timeline was late too, and "the source is late" cleared the count, however late that answer was.
- It ran every 70 to 150 ms, and its pacer keeps 11 ms of credit. So it lost most of its budget, and looked like a full edge.

The viewer now polls from the time at which media was first due. A prompt answer clears the count unless the edge says that it is late with a saved segment. From 1 s after that time, one miss then fails the edge.

| Rule | Edge faults | `progress` violations of native viewers | Lossy viewers that left a full, healthy edge |
|---|---|---|---|
| Missed probes alone | 10 | 1 | |
| The deadline applies to any overdue media (691744d) | 16 | 0 | 32 in one large run; 10 of 10 simulated |
| Only while the edge fetches (70d781e) | 16 | 3 | 3, where a finished fetch still counted; 0 simulated |
| **Also while it has lost over half of its time** | 32 | 0 | 0 simulated |

A queue of 1.5 s on a full edge and one of 2.5 s on a starved edge cannot be told apart by the viewer in time, so the edge must say which it is. One late wake-up as the signal was dropped before it was measured: guests with stolen time have those every second.

| Simulated longest wait, p99 and maximum | Always late | Prompt half of the time |
|---|---|---|
| Missed probes alone | 4,088, 5,612 | 21,669, 21,769 |
| Now | 3,965, 4,081 | 4,559, 5,469 |

False moves in the first table's columns are 0, 0, 0.15 and 0. Unused tickets fell from 36 to 19 an hour on the slow link. An edge that misses no probe at all is still never left, which gives that maximum, and the campaigns' longest wait of 4.8 s.

A replay that moved got its next segment at once, and the one after it 4 s later plus a start offset: 5.15 s. Replays have phases of their own, so they now get no offset.

In six runs of `peak-failures.yaml`, 0 to 4 of about 25,700 attachments left a slow edge. `overload.yaml`, `shield-failures.yaml` and `large-region-loss.yaml` had none.
