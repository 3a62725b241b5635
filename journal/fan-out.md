# Fanning a segment out to a region's edges

## Problem

On 60 edge machines, 27% of the segments were ready over 1 s after their save ([the run](one-region.md)). One shield sent the top rendition to every edge at the same instant, and only after it had all of it.

## Method and floor

    go test ./internal/bench/baseline/shieldfill -run '^$' -bench Distant -benchtime 1x \
        -rtt 100 -loss 0.5 -edges 60 -entries 12 -shield-bandwidth 1000 -edge-bandwidth 1000

Real shields and edge relays run in one network namespace, and the kernel limits each one's egress to 1 Gbit/s. Every edge fetches all five renditions, 4.2 MB per entry. All nodes share 8 cores, and one entry is
250 MB of TLS and SHA-256, so every row also waits for the processors. Times are in ms from the save, including the entry's 50 ms.

| Step | Floor from the links |
|---|---|
| Origin to shields: half a round trip and 4.2 MB | 84 |
| The same with TCP, measured with one edge | 215 mean, 460 to 560 at p99 |
| The busiest shield sends 60 × 2.25 MB | 1,080 |
| Three shields share 60 × 4.2 MB evenly | 676 |
| An edge sends two copies of every rendition | 68 |

So nothing that leaves the bytes on the shields' links can reach 500 ms.

## Each candidate alone

"Healthy" is 12 edges with unlimited links and a near origin. It shows what a candidate costs where nothing is wrong.

| Candidate | Mean | p99 | Over 1 s | Origin bytes per saved byte | Healthy: mean, and the top rendition's |
|---|---|---|---|---|---|
| None, four runs | 589 to 645 | 1,501 to 1,625 | 16 to 21% | 2.0 | 26, 35 |
| Three stripes, one from each shield (`-peers=false -stripes 3`) | 720 | 1,727 | 27% | 1.8 | 26, 29 |
| Four copies at a time, in order (`-peers=false -send-slots 4`) | 653 | 1,627 | 20% | 2.0 | 16, 20 |
| Forward before the last byte | 528 | 1,281 | 7% | 2.0 | 22, 37 |
| Edges serve each other, whole segments only | 330 | 712 | 0 | 1.07 | 21, 35 |
| **Chosen: the last two**, three runs | 294, 294, 262 | 587, 484, 444 | 0 | 1.06 to 1.17 | 23, 35 |
| The same with links of 400 Mbit/s | 367 | 625 | 0 | 1.14 | |

The rows without forwarding ran with `forwardLength` above any segment's length.

- We expected stripes to gain a third. They lost: a segment waits for the slowest of three paths from the origin, and the region still passes the 900 ms at which every edge hedges.
  Those hedges are also why the origin sent two copies.
- All edges have the same deadline for a live segment, so an order of deadlines is any order. It can lower only the mean, and did so only where the processors were the limit.
- [An earlier entry](shield-fetch.md) rejected forwarding because a shield could no longer change replicas in mid-segment. It can: readers follow the longest prefix of any attempt. If that prefix was corrupt,
  the edge's own digest check fails and it asks again.

## Who sends to whom

| Design | Verdict |
|---|---|
| Fixed groups of edges exchange stripes | It needs a membership, and a dead member delays its whole group at every segment until it is noticed. A channel that one edge watches would take two hops. Not built. |
| **The shield refers each edge to one that asked earlier for the same segment** | A dead edge asks for nothing, a slow one asks late and becomes a leaf, and small segments and small regions never leave the shield. |

| Sent by the shield, children per edge | Mean | p99 | Top rendition's mean |
|---|---|---|---|
| 16 MB, 2 | 321 | 636 | 364 |
| 8 MiB, 3 | 302 | 666 | 337 |
| 8 MiB, 2, two machines | 373, 322 | 665, 643 | 414, 504 |
| 8 MiB, 1 | 286 | 693 | 319 |
| 4 MB, 2 | 277 | 710 | 354 |

