# The cost of a request: targets and results

In 293b9ee2 (0.6.0), the edges' time for HLS requests [ran out first](where-the-time-goes.md). No cause had over 18% of a request, so four parts changed together.
Their entries say what each change gains alone, and what failed: [the request loop](request-loop.md), [the handler](hls-request-cost.md), [checkpoints](checkpoint-cost.md) and [the whole core](whole-core.md#after-the-request-loop).

## Targets

Cells are medians. [The manual](../docs/performance.md#edge-throughput) has the commands, and the targets for start times are under its "Broadcast".

| Measure | 293b9ee2 | 178fa0dd | Target | |
|---|---|---|---|---|
| Playlist requests on one core, times nginx | 0.11 | 0.61 | 0.5 | Met |
| The same with checkpoints | 0.15 | 0.56 | 0.5 | Met, but one run had 0.499 |
| Eight cores: requests a second; cores in use | 26,029; 5.1 | 48,960; 3.6 | 7.5 cores, or every request answered | Met by the second condition |
| µs of a real request, all processes | 295 | 164 | 90 | **Missed** |
| KiB for each viewer: all processes; the serving edge | 236; 205 | 113; 58 | 70 | **Missed**; the serving edge alone is within it |
| Viewers per core at 8 and 2.5 Mbit/s, times nginx with BBR | 1.42, 1.15 | 1.66, 1.53 | 2 | **Missed** |
| Times tuned nginx | 0.80, 0.67 | 0.93, 0.89 | 1 | **Missed** |

## All runs

A fresh KVM guest with 32 AMD EPYC vCPUs, Linux 6.18, Go 1.26.8 and nginx 1.22.1 ran nothing else. The versions alternated three times, with the scripts and players of 178fa0dd.
A run had `request_cost.py` and the two one-core bursts side by side on 5, 12 and 12 cores, then the burst on eight cores alone, and then the whole core.
In the first run of 293b9ee2 the vCPUs waited 19 s for the host, and in the others 1 to 3 s. nginx's whole-core series ran only beside 178fa0dd.

### Playlist bursts

The pollers check each status, and not the body. nginx had 2,400 sessions and no failure in every run.

| Burst | Version | Answers/s | Sessions | Failures | p99, ms | Busy cores | nginx: answers/s | p99, ms | Busy cores |
|---|---|---|---|---|---|---|---|---|---|
| One core | 293b9ee2 | 5,494 | 2,297 | 274 | 521 | 0.99 | 32,247 | 106 | 1.00 |
| | | 4,093 | 2,400 | 8,239 | 534 | 0.99 | 37,924 | 75 | 1.00 |
| | | 4,291 | 2,400 | 6,927 | 501 | 0.93 | 37,390 | 98 | 1.00 |
| | 178fa0dd | 19,820 | 2,400 | 0 | 154 | 1.00 | 31,310 | 103 | 1.00 |
| | | 19,095 | 2,400 | 0 | 162 | 0.99 | 33,596 | 87 | 1.00 |
| | | 20,681 | 2,400 | 0 | 216 | 1.00 | 33,663 | 83 | 1.00 |
| Supervised | 293b9ee2 | 3,872 | 1,961 | 5,783 | 479 | 1.00 | 24,660 | 106 | 0.99 |
| | | 5,102 | 2,400 | 1,973 | 686 | 0.99 | 34,681 | 93 | 1.00 |
| | | 4,338 | 2,400 | 7,004 | 497 | 0.99 | 36,186 | 92 | 0.99 |
| | 178fa0dd | 18,222 | 2,400 | 0 | 168 | 1.00 | 32,586 | 79 | 1.00 |
| | | 17,707 | 2,400 | 0 | 182 | 0.99 | 35,519 | 79 | 1.00 |
| | | 21,499 | 2,400 | 0 | 142 | 0.99 | 29,082 | 126 | 1.00 |
| Eight cores | 293b9ee2 | 24,693 | 2,400 | 0 | 288 | 5.09 | 232,911 | 31 | 7.59 |
| | | 27,032 | 2,400 | 0 | 247 | 5.07 | 227,346 | 34 | 7.33 |
| | | 26,029 | 2,400 | 0 | 271 | 4.91 | 261,026 | 28 | 7.86 |
| | 178fa0dd | 48,960 | 2,400 | 0 | 130 | 3.58 | 256,891 | 28 | 7.79 |
| | | 48,960 | 2,400 | 0 | 131 | 3.74 | 232,059 | 29 | 7.33 |
| | | 48,960 | 2,400 | 0 | 145 | 3.25 | 236,748 | 31 | 7.62 |

48,960 is 51 answers for each session, which is its rate limit. So this burst no longer shows whether an edge can use all of eight cores.

### Real players

Each run had 1,498 viewers, 3,359 to 3,378 requests a second and 25,643 to 25,804 verified segments. None had a failure, a wrong segment or a wait of over 5 s.
Sums are the serving edge, its supervisor, the two holders and their supervisors.

| Version | µs per request | Net of idle | KiB per viewer | Connections to the edge | Header p50, p99, ms |
|---|---|---|---|---|---|
| 293b9ee2 | 273.3 + 26.8 + 11.3 + 7.5 = 318.9 | 310.4 | 204.5 + 0.4 + 26.1 + 4.9 = 235.9 | 4,006 | 1.0, 49.5 |
| | 253.9 + 24.7 + 9.6 + 6.5 = 294.7 | 285.7 | 205.3 + 0.3 + 23.6 + 5.3 = 234.6 | 4,006 | 0.8, 39.3 |
| | 248.5 + 24.4 + 10.4 + 6.7 = 290.0 | 280.9 | 206.4 + 0.2 + 23.9 + 5.6 = 236.1 | 4,044 | 0.8, 40.2 |
| 178fa0dd | 139.5 + 7.7 + 22.0 + 9.6 = 178.8 | 165.4 | 56.5 + 0.6 + 50.7 + 2.6 = 110.3 | 2,988 | 0.6, 56.2 |
| | 129.2 + 7.3 + 19.2 + 8.3 = 164.1 | 150.5 | 57.5 + 0.7 + 52.5 + 2.2 = 112.9 | 2,959 | 0.5, 74.1 |
| | 127.0 + 7.2 + 19.3 + 8.6 = 162.1 | 150.8 | 57.6 + 0.6 + 52.9 + 2.2 = 113.4 | 2,997 | 0.5, 39.3 |

The holders' time and memory doubled, and the serving edge has 1,000 fewer connections. We infer that the holders now serve manifests that the edge served in 293b9ee2. So only the sums compare equal work, and we judge the memory by its sum.

### The whole core

[The manual's table](../docs/performance.md#edge-throughput) has every run. All were valid but one of 293b9ee2, whose generator started joins 20.1 ms late at p99, against a bound of 20. We did not keep the bitrate ratios.

| Range of the six seeds | 8 Mbit/s | 2.5 Mbit/s |
|---|---|---|
| Times nginx with BBR | 1.43 to 1.82 | 1.28 to 1.74 |
| Times tuned nginx | 0.91 to 0.98 | 0.76 to 0.93 |

**This is less than [40d16d83 had](whole-core.md#after-the-request-loop)** with the same seeds on another guest: the medians were 282 and 666 viewers, and are 259 and 651, while those of 293b9ee2 fell by 4 and 3%, and those of nginx moved by under 2%.
The two commits never alternated, so we do not know whether the code or the host is the cause.

## The limit of a real request

| Part | Count | µs |
|---|---|---|
| The kernel, TLS and HTTP | nginx's fixed playlist on one core in the same runs: 31.9, 29.8 and 29.7 | 30 |
| The cipher | 22% of requests are for video of at most 40 kB, which is 9 kB a request, at [425 ps a byte](whole-core.md#what-else-failed) | 4 |
| The copy into the kernel | [0.6 times the cipher](whole-core.md#the-core-by-cause) | 2 |
| The checkpoint's copy | [Its write, and the holder's read](checkpoint-cost.md#what-stands-in-the-way) | 6 |
| Sum | | **42** |

A request takes 3.9 times that, and took 7.0 times. nginx's figure is from a closed loop, whose caches are warm and whose threads never sleep. There an edge takes 48 to 52 µs.

## What stands in the way

The parts' figures are profiles from another machine, so they do not add up to this one's 164 µs.

| Missed target | Cause |
|---|---|
| 90 µs | The write alone takes [about 45 µs](hls-request-cost.md#method). The loop takes [30](request-loop.md#what-stands-in-the-way), of which 17 are mostly sleeping and waking; batching them needs sockets outside package `net`. The handler takes [28](hls-request-cost.md#what-stands-in-the-way), and 5 with warm caches; it would need one compact record per viewer. Checkpoints take [17](checkpoint-cost.md#what-stands-in-the-way), because a copy must leave before its response. The processes' idle time adds 11 to 14 at this load. |
| 70 KiB | The holders have 52, of which copies are [under 8](checkpoint-cost.md#results). The rest comes with the manifests that they serve, and we did not divide it further. A longer hold of a manifest [would delay failovers](hls-request-cost.md#what-failed-or-was-left). |
| Twice nginx with BBR | Acknowledgements, pacing, the cipher and the copy are [four fifths of the core](whole-core.md#the-core-by-cause). On the profiled guest, requests without any cost would give 1.5 and 1.9 times. |
| Tuned nginx | At 2.5 Mbit/s an edge has [2,980 pacing timers a second against 2,020](whole-core.md#bursts-a-third-time). Each rule with fewer made viewers behind short queues stall more or get less. |

## Capacity

[The guide](../docs/guides/capacity.md#edges) counts 1,625 HLS viewers at 259 a core, 825 native ones at 2,050 and 50 over WebTransport at 120.
Checkpoints [added up to 8%](earlier-results.md#the-edge-of-version-060) at 8 Mbit/s in 293b9ee2. We scaled that by their 17 µs of 69 to 2%, and did not measure it again at full bitrates.
The bound of 2,700 viewers is one core divided by 2.25 requests a second of 164 µs.
