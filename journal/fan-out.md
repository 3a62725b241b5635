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
| The erasure code over UDP | Not built, so not measured. Its floor is the 84 ms above. It would be a second transport between nodes, with its own authentication and congestion control, for a delay that already fits the viewers' margin three times. |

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

## Open: small edges

The fault campaign then found an edge at 1.06 times its capacity, so forwarded bytes now pass its pacer, ahead of its viewers. All figures above precede that. Two copies of 2 MB take an edge of 10 Gbit/s 3 ms, but one of
120 Mbit/s 270 ms. One run of `one-region.yaml` on one busy machine kept a native bitrate ratio of 0.982 in the surge, while its native start p99 was 275 ms instead of about 150.
The candidates are to let first segments go ahead of forwarded bytes, and to refer edges only when the shield's own link is the limit.
