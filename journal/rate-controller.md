# Finding a viewer's rate without being told

## Problem

A fifth of viewers lose 2 to 8% of their packets, so loss cannot mean congestion. The first segment is 87 symbols and decides
the join time, so there is no time for slow start. The edge also needs bursts of 30 symbols or more to be cheap
([udp-system-calls](udp-system-calls.md)), and a controller that paces packet by packet would forbid them.

All figures here are **simulated**: the production engine and viewer on a virtual clock, behind the bench link model
(`go test ./internal/edge/delivery -run '^$' -bench 'MobileJoin|Playback' -benchtime 1x`). Mobile links have 3 to 20 Mbit/s, 30 to
80 ms RTT, 10 ms jitter and 2 to 8% loss. They are a fifth of the audience, so their p95 is about the whole audience's p99.

## Design: the bursts are the measurement

| Signal | How the viewer measures it | What the edge does with it |
|---|---|---|
| Link rate | Least-squares slope of arrival time against position, inside each burst | Paces at 97% of it |
| Standing queue | Smallest one-way delay per report, above a 15 s minimum | Follows the delivery rate, corrected towards 40 kB in the queue |
| Overflow | Symbols received from the first half of bursts, minus those from the second half | Shortens bursts and lowers the rate |
| Random loss | All other loss | Sizes repair; leaves the rate alone |

Not built, and why:

- **BBR's max filter with probing cycles.** It needs an acknowledgement every few packets and several round trips of start-up.
  Here a report covers 60 ms, and the first burst already gives the rate.
- **First-to-last dispersion of a burst.** Uniform jitter of 10 ms lengthens a 25 ms burst by about 6 ms, so the estimate is 20%
  low. The regression slope has no such bias.
- **A loss threshold for congestion**, such as 10%. A degraded path has 20% random loss, and a policer can bite at 5%.

## What each part gains

**The tail deficit.** A drop-tail queue or a policer drops the end of a burst; radio loss does not care. With the test disabled:

