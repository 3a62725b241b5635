# Sharing a link behind PIE and CoDel, and beside BBR

## Problem

Each side should keep a fifth of a 10 Mbit/s link at 40 ms in every 10 s. `spillway bench peer lossy --parts sharing` gained PIE and CoDel queues, and showed two failures.

- Behind PIE or CoDel, the viewer kept its 8 Mbps and CUBIC fell to 2 to 6%. These queues drop at random while they are short, which looked like radio loss.
- Beside BBR in a 30 ms queue, the viewer fell to 8 to 11%.

A run takes 75 s on 8 cores, so we also wrote a simulation of one link (`internal/edge/congestion/simulation_test.go`). It matched the real CUBIC closely. Its first BBR lacked
packet conservation and caused twice the real loss; we spent three iterations on that model before we went back to the real one.

The simulation showed a worse fault than the reported one. Two viewers alone behind PIE had 31% of their bytes dropped, and twelve had 99%. The link rate is a fit of arrival time to packet number, so
packets that the queue drops make the link look faster by just the dropped fraction. Any loss was then an equilibrium.

## Telling a queue's drops from radio loss

| Option | Result |
|---|---|
| A loss threshold | Not built. CUBIC has its share at 0.3% loss and is starved at 4%, and radio loss is 2 to 8%. |
| Bursts of 20 ms on every lossy link | Not built. It doubles the messages for a fifth of the audience. |
| A probe: send short bursts at 85% for a moment, and see whether the loss ends | Built and dropped. CUBIC's lowest share behind PIE stayed at 5 to 8%, because 85% of an inflated estimate still fills the link. It also cost simulated mobile viewers 1.3% of their bitrate and those behind 8 ms queues 5.5%, and added 24 to 70% more bursts on lossy links. |
| **The pause that a lost packet leaves (chosen)** | A packet that a radio loses has used the link, so its neighbors arrive two spacings apart. One that a queue drops leaves no pause. The test is passive, and seven reports decide it. |

With the last option switched on and off, the simulated mobile joins and bitrate are identical to the last digit. The same evidence corrects the link estimate: three viewers behind PIE now lose 4% instead of 35%.

Loss before the bottleneck can also be random, as on a bad backbone. So the evidence only shortens bursts to 8 ms, which removes the flow's own queue. A drop counts as congestion if a queue still stands.
The limit is reordering: a late packet leaves no pause either, so the test is off on such a path. ECN has no such limit.

**ECN** is per session, because a viewer that cannot read marks would get no signal at all. Behind a marking queue it takes the drops from 0.5% to 0, and the shares are about the same.

## BBR

BBR keeps a short queue full and ignores the loss. Viewers that crowd one link also fill it, and there yielding is right. The difference is that their queue drains once they have yielded. So a flow that stays below
30% of the link for 2.5 s, with loss and a queue that never drains, claims a fixed share. It gives the claim up at 40% loss, and then waits four times as long.

Each row is one real run of 50 s. The first column counts the 24 cells in which both sides kept a fifth in every 10 s. The last two give the bytes dropped and the seconds of stall in all, with no TCP.

| Variant | Cells | Viewer's lowest share beside BBR: 30 ms queue | PIE | 5 viewers | 12 viewers |
|---|---|---|---|---|---|
| Before | 13 | 8% | 24%, and BBR's 2% | 7%, 0 s | 24%, 49 s |
| The pause test; claim 40% below a share of 10% | 17 | 13% | 6% | 14%, 2 s | 26%, 22 s |
| Claim below a share of 30%, if the queue never drains | 24 | 24% | 26% | 15%, 4 s | 29%, 81 s |
| The same, and a fallen floor is also a ceiling | 20 | 25% | 12% | 12%, 62 s | 28%, 117 s |
| No ceiling; renditions follow what remains of the claim after drops | 22 | 20% | 12% | 10%, 0 s | 36%, 21 s |
| **The same, claim 45%** | 23 | 23% | 18% | 10%, 0 s | 38%, 7 s |

The third row meets every cell, but stalls five viewers that did not stall before. We chose the last. Its miss is BBR behind PIE, when the viewer started first.

The price is in the last columns. A viewer that claims looks like BBR to its neighbors, so in a crowd some claim too, and the link drops more. We found no local signal that separates the two completely:

- Waiting 4 s instead of 2.5 s lowered a simulated crowd's drops by up to two thirds, but left the viewer under a fifth for a while in most seeds behind CoDel.
- Starting the wait only after an idle period had much the same gain and cost.
- Counting the sessions of one address would fix the benchmark and little else, since neighbors usually have different edges.

In the simulation, a viewer that joins an already full 30 ms queue takes its delay for the path's, and in some seeds needs over a minute to claim. The real runs did not show this.

## Structure

`report.go` used to interleave all stages on one struct of 26 fields. Each stage now has a type and a file: packets in flight, link rate, delay, loss, the position of the loss, delivery rate,
floor, queue management, contention, ECN, limit and pacing. `detectSignal` reduces a report to one of five signals, and `rateLimit.applySignal` is the only transition of the limit. Rates and byte counts have their own types.
