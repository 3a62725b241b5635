# A network's prior that one viewer cannot change

## Problem

A new viewer starts at the rate of earlier viewers from its client network. That prior was a running mean over the last 200 segments of the network. One session that reported a
very slow link supplied most of them on a quiet edge, and the joins of its network went from 0.18 to 1.2 s.

## Options

| Option | Verdict |
|---|---|
| Clamp each sample near the current mean | Not built. The mean still walks, one segment at a time. |
| One sample per address or per token subject | Not built. A carrier's NAT, or a backend that mints one subject, would leave a whole network with one sample. |
| Plain quantiles of the samples | Not built. On links of 3 to 20 Mbit/s the median is 12% above the geometric mean, and [a higher start overflows slow links](rate-controller.md). |
| **One slot per session among 64, and the old formulas on winsorized values (chosen)** | A session is one value, and the extreme eighths do not count. |

A party that keeps opening sessions can still hold more than an eighth of the slots of a quiet network. Each of those sessions costs it a join and a segment.

## Result

Simulated mobile viewers, with `go test ./internal/edge/delivery -run '^$' -bench 'MobileJoin/tail|Playback/mobile-tail' -benchtime 1x`:

| Prior | Join p50 / p95 / p99, ms | Mbps |
|---|---|---|
| Running mean | 245 / 382 / 627 | 6.155 |
| Winsorized, deviation times 1.25 | 243 / 381 / 593 | 6.126 |
| The same, times 1.05 | 243 / 381 / 616 | 6.159 |
| **The same, no factor** | 243 / 381 / 597 | 6.141 |

We expected to need the factor, which restores the deviation of a normal distribution. The differences show no trend, so we left it out.