| Case | With | Without |
|---|---|---|
| 8 to 50 Mbit/s with an 8 ms queue: bitrate, overhead, stall ratio | 7.94 Mbps, 0.053, 0 | 4.52 Mbps, 1.72, 0.0078 |
| 4 Mbit/s policer on 100 Mbit/s: bitrate, overhead | at least 1.8 Mbps, under 0.25 (the test's limits) | 0.4 Mbps, 37 |

**The first segment's rate**, from the client network's earlier viewers. Mobile joins, ms:

| Initial rate | p50 | p95 | p99 | p95 over the floor | p99 over the floor |
|---|---|---|---|---|---|
| 2 Mbit/s, doubling (slow start) | 383 | 485 | 544 | 229 | 300 |
| Network's median - 1 σ | 278 | 371 | 446 | 120 | 195 |
| Median - 0.5 σ (first guess) | 251 | 368 | 431 | 86 | 176 |
| **Median** | 234 | 363 | 433 | 62 | 153 |
| Median + 1 σ | 219 | 369 | 632 | 60 | 240 |

We guessed that a cautious start would have the best tail. It does not: a slow link's queue holds most of one small segment, and
the repair covers the rest. Only above the median does the slowest link overflow.

**Burst length.** 20 ms instead of 40 ms gave 6.19 against 6.14 Mbps and the same join p95 (367 against 368). It would double the
messages for every link under 25 Mbit/s, so we kept 40 ms.

## Failures on the way

1. **A policer cost 32% overhead.** Its bucket hides the excess for many reports, while the limit grew 6% at each. Growth is now 0.8%
   until the limit is 15% above the last overflow.
2. **A 1 Mbit/s link kept 163 ms in its queue**, because 40 kB is 320 ms there. The first fix, a ceiling of 72% of the link whenever a
   queue stood, cut mobile bitrate from 6.13 to 5.75 Mbps and tripled rendition switches (0.06 to 0.18 per segment): every small
   overestimate now dropped a rendition. The ceiling now falls with the delay, and renditions follow a limit averaged over a
   second: 6.22 Mbps and 0.048.
3. **Start-up overflow was counted as 6% random loss on a clean 1 Mbit/s link**, since a full queue drops whole bursts and leaves no
   deficit. Capping the loss per report still left 3%, because the cap fed on its own estimate. Reports from a standing queue now weigh
   a tenth, and slow links forget by report as well as by symbol.
4. **100 Mbit/s with 10 ms jitter was read as 124 to 134.** Three bursts were interleaved and the meter tracked two, and a report cut
   the newest burst off at its early arrivals. It now tracks four, and fits a short burst only once it has settled.

## First segments on other links

The design had been tuned on mobile links with a 200 ms queue. A run with shallow queues and slow links had a join p99 of 6.5 s in one class, and a `live_lag`
violation. We then simulated 16 link classes, each with 800 joins of which 100 kept playing. These are the classes that were far from their floor:

| Links | Measure | Before | Overflow handling | Also the start rules |
|---|---|---|---|---|
| 2 to 20 Mbit/s, 10 ms queue | Join p99, ms | 5,014 | 784 | 808 |
| 1.5 to 20 Mbit/s, 100 ms queue, 2 to 8% loss | Join p95 over the floor, ms | 272 | 146 | 143 |
| 2 to 100 Mbit/s, 50 ms queue | Join p99, ms | 733 | 518 | 512 |
| 5 to 40 Mbit/s, 150 to 300 ms RTT | Join p50 / p99, ms | 553 / 1,088 | 553 / 1,064 | 591 / 756 |
| 0.7 to 3 Mbit/s, 100 ms queue | Stall ratio | 0.0025 | 0.0028 | 0.0006 |
| The mobile class above | Join p95, ms | 375 | 375 | 376 |

**Overflow handling** had three faults, which we corrected together.

- The test took the variance of the tail deficit to be the number of lost symbols. That holds only for light loss. When a queue took 3 symbols of each 19, the
  threshold grew nearly as fast as the deficit, so the drops passed for 30% random loss for seconds. It now uses the binomial variance, and the burst shrinks
  at once to the fraction that arrived.
- Reports that followed an overflow still covered bursts from before it, and raised the loss estimate to its limit. They no longer count.
- The dropped end of a first segment was repaired only once a later symbol had arrived, and the second segment used the link meanwhile. After an overflow, the
  first segment's unreported symbols now count as lost.

Traces of the joins that were still slow showed two more faults, which are not in the table.

- An overflow took its drops out of the loss estimate at full weight, though reports from a standing queue had entered at a tenth. The estimate fell to 0, and
  the repair went without any surplus. Correcting that alone changed little: join p99 on the 100 ms queue went from 868 to 839 ms.
- A link of 3.8 Mbit/s was paced at 2.0 for the rest of its join, because the overflow lowered a rate that the new link estimate had already lowered. For 1.5 s after
  the link slows, an overflow now only shortens the bursts. That p99 became 814 ms, and with 4 s segments 1,525 instead of 1,626 ms. Mobile links lost 0.006 of bitrate ratio.

**The start rules** use the rate of a network's slow links, two standard deviations below its median.

- On a long path, a drop costs far more than a slower start. The first segment is spread over a third of a round trip, but is never slower than those links.
  The first version applied this to segments of any size. In `herd.yaml`, whose first segments are one symbol, no measurement corrected that rate. It entered the
  network's statistics, and each round of viewers started lower than the last. The bitrate ratio fell from 0.997 to 0.991, and the edges used 7 to 16% more CPU.
  A segment that slow links pass within 50 ms is therefore not spread.
  We also considered sending repair until the first report, and did not build it: it costs bytes on every join, and needs a timer of its own.
- A viewer may start 0.5 s before the end of its first segment, and a 0.8 Mbit/s link needs over 1 s for the second. Such a network now starts at a younger segment.
  A limit of 1.0 durations instead of 1.2 gave a stall ratio of 0.0002 instead of 0.0006, but leaves no buffer for a failover. The smaller buffer has a price: on
  links with 300 ms outages and a new bandwidth every 8 s, all these changes together lowered the bitrate ratio from 0.84 to 0.80, and the stall ratio from 0.0007 to 0.0003.

With all of this, the real run that began the search has no violation. Its join p99 is 1,297 instead of 2,988 ms, and its stall ratio 0.0003 instead of 0.0056 (one run each).

[Sharing with TCP](sharing-with-tcp.md) is a separate decision.

## Pauses of the viewer

Chromium at 12 Mbit/s, 120 ms and 8% loss sometimes stayed on low renditions for 20 s. A trace of its reports showed that a pause of its receive loop looks like a queue, and lowered the limit to a third.
The growth of 0.8% per report, which is meant for a policer, then applied at any rate below that of the last drop. Each row is 30 **simulated** minutes of two such viewers, paused for 20 to 300 ms about every 1.5 s.

| Variant | Mbit/s |
|---|---|
| Before | 5.57 |
| A burst's missing tail counts only once a later packet has arrived | 5.56 |
| Cautious growth only above the rate after the last drop | 5.70 |
| The same, and a short fit cannot restart the link's estimate | 5.68 |
| The same growth, and a fall of that estimate does not lower the limit | 6.50 |
| **The same growth, and a clear queue returns the limit to its mean, from 1.5 s after a drop** | **7.20** |

The tests of a shared link pass with 40 seeds, and the other simulated links are unchanged.
