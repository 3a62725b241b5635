# The first picture from steering

## Problem

The join's p99 in `kickoff.yaml` was 379 ms and had not moved since the first version. It was two round trips and then a whole 100 kB segment, and the
audience's p99 is a mobile viewer with an 80 ms round trip or a 4 Mbit/s link. [Parts](parts.md) remove three quarters of the bytes. The second round trip
can only go if the first server that hears the viewer sends media. That server knows nothing of the address, so it may send only three times what it received.

## Options

`go test ./internal/viewer -run '^$' -bench Start -benchtime 1x` runs 3,000 joins of the production viewer, edge engine and first-part sender on the mobile
links of `kickoff.yaml`, on a virtual clock. A fifth of the audience is mobile, so this p95 is about the audience's p99. These figures precede the
[deferred repair](parts.md#where-the-repair-goes), which changed only the last column.

| Option | Request bytes | Start p50 | Start p95 | First segment p95 |
|---|---|---|---|---|
| Whole segment, two round trips | 0.6 kB | 258 ms | 504 ms | 504 ms |
| Parts alone | | 157 | 218 | 464 |
| **Parts, and padded requests** | 17 kB | 101 | 134 | 386 |
| The same, on a 1 to 8 Mbit/s uplink | 18 kB | 107 | 148 | 392 |
| **Parts, and an address proof from a prepared join** | 2.9 kB | 96 | 151 | 495 |
| The same, on that uplink | 2.9 kB | 97 | 150 | 479 |

Parts gain 286 ms at p95, and the single round trip a further 84 ms. The simulation is harsher on whole segments than the benchmark, because its edge learns
the network only from first transfers.

- **A token that names the address** was not built. The backend sees the TCP address of its own API, which on a mobile network often differs from the UDP address.
- **Padding** needs nothing from earlier, so it serves every first join. We expected it to cost each viewer 10 kB or more. It need not: the viewer stops at the first reply,
  so a fiber viewer sends 4.6 kB on average, and takes its first part from the edge after 27 ms. Only a long round trip pays in full, and only it gains.
- **A proof** is the viewer's previous ticket, which already names the address and the time, so it needed no new cryptography. We expected it to beat padding. It does so at p50 only:
  one lost request costs 25 ms, where a padded train loses 4 ms, and the whole part arrives ahead of the ticket, which delays the edge. It stays for changes of channel and seeks, where it spares the uplink.

## Decisions on the way

- **Steering keeps state for half a second.** A stateless design, in which copy i earns symbols 3i to 3i+2, was the first plan. The choice of segment depends on the time, so 3% of the 60 ms
  trains would have straddled two segments. With state, two of three copies also skip the token check.
- **Copies are 4 ms apart,** not one burst. That paces steering's answer at 7 Mbit/s without a timer in steering, outlasts most bursts of loss, and lets a near viewer stop early.
- **The segment key derives from the digest.** With a random key per server, symbols from steering and the edge could not have been combined.
- **Less repair is faster.** Steering first sent a quarter more than the part. On a slow link those symbols queue ahead of the edge's. An eighth took the first segment's p95 from 353 to 347 ms, and the start's from 135 to 141.
- **The Attach counts symbols in flight** from the echoed send time, instead of assuming that 85% of all copies were answered. That gained 2 ms at p95, which is within the noise, and stays because it is right after a burst of loss.
- **No media for a viewer that may be refused.** It would play half a second and freeze.

## What went wrong

The benchmark's clock is negative during its warm-up. The viewer used time 0 for "deliver at once", so every viewer of the warm-up got its first segment at time 0, and the
first run had a stall ratio of 0.01. We first blamed the new due times. One viewer's history showed nine seconds between the last symbol and the first event.

## A picture and then a refusal

In `overload.yaml` the stall ratio of the surge rose from 0.00001 to 0.0095. Steering withheld the first part only when slots ran out. But an edge with free slots also refuses joins while its viewers
step down from a high rendition, so about 1 viewer in 40 saw half a second of video and then waited, for up to 27 s. Steering now also withholds the part while a region's demand exceeds 1.5 times
its capacity, and the stall ratio is 0 (`--scale viewers=0.3`). A limit of 1.0 would have cost a round trip wherever uplinks only lower the rendition, as in `matchday.yaml`; we did not measure that.

## The kickoff before version 0.5.0

Measured on AMD EPYC guests with version 0.4.0, which is what "now" and "current" mean here, unless a commit is named.

300 native viewers become 6,000 in 20 s, with full-size segments and 47 Gbit/s, and then the busiest edge is killed. 30 processes, loopback, and tokens that name no address.

    spillway bench scenarios/kickoff.yaml --seed N

Seeds 1, 2 and 3, alternating with commit 088b3df, where playback starts when the first segment is complete. Every run was valid and had no violation. The first five rows are from the window `kickoff`.

| Figure | Now | 088b3df | Target |
|---|---|---|---|
| Start of playback p99, ms | 153, 144, 150 | 385, 389, 381 | 190 |
| Start of playback p50, ms | 51, 51, 52 | 87, 87, 86 | |
| First whole segment p99, ms | 328, 326, **336** | 385, 389, 381 | 330 |
| Stall ratio | 0 | 0 | 0.0005 |
| Bitrate ratio | 0.996, 0.993, 0.996 | 0.973, 0.970, 0.976 | 0.95 |
| Failover p99, ms | 2,800, 2,773, 2,900 | 2,624, 2,585, 2,745 | |
| Edge Gbit/s per core in `steady` | 17.1, 18.7, 17.4 | 9.4, 9.7, 9.5 | 1.8 times |

The slowest links need about 293 ms for one round trip and the segment's bytes. Most of the rest is [the first part's repair](global-repair.md). A failover takes longer than at 088b3df, because the viewer [keeps its rendition](failover-detection.md#the-cost-of-keeping-the-rendition).
[The journal](first-part.md) has the gains of parts and of the single round trip separately. Viewers play two thirds of this short run at 95% speed, to build their buffer.
The figure per core is lower than in the next section: each of the 16 edges is far from saturation, so its wake-ups weigh more, and they share the caches with the generator.

`matchday.yaml` has limited uplinks and mixed networks, and two thirds of its 1,000 viewers are stock HLS players. Seeds 1, 2 and 3 were valid and had no violation:

| Figure | Native | HLS |
|---|---|---|
| Start p99 in `kickoff`, ms | 187, 165, 198 | 1,440, 1,608, 1,657 |
| Start p50 in `kickoff`, ms | 69, 69, 67 | 196, 178, 191 |
| Stall ratio | 0, 0, 0 | 0.00011, 0.00004, 0.00008 |
| Bitrate ratio | 0.944, 0.929, 0.943 | 0.922, 0.918, 0.919 |

These runs had 8 cores each, and also use seeds 1, 2 and 3. All were valid and had no violation.

| `spillway bench` with | Figure | Result |
|---|---|---|
| `kickoff.yaml --scale viewers=0.1 --fixed-speed` | Start p99 in `kickoff`, ms; no stall, also when the edge dies | 157, 146, 139 |
| `herd.yaml --scale viewers=0.2,nodes=0.2` | Start p99 in the second shock, ms | 93, 93, 93 |
| The same, with one of the three steering nodes paused during that shock | | 282, 292, 282 |

With real video at 400 kbit/s, `spillway watch final -o - | ffmpeg` decodes its first frame a median of 168 ms after `watch` is started, against 289 ms at commit 088b3df. The slowest took 357 and 517 ms.
That is 21 alternating joins each, over a TUN link of 12 Mbit/s with 60 ms and 5% loss, on 8 shared cores. The target of half is **missed**: starting the process takes 21 ms, and one round trip and the part's bytes 80.

## A part that needs every copy

With separate audio the lowest segment has 120 to 130 kB, and the start's p99 was 223 to 256 ms against 149 to 170. We suspected the audio's share of the part, but a simulated plain segment of that size had the same tail.
Such a part needs nearly all padded copies, and the viewer asked its edge for a remainder that assumed the mean loss. Three lost copies then cost a round trip.

| Copies assumed to arrive | Simulated p99 at 140 kB | At 160 kB | First segment's p95 at 140 kB | Mobile links at 100 kB, p95 |
|---|---|---|---|---|
| 92% | 180 | 219 | 218 | 139 |
| 80% | 125 | 138 | 224 | 139 |
| 70% | 125 | 146 | 227 | 139 |

We chose 74%. Measure this alone on four cores: with three encoders on those cores, the multiplexed channel's p99 was 278 ms, and the others' 491 and 613.
