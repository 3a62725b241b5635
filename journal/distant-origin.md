# Fetching from a distant origin

## Problem

In [the first run of one region](one-region.md), a segment was ready 0.7 s after its save, and 22% after over 1 s. We blamed TCP from the origin, 100 ms away with 0.5% loss, without a trace.

## Method and floor

`BenchmarkDistantOrigin` in `internal/bench/baseline/shieldfill` runs real shields and edge relays with the kernel's TCP (Linux 7.3, default sysctls) over an emulated link: 1 Gbit/s, a queue of 20 ms,
an MTU of 1,500 bytes and random loss in both directions. Unlike `spillway_relay_segment_ready_seconds`, its times include the entry's half round trip. It shared 6 virtual CPUs with other work.
A run has 75 to 200 samples per link, so its p99 is one of the two slowest. All times are in ms.

The entry and one request take 1.5 round trips. BBR spreads a response over about one more, and a loss adds another. A 2 MB segment has 1,400 packets, so at 0.5% it nearly always has a loss.

## Trace

`ss -ti` on the origin showed two causes. The receive window was not one: it limited a connection for at most 1.4% of its sending time.

- **Connections were swapped between renditions.** A shield fetches 0.25 MB and 2 MB at the same instant, on whichever two connections are idle. At 200 ms one had a BBR estimate of 80 Mbit/s and the other
  of 17, which three large segments in a row raised only to 21.
- **Hedges found cold connections.** A first fetch takes 10 to 15 round trips, so a hedge at 900 ms cannot win. At 200 ms and 0.5% the origin sent 1.33 times the saved bytes, and with CUBIC up to 2 times.

## Options with BBR

Mean / p99 at 100 ms. Each pair is one run of one option alone.

| Option | 0.5% loss | 2% loss | 0.5%, 200 Mbit/s, queue of 10 ms | Verdict |
|---|---|---|---|---|
| None | 367 / 1,294; 333 / 833 | 487 / 1,332; 436 / 1,443 | 388 / 1,050; 398 / 1,216 | |
| Connections per segment length | 331 / 630; 347 / 713; 342 / 738 | 376 / 714; 431 / 877; 422 / 1,366 | 381 / 688 | **Chosen** for its tail. The lowest rendition loses 90 ms, because it never gets a fast connection. |
| Ranges of 256 KiB | 339 / 748 | 482 / 2,214 | | Each range has its own last packet and request, whose loss costs a timeout. |
| Ranges of 128 KiB | 371 / 946 | 463 / 1,055 | | |
| Ranges of 64 KiB | 421 / 2,251 | 556 / 1,974 | | The benchmark's `-ranges` keeps this design. |
| Restart BBR for each response | 288 / 1,168; 298 / 1,084 | 378 / 1,386; 423 / 1,395 | 543 / 1,291; 529 / 1,234 | It sends the old window at 2.9 times its rate, and overflows a narrow link. `-restart-bbr` keeps it. |
| Postpone hedges after a lost one | 348 / 1,426 | 426 / 1,486 | 389 / 1,142 | **Chosen** for the origin's load, below. It gains no time. |
| That, and a restart paced to one segment per round trip | 368 / 1,347 | 458 / 1,768 | 414 / 1,013 | The cap removes the gain with the harm. |

The pools are keyed by nominal bitrate and not by length, so that an unusually large segment does not meet a cold connection.

Duplicating a range after 2.3 round trips gave no valid figure: five runs at once saturated the CPUs, and the three with duplicates collapsed while the other two did not. We did not pursue it.
Forwarding through the shield before the digest is checked was not built. It could hide only the second hop, and [its costs](shield-fetch.md) remain.

## Options with CUBIC

CUBIC's window shrinks at every loss, so one connection cannot carry 8 Mbit/s at all. Mean / p99 at 100 ms:

| Option | No loss | 0.5% loss |
|---|---|---|
| None | 549 / 887 | 2,124 / 6,000, and 6 of 75 fetches failed |
| Ranges of 128 KiB | 476 / 772 | 909 / 1,500 |
| Ranges of 64 KiB | 395 / 951 | 582 / 1,502 |
| Ranges of 32 KiB | 313 / 498 | 460 / 1,046 |

No range length suits both algorithms, so a replica without BBR says so in its health check, and only then do shields use ranges. A cancelled fetch leaves its ranges running, because
48 closed connections would be [a handshake storm](hedging.md). The last range reads the whole file, so the replica still finds a damaged copy, and it alone counts as a fetch.

With 24 KiB and up to 48 ranges, the same two links gave 306 / 473 and 460 / 822. Reno at 0.5% went from 2,556 / 6,000 to 513 / 990.

The first version opened all connections at once. In three runs of nine regions on saturated CPUs 40 to 100% of its fetches then failed on most links, and the emulator itself ran late. The original code had failed alike in
one such run, so this is no proof of a handshake storm, but hedges could open 576 connections per region. The limit now starts at 8 per replica and grows only with completed segments. The next run
of nine regions had no failure after its warm-up, on quieter CPUs. After about 10 s with a tenth of their CPU time, both versions recovered within a few segments, so we have not isolated that change's gain.
It costs the first fetch time: 1.9 s instead of 1.0 s at 100 ms and 0.5%.

## Requesting the next segment early

Pools and fewer hedges left the mean with BBR where it was: 370 against 382 at 100 ms and 0.5%, and 422 against 375 at 200 ms without loss. What remained was the request's round trip, and the timeout after a lost request.
A shield now asks for the next segment of a rendition as soon as it has the current one. The floor falls to half a round trip plus the transfer.

