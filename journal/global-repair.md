# The rest of the first segment

## Problem

In `kickoff.yaml` playback started at 150 ms, but the first segment was complete only at 352 to 362 ms at p99, against a target of 330. One round trip and the bytes
take 291 to 294 ms on those links. We believed that the difference was repair that the slowest links did not need.

`go test ./internal/viewer -run '^$' -bench Start -benchtime 1x` simulates 4,000 joins for each population of links. The p95 of the mobile links is about the audience's p99.
It was 336 ms over a floor of 289, and the belief was a third right. Around that quantile the link carried surplus symbols for 19 ms and control messages for 6, and was **idle for 34**.
Traces of single joins showed why:

- Steering's part lasts 60 ms on a link of 4.5 Mbit/s, and the edge answers a round trip after the ticket, which is up to 90 ms.
- The edge sends at the network's median rate, which overflows the 200 ms queue of a 3 Mbit/s link. That drops a run of symbols from one part, which its own repair cannot cover.
- The first feedback answers the announcement, and lists no symbol if those are queued behind steering's. The edge took that for the loss of all of them, and sent them again into the full queue.
- The second segment started at that feedback, and was queued ahead of the first one's repair.

## Options

A global repair symbol combines the source symbols of all parts, as the global parity of a locally repairable code does. The parts keep their own blocks, so each still plays as soon as it is complete.
The table has the first segment's p95 in ms, and the share of viewers that stall within it. Each row adds to the one above. Repeated runs differ by about 2 ms on mobile links.

| Change | Mobile | 20 ms queue | 200 kB segment | 0.8 to 3 Mbit/s | The same, unknown network |
|---|---|---|---|---|---|
| Before: repair for each part, after all source symbols | 336 | 581 | 723 | 1,441, 15% | 1,880, 14% |
| The edge's repair is global | 325 | 628 | | 1,346, 11% | 1,727, 13% |
| Steering follows the part with up to 32 global symbols | 312 | 574 | 715 | 1,371, 22% | 1,793, 48% |
| Steering's symbols postpone the request to a second edge | 312 | | | 1,343, 15% | 1,665, 11% |
| A first feedback without symbols is a round-trip sample | 311 | 576 | 725 | 1,370, 16% | 1,656, 14% |
| The second segment waits for the first | 311 | 557 | 667 | 1,354, 15% | 1,509, 4% |
| Trailing global symbols at a slow link's rate | 312 | 510 | 560 | 1,353, 15% | 1,530, 4% |
| Bursts of 20 ms instead of 40 until the first report | 313 | 394 | 555 | 1,375, 16% | 1,531, 4% |
| A part that a slow link plays early keeps its own repair | 313 | 399 | 559 | 1,371, 12% | 1,546, 4% |
| A slow network gets the rate of its slow links | 313 | 399 | 556 | 1,195, 0.3% | 1,546, 4% |
| **Final: 16 symbols from steering, and a trail of one round trip** | 312 | 406 | 627 | 1,176, 0.6% | 1,475, 2% |

| Other populations, p95 | Before | Final |
|---|---|---|
| Round trips of 120 to 250 ms | 644 | 597 |
| 8 to 16% loss | 364 | 337 |
| 50 kB segment | 248 | 213 |
| Whole segments, two round trips | 394 | 370 |
| Address proof. Its ticket follows the part, so a slow viewer had asked a second node and received the part twice. | 413 | 374 |
| Fiber | 48 | 47 |

With real processes on 6 shared cores, 1,400 joins on the mobile links alone had a p95 of 336 ms against 356, and a p99 of 393 against 438. Their floor was 311 and 365 ms.

The start's p95 on mobile links stays at 139 ms. The costs:

- A mobile join is sent 1.59 times its first segment instead of 1.39, which is 20 kB. Up to 19 kB more come from steering, and only while its budget has no debt.
- The median join on a slow network rises from 634 to 736 ms.
- With a 200 kB segment the start's p95 rises from 201 to 213 ms, and its p99 from 266 to 352.

## What failed

- **Steering's symbols first tripled the stalls on slow links.** The edge's announcement waited behind them, so the viewer asked a second edge, and both sent the segment.
- **A trail without a time limit** stalled 40% of the slow viewers of an unknown network. It kept their queues full while they lacked the second part. One round trip gives 3%, and 60 ms more 7%.
- **The start behind a 20 ms queue** rose from 217 to 309 ms at p95. That queue drops part of what steering sends, and the edge had covered it only by its generous repair for such networks. A repeated Attach now states what steering's symbols have left missing, and the edge adds that: 223 ms.
- **A trail ahead of the second segment** raised the stall ratio of viewers of whole segments on links of 0.9 to 3 Mbit/s from 0.00027 to 0.00038, over 30 seeds. It now yields to a second segment that cannot wait: 0.00029.
- **Less insurance for the first part.** One symbol instead of two gains 3 ms, and raises the start's p95 at high loss from 193 to 225 ms.
- **No gain at p95:** 17 or 21 padded copies, 32 symbols from steering (they gain 21 ms on long paths), fewer replies among its symbols, fewer announcements, a doubled Attach, and bursts of 10 ms.
- **Not built:** one elimination over a part's own repair and the global symbols. That matrix can be singular, and the two kinds meet only after feedback.

Of the remaining 24 ms, 13 are the first part's own repair, which the start needs, and 6 are tickets and announcements.

## Long paths

`TestJoinsOnLongPathsAvoidARepairRound` had been [weakened](parts.md#a-test-that-was-wrong), because no rate suits both a 4 and a 40 Mbit/s link at 300 ms. That was true, but the overflow need not cost a round trip.
Of 1,200 joins, 22 needed a repair round, and 12 with a trail planned for the network's slow rate. That rate ignores outliers, and was 7.5 Mbit/s where the slowest link had 4.
With half of it none does, and the slowest join is 121 ms over its floor. The test has its limit of 150 ms on the slowest join again.
