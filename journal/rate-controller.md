# Finding a viewer's rate without being told

## Problem

A fifth of viewers lose 2 to 8% of their packets, so loss cannot mean congestion. The first segment is 87 symbols and decides
the join time, so there is no time for slow start. The edge also needs bursts of 30 symbols or more to be cheap
([udp-system-calls](udp-system-calls.md)), and a controller that paces packet by packet would forbid them.

All figures here are **simulated**: the production engine and viewer on a virtual clock, behind the bench link model
(`go test ./internal/delivery -run '^$' -bench 'MobileJoin|Playback' -benchtime 1x`). Mobile links have 3 to 20 Mbit/s, 30 to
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

[Sharing with TCP](sharing-with-tcp.md) is a separate decision.