Three alternating runs with seeds 11 to 13, before all changes and after:

| Link | Mean before | Mean after | p99 before | p99 after | Origin fetches before | After |
|---|---|---|---|---|---|---|
| 20 ms, 0.5% | 122, 76, 82 | 65, 57, 63 | 1,225, 288, 225 | 144, 89, 187 | 1.00 to 1.01 | 1.00 |
| 100 ms, no loss | 244, 180, 185 | 203, 94, 97 | 922, 245, 238 | 1,164, 114, 119 | 1.01 | 1.02 to 1.06 |
| 100 ms, 0.5% | 382, 327, 344 | 268, 236, 221 | 1,219, 962, 1,274 | 623, 489, 593 | 1.03 | 1.02 to 1.05 |
| 100 ms, 2% | 448, 532, 465 | 334, 334, 309 | 1,231, 1,443, 1,538 | 644, 790, 1,230 | 1.05 to 1.13 | 1.04 to 1.08 |
| 200 ms, no loss | 375, 351, 382 | 198, 281, 301 | 598, 432, 920 | 283, 1,343, 2,090 | 1.03 to 1.04 | 1.03 to 1.07 |
| 200 ms, 0.5% | 660, 657, 587 | 475, 427, 481 | 1,761, 1,903, 1,303 | 872, 670, 1,376 | 1.12 to 1.19 | 1.07 to 1.12 |
| 200 ms, 2% | 991, 885, 800 | 520, 521, 589 | 3,389, 2,902, 2,550 | 956, 947, 1,186 | 1.21 to 1.25 | 1.07 to 1.16 |

The fetch counts include the hedges of the cold start. The p99 at 200 ms without loss is worse in two runs. Six more regions on quieter CPUs gave 227 to 700, so we suspect CPU contention, and did not confirm it.

| Other links | Mean before | Mean after |
|---|---|---|
| 0.2 ms, no loss | 27, 36, 33, 44 | 30, 33, 28, 68 (with a p50 of 37) |
| 200 Mbit/s, 100 ms, 0.5% | 388 | 271 |
| 50 Mbit/s, 100 ms, 0.5% | 820 | 915 |
| 50 Mbit/s, 20 ms, no loss | 577 | 858 |

At 50 Mbit/s one entry's 4.2 MB take 0.7 s, and the new code is worse, with up to 1.42 origin fetches instead of 1.13. These are single runs.

## Second copies on a narrow link

Nine more runs of each version confirmed that regression at 20 ms (`-bandwidth 50 -rtt 20 -loss 0`). At 100 ms three runs showed none. Without pools it stayed, at 1.31 to 1.48 fetches, and without early requests it went, at 1.07 to 1.13.
A node that had served a hedge requested the next segment early, although the next request went to the usual node. That second copy slowed the first, and so caused the next hedge.

| Version, three runs side by side | Mean | p99 | Top rendition's mean | Origin fetches |
|---|---|---|---|---|
| 23d6e4a | 599, 573, 614 | 1,334, 1,031, 1,504 | 799, 779, 834 | 1.17, 1.09, 1.15 |
| An early request after every fetch | 801, 739, 707 | 1,590, 1,452, 1,087 | 850, 935, 804 | 1.35, 1.29, 1.25 |
| None after a request that is 900 ms late (other seeds, run earlier) | 673, 625, 666 | 1,057, 1,067, 1,111 | 766, 788, 782 | 1.08, 1.19, 1.11 |
| **Chosen:** none after a request that is marked as a hedge | 650, 646, 647 | 1,146, 1,036, 1,017 | 758, 726, 718 | 1.07, 1.09, 1.07 |

The threshold also takes a rendition's first viewer for a hedge. At 1 Gbit/s, 100 ms and 0.5%, one run had a mean of 221 with the mark and 213 without.
The mean stays 9% above the original's, and the lowest rendition takes 467 instead of 371. It was alike without early requests (637 to 650), and we did not trace it.

## A region's shields hang

Viewers moved in the window `region_pause` of `shield-failures.yaml`, and we wrongly suspected the changes above. In a 12 s copy with that fault alone and 24 or 60 viewers, an edge became `isolated` in 9 of 14 runs of 23d6e4a and 4 of 14 after the changes.

The search for another shield began at a heartbeat age of 760 ms, and waited 100 ms and a round trip for each hung shield in turn. In simulated time the age reached 1,060 ms with no delay and 1,360 ms with 30 ms on each link; viewers leave at 1,200.
With all health checks started at once it reaches 860 and 980 ms. An edge was then isolated in 2 of 17 runs, both invalid because the CPUs were saturated. The full scenario moved no viewer in one run.

Of those runs 11 used the first of these conditions for concurrent checks, and the others the second:

| Condition | Result in simulated time |
|---|---|
| The timeline is stale | 1,410 ms at a delay of 60 ms, if the second stream delivers one more heartbeat than the first. |
| No stream has delivered the latest heartbeat | 1,100 ms, but a slow region opens 23 connections instead of 16 (`TestSlowRegionCausesFewNewConnections` at 200 ms, mean of 142 runs). |
| That, in a fault's first search only | 15 connections at 200 ms. At that test's 1.2 s up to 76 in 824 runs, against 64 in 138 runs before and a limit of 75. |
| That, with the checks 5 ms apart | Up to 73 in 220 runs, so ties between equally slow shields are not the cause. |

The search stays sequential, because we have not explained those connections, and they add to an overload.