These single runs differ by little more than their noise. A chain is as fast as a tree, but one slow edge would delay all behind it.

Two details came from reasoning about faults, not from measurements. A response that waits in mid-body looks like a hung node, so it ends after 100 ms of waiting, and the client continues with a request that
can get `102 Processing`. And when the origin is late, every edge hedges to the shield at once; the shield blames no edge for that, and holds those requests until the trees have had time to finish.

## What remains is the long path

With one edge the p99 is already 460 to 560 ms. BBR spreads a response over one round trip, nearly every large segment has a loss, which costs another, and about 1% need two or three more.

| Option | Result |
|---|---|
| A minimum retransmission timeout of 20 ms instead of 200 | 18 of 2,400 fetches took over 500 ms instead of 25, with the same mean. That is within the noise, so it was dropped. |
| The erasure code over UDP | Not built. The same path without loss bounds its gain: a mean of 207, 211 and 206 instead of 331, 276 and 285, and a p99 of 390, 373 and 364 instead of 1,025, 389 and 590. A near origin has no loss to repair. It would be a second transport between nodes, with its own authentication and congestion control, for a delay that already fits the viewers' margin three times. |

## Between machines

`one-region.yaml` on 93 machines, with shields of 4 cores where the earlier run had 8, and edges of one. An edge's machine was destroyed at 25 s, and that of the top rendition's shield at 45 s.

| | Before | After |
|---|---|---|
| Saved to ready at the edges, mean | 0.63 s | 0.21 s, of which the shields' own fetch is 0.17 |
| Within 0.5 s | 52% | 99.9% before the shield's loss, 95% after it |
| Within 1 s | 73% | 100% |
| Native bitrate ratio in the surge | 0.785 | 0.991 |

A first try measured nothing: the edges never became ready, because the benchmark's shared certificate covered only loopback.

## A regression that was the benchmark's

`spillway bench peer shield` then had a p99 of 83 ms for 0.1 MB, where it had been 32. We blamed the extra writes, and sending small segments whole did cure it. The cause was the benchmark's client: it closed a chunked
response before its end, and paid a handshake in the next round. With that corrected the p99 is 32 ms again, and the product has no rule for small segments.

## Small edges need chains

The fault campaign then found an edge at 1.06 times its capacity, so forwarded bytes now pass its pacer, ahead of its viewers. The figures above precede that. The edges that ask first are parents for every rendition, and two copies of them all
take an edge of 120 Mbit/s 560 ms. Between machines (756a8d7), only 87.1% of the segments were then ready within 0.5 s, and 97.6% within 1 s after the shield's loss. The native bitrate ratio in the surge was still 0.985.

The benchmark showed no difference between any variants at first. Its edges had lost their handler with that change, so every referral failed. With that mended, three runs of 7 entries each on 8 idle cores gave:

| Sent by the shield, children per edge | Edges of 120 Mbit/s: mean | p99 | Of 1 Gbit/s: mean | p99 |
|---|---|---|---|---|
| 4 MiB, 2 (until c95e741) | 451, 463, 436 | 1,163, 1,327, 1,160 | 331, 276, 285 | 1,025, 389, 590 |
| 16 MiB, 2 | 419, 419, 393 | 941, 937, 965 | | |
| 16 MiB, 1 | 358, 360, 312 | 663, 705, 679 | 307, 285, 312 | 648, 520, 624 |
| **8 MiB, 1** | 320, 332, 328 | 668, 687, 655 | 304, 267, 288 | 548, 601, 676 |

One copy of an entry takes such an edge 280 ms, and of the largest 340, so with the entry's 50 ms the mean is at its floor. The p99 is again the long path's.
We had rejected chains because a slow edge delays all behind it. But a chain holds a fifth of the region, where a tree held a third. A chain ends at 16 edges, which no region of 60 reaches.
