# From saved to ready: where the milliseconds go

## Problem

A viewer that joins just after a segment is saved waits for that segment to reach its edge, and the first viewer of a channel waits for the whole path.
The target is a p99 of 30 ms plus network time. The first measurement (`spillway bench peer ready`, 8 edges and all other nodes on 8 virtual CPUs) gave 30 to 38 ms.

## Roofline

A 2 MB segment is hashed three times on its way (origin, shield, edge), encrypted twice, decrypted twice and copied through two sockets. We estimate 1.3 ms per
hash and about 1.5 ms for the rest of each hop: 7 ms if nothing overlaps. Timestamps inside one edge's fetches showed 3 to 15 ms from origin to shield, where the
origin competes with the third replica's disk sync, and 2 to 6 ms from shield to edge. A profile had 28% of its samples in wake-ups and 11% in page faults, against 13% in cryptography.

## Changes

Two alternating runs of three rounds, 8 edges, without each run's first round, in which the heaps still grow. The machine was busier than for the first measurement, so
compare only within the table.

| Change, cumulative | p50 in ms | p99 in ms |
|---|---|---|
| None | 17.2 to 24.3 | 37 to 76 |
| Hash each piece as it arrives | 15.4 to 20.6 | 39 to 60 |
| One system call per 256 KiB of TLS records instead of per 16 KiB | 12.9 to 14.2 | 39 to 47 |

The p99 is the slowest of a few ticks and is too noisy to show either change. Batching alone, in an earlier pair of runs, took the p50 from 11.0–12.7 to 8.8–11.7 ms.
It also took the p99 of 200 concurrent 2 MB misses from 0.65 to 0.47 times that of Varnish behind TLS. Reading the origin's file in 256 KiB pieces instead of
32 KiB changed nothing that we could measure (p50 5.6 to 9.6 ms before, 5.9 to 7.2 after); it stays because it lets the batches fill.

**Not built: forwarding while receiving.** A shield could stream a segment to its edges before it has the last byte, as Varnish does. That would hide the second
hop, about 4 ms. But a shield would forward bytes that it has not verified, and could no longer switch replicas in the middle of a segment without failing all its edges.

**Varnish without TLS stays faster** on large segments, by 1.7 times at p99: 400 MB must be encrypted on two CPUs. With TLS on both sides the shield takes half of
Varnish's time. Connecting Varnish to its TLS terminator by TCP instead of a Unix socket did not help it (p99 444 ms against 386, in different runs).

## Prefetching the lowest rendition

Across regions the round trip to the origin outweighs all of the above. Every join begins with a low rendition, so each shield fetches the lowest one of the channels that
hash to it as soon as the entry arrives. `scenarios/cold-channels.yaml`, 150 ms from the origin, seeds 1 to 3, about 200 joins each:

| `shield.prefetch_lowest_rendition` | Join p50 in ms | Join p99 in ms | Origin fetches per segment (4 regions) |
|---|---|---|---|
| `false` | 72, 86, 82 | 260, 262, 274 | 1.0 |
| `true` | 56, 78, 62 | 103, 129, 110 | 2.9 to 3.0 |

It removes the origin's round trip from the p99, and costs 0.4 Mbit/s per channel in every region, watched or not. The origin's load still cannot exceed one fetch per region, so it is on.
Prefetching the other renditions would save an edge that already plays the channel only the round trip inside its region.

## Choice of shield

Hashing (channel, rendition) as one key puts the two largest renditions of a channel on the same shield of three with probability 1/3, and that shield then carries at least 77% of the
channel's bytes. Hashing the channel and adding the rendition's index always separates them: the fullest shield has 53%. This is arithmetic, not a measurement. It gives up the minimal
movement of rendezvous hashing when the list of shields changes, which does not matter for a cache whose contents are replaced every few seconds.

## A search that began too early

When all shields of a region lost the origin, the next entry sometimes took up to 2.4 s instead of 0.8 s: `TestFaultDelaysNoSegmentBeyondViewerMargin` failed in 10 of 255 runs under the race detector,
and in 6 of 167 at commit 088b3df. We suspected the hedge budget, but all of the delay was the entry's. An edge and its shields become stale at the same instant, so its search could find a
shield that still passed as healthy, move to it, and back off. The search now starts 10 ms later, and 230 of 230 runs stay under 0.8 s. Shields whose last heartbeats differ by more can still cause it.

