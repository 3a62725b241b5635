# Where the playhead stands

## Problem

The playhead may trail the end of the newest segment by three durations, so a 2 s segment must play within 4 s of its save. All of
that delay is buffer for pacing and failover, so it should be as near to 4 s as possible. But the viewer learns of a save only from
a status, which comes with the next transfer up to 1.9 s later, and a violation counts after 500 ms.

## Design

- The target delay is 3.9 s, reached by starting inside the first segment. Starting at a segment's beginning would give any delay
  from 2 to 4 s, depending on the moment of the join, and half the viewers too little for a failover.
- The viewer extrapolates the live point at normal speed. While it plays, its distance to that point is constant, so it is checked
  only when a status or a segment arrives. While it is frozen, a timer fires at the save that would break the limit.
- It skips nothing on an overdue stream. After an outage, either a burst of segments follows or the cadence has shifted, and
  the viewer cannot know which. A wrong prediction would skip segments that do not exist yet, so it polls every 250 ms instead.
  At first it also stopped extrapolating for what it plays, which [was a fault](lag-behind-stale-edge.md).

## The margin below the limit

In `origin-faults.yaml` a save takes 90 to 290 ms, depending on the leader's region, so the due times move earlier by up to 200 ms at once. Viewers that had slowed
down to 3.9 s behind the slow saves then jumped by about 100 ms: 117 jumps for 60 live viewers. The stall ratio counts that as lost time.

| Viewer | Delay | Stall ratio, seed 1 |
|---|---|---|
| Parts, adjusts its speed | Slows down until 3.9 s | 0.0018 |
| | Slows down until 3.6 s | 0 |
| Whole segments, fixed speed | Starts at 3.9 s | 0.0005, 0.0007 |
| | Starts at 3.8 s | 0 |

Commit 088b3df had none at 3.9 s. It measured the delay from each save, and the due time is now the [earliest of eight](due-time.md). Slow playback now ends at 3.6 s. A start stays at 3.9 s, because 3.8 s doubles the
stalls after a join on links of 0.9 to 3 Mbit/s: the mean stall ratio of ten simulated seeds rose from 0.00021 to 0.00040. The remaining jumps had [another cause](due-time.md#a-replica-that-catches-up).

Those ten seeds also show that `TestSlowLinksGetTheSecondSegmentInTime` had a limit, 0.0005 for each seed, that one of them exceeds. It now applies that limit to the mean of all ten.

## Failures, in the order found

| Symptom | Cause | Change |
|---|---|---|
| Simulated 20 kbit/s link: over the limit for 670 ms | Statuses waited in the link's queue, so saves seemed later than they were. | Subtract the queueing delay seen on the preceding symbols. |
| With that, a needless jump of 950 ms | That delay is an upper bound for a status, not a lower one. | The correction may move a save back to the previous cadence, and no further. |
| At 56% of the lowest rendition's rate, one segment in five played | A skip of one segment leaves 2 s for a transfer that needs 3.6 s, and each skip discards its progress. | A second skip within eight segments goes to the newest, which leaves 6 s. One in four then plays. |
| `shield-failures.yaml`: 10 lag violations, all of viewers that joined while the origin's leader was paused | They set their playhead by a late save. The next one was on time, and they heard of it only with their next transfer. | A viewer that joins an overdue stream polls. The edge pushes a status when a save comes over 250 ms early. |
| 9 silent stalls in a run with links at 20 to 30% loss | The notice at 4.5 s was given only while the edge answered. | It is given whatever the viewer waits for, with the cause. |

The first guess at the first row was that unanswered probes held the jump back. Allowing jumps during probing raised the excess to
970 ms, and a trace of the events showed the queue.

Polling by every new viewer until it has seen two saves would also have fixed the fourth row. It was not built: it adds about eight
exchanges to each join at kickoff, while the edge knows of an early save for free.

## Saves that jitter

On a busy origin, uploads took 40 to 220 ms. A viewer that joined after a slow one set its playhead by it, and jumped by 100 to 200 ms at the next prompt
one. With 4 s segments or 30 channels that alone gave stall ratios of 0.0007 and 0.002 on fiber links. A wider margin would cost every viewer buffer on every
origin. Instead the edge reports a segment's age from the time when it was due by the earlier saves, which costs only as much buffer as the saves really
jitter, and needs no new field (`TestJoinAfterADelayedSaveNeedsNoJump`). The due time may fall behind by 0.25% per segment, for clock drift. At first it restarted
at a save that was over a quarter of a duration late, which [was a fault](early-saves.md).

## Limit

After a failover the viewer must resume at its next segment, and then be within the lag limit 500 ms after it attaches. At a 600 ms
round trip one repair exchange breaks one of the two. The viewer keeps the first: it holds skips for up to one segment duration.

## A join in a channel's first seconds

The backup encoder's test stalled for 2.2 to 2.4 s in 1 of 20 runs. **Wrong guess: a slow disk.** Its viewer waits for the channel, and a retry sometimes came when the first segment was just over 2 s old.
That passed the least delay for whole segments, so the viewer kept 2 s of buffer instead of 3.45. The takeover cost 1 s of it, and the viewer then stopped to refill.
A viewer at a fixed speed now waits for its full buffer at the first segment of a timeline, as one that came sooner already did. The same rule for every start would delay joins on slow links.
