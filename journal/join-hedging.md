# When a join asks another node

## Problem

In `peak-failures.yaml` a join in a dead region took 945 ms at p99, and a paused steering node added about 130 ms. A request went to a second node after 100 ms, and to three other regions after 500 ms.
The targets, 500 and 380 ms, leave about 100 ms for the wait. And a slow steering node must not get more requests because it is slow.

## Options

| Option | Verdict |
|---|---|
| Ask two nodes at once. | Not built. It doubles steering's work at kickoff, and each answer counts as a placement. |
| Measure the round trip with a request that places nothing, and hedge when that is answered first. | Not built. At 25 ms plus a mobile round trip it is no earlier than a fixed delay, and most viewers would pay for it. |
| The old fan-out, only earlier | Not built. Every copy would be five requests. |
| **After 75 ms, or 1.25 known round trips, each copy goes to one other node and one other region.** | Chosen. A copy is two requests, and the silent node gets fewer. |

The hedge has its own quick copies to the same two nodes, which recognize repeats. Later copies rotate over all nodes and regions.

A region that is asked by a viewer from another places it at home, and a dead region's summary looks healthy for some seconds. The ticket then began with two dead edges. The copy for other
regions now has the reason `failover`, for which steering already assumes that the home region has not answered. That needed no change of the protocol. We did not measure this part by itself.

A refusal now gives a round-trip sample too, and the copies after a refusal or an unanswered ticket wait for their answer. A retry against a node that answers in 240 ms is therefore one request.

## Result

A shortened `peak-failures.yaml`: half of the nodes, 6,207 joins in 45 s, `bytes: 0.2`, on 8 cores. Each is one run, on different machines of one type, so the calm window shows the noise.

| Start p99, ms | No fault, while the edges learn the links | Paused node | Dead region |
|---|---|---|---|
| Before (99a2cfc) | 440 | 472 | 928 |
| After | 364 | 355 | 504 |

With the paused node, 0.2% of the watch time was in another region, where it was none. A viewer whose copy to the second node is lost takes the remote ticket, until it is rebalanced.
A first join with a round trip above 75 ms always hedges, and so counts as three placements until the next load report.

At full size, three runs gave 402, 415 and 445 ms with the paused node, which misses the target, and 522, 504 and 496 ms with the dead region. The tail has a step: about 1% of joins are on links of
0.6 Mbit/s whose queue overflows, and their repair takes about 190 ms more. In one run of 9,876 joins the p99 was 320, 323 and 456 ms in the regions without a fault, and 482 ms in that with the paused node.

## The step in the tail

Steering's burst overflowed the queue, and each repeated Attach still told the edge that those symbols were on their way. The loss showed only in feedback, after the queue had drained.
From 100 ms on, the viewer now reports what it really lacks, and the edge acts on that for a segment of one part too. `BenchmarkStart`, simulated, 4,000 joins each:

| Rule | `scaled`: start p99 | `slow`: start p99 | `slow`: joins with a stall |
|---|---|---|---|
| Before | 528 ms | 704 ms | 0.55% |
| The edge's change alone | 531 | 704 | 0.55% |
| Both, for every segment | 422 | 503 | 1.5%, because the surplus delays the second part |
| **Both, for segments of one part** | 422 | 704 | 0.55% |