## Shields before edges forwarded segments

Measured on AMD EPYC guests with version 0.4.0, which is what "now" and "current" mean here, unless a commit is named.

These figures are from commit 088b3df. All processes share 8 virtual CPUs of a 32 vCPU AMD EPYC KVM guest (Linux 7.3, Go 1.26) and talk over loopback, while other
work runs on the remaining CPUs. Where there are three runs, the figure is their median, with the range in brackets.

**Origin load.** `spillway bench scenarios/stampede.yaml`: 2 regions of 60 edges, segments at 5% of their size, one run each.

| Shields | `origin_fetches_per_segment` |
|---|---|
| Default | 2.0, one per region |
| `--set shield.cache.merge_misses=false` | 85.5 |

**200 concurrent misses on a cold segment.** `spillway bench peer shield`: each server has 2 CPUs, and every byte is verified.
Varnish 7.1 has no TLS, so HAProxy terminates it; Varnish's origin answers from memory in clear text. All three make exactly one origin fetch.

| Server | p99 in ms, 0.1 MB | p99 in ms, 2 MB |
|---|---|---|
| Shield, mutual TLS | 32 (27 to 39) | 258 (236 to 269) |
| Varnish behind TLS | 43 (39 to 46) | 544 (488 to 545) |
| Varnish without TLS | 30 (29 to 31) | 150 (141 to 153) |

**Saved at the origin to ready at the edge.** `spillway bench peer ready --edges N`: three shields, and every edge fetches all five
full-size renditions. The edges' relays run in one process. A run has 50 samples per edge, so with one edge its p99 is the maximum.

| Edges | Entry, p99 in ms | Segment, p50 in ms | Segment, p99 in ms |
|---|---|---|---|
| 1 | 0.4 (0.4 to 1.2) | 5.8 (5.5 to 6.7) | 16 (14 to 18) |
| 8 | 2.5 (2.1 to 2.7) | 12 (11 to 14) | 29 (27 to 39) |

With 8 edges the limit is the shared CPUs, on which all nodes decrypt and hash their 4 MB at the same instant. A region of 60 machines behind a long, lossy path is much slower.

**A distant origin.** The same time on the current code, with the kernel's TCP over an emulated link of 1 Gbit/s, an MTU of 1,500 bytes and loss in each direction. The replicas serve from memory
to three shields and one edge, on 6 shared virtual CPUs. Each cell is the mean and the p99 in ms. BBR has the median of three runs of 150 samples, and CUBIC (`-congestion cubic -entries 15`) one run of 75.

    go test ./internal/bench/baseline/shieldfill -run '^$' -bench DistantOrigin -benchtime 1x -entries 30 -seed 11

| Round trip | BBR, no loss | BBR, 0.5% | BBR, 2% | CUBIC, no loss | CUBIC, 0.5% | CUBIC, 2% |
|---|---|---|---|---|---|---|
| 20 ms | 51 / 209 | 63 / 144 | 75 / 324 | 134 / 388 | 148 / 503 | 299 / 674 |
| 100 ms | 97 / 119 | 236 / 593 | 334 / 790 | 306 / 473 | 460 / 822 | 786 / 1,748 |
| 200 ms | 281 / 1,343 | 475 / 872 | 521 / 956 | 569 / 938 | 875 / 1,409 | 1,462 / 4,112 |

The p99 varies severalfold between runs. The table leaves out the first five entries: on new connections, the first takes 1.6 s at 100 ms and 0.5%.

**Failures under viewers.** `spillway bench scenarios/shield-failures.yaml`, one run: 400 viewers while shields restart, pause, are cut off and die, up to a
whole region's, and a replica pauses. No promise is violated. `stall_ratio` is 0.00001, and at most 0.00006 in any fault's window.
Viewers can move while all of a region's shields are paused: an edge needs at least 1.06 s to reach another region's, and sends its viewers away at 1.2 s. That happened in 4 of 14 runs of that fault alone, on 8 shared cores.
