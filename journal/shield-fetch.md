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
