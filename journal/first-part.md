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
