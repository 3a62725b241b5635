# Ablation of the delivery rules

## Problem

The edge had 291 constants, and most rules had been measured only with the code of their day. We removed 24 rules one at a time. All figures are **simulated**.

Each variant ran the tests of `congestion`, `admission` and `delivery`. One that passed then played 100 mobile viewers, 40 behind 8 ms queues, 3,000 mobile joins and a full edge that loses 57% of its uplink, with one seed.
Three seeds of the unchanged code gave the noise: a mobile bitrate ratio of 0.980 to 0.985, and joins 96 to 111 ms over their floor at p99. Variants that still looked equal got the case for which the rule was written.

## Deleted

| Rule | With it | Without |
|---|---|---|
| Repair a first segment after an overflow, before the losses are reported. Time over the floor of 2,000 joins at 2 to 20 Mbit/s behind 10 ms queues, p50 / p90 / p99 in ms | 99 / 278 / 430 | 93 / 261 / 427 |
| The same at 0.9 to 6 Mbit/s | 232 / 428 / 615 | 212 / 408 / 604 |
| Bursts grow only after the session's own congestion. Messages per segment behind 8 ms queues | 117 to 126 | 123 |

## Kept

| Rule | Without it |
|---|---|
| Reports on bursts from before an overflow are not random loss; an overflow's drops leave the loss estimate; a standing queue's reports weigh a tenth; a slowdown explains a drop; the delivery rate; the queue's length bounds the shrinking of bursts; a slow access link is not the uplink; late transfers are replaced; repeated announcements on lossy links; large segments are backlog | A test fails for each of these ten. For the announcements it was the uplink test, which may be chance. |
| The delay of a segment that is saved too late | The viewer's test of a publisher's outage fails. |
| Punctual bursts for shallow queues | 290 messages per segment instead of 122, and an overhead of 0.072 instead of 0.050 |
| The mean rate limit for renditions | Mobile bitrate ratio 0.966 |
| Short bursts before the first report | Joins behind 30 ms queues take 176 ms over the floor at p90 instead of 105. Behind 200 ms queues they gain 6. |
| A new grant while the edge is overcommitted | Worst stall ratio in 40 drops to 20%: 0.0009 instead of 0.0001 |
| One rendition less inside the failover reserve | The same: 0.0025 |
| The hold after a late transfer | Stall ratio 0.00014 on the full edge instead of 0, in one seed |

Five more showed no gain, but these simulations lack their cases, so they stay: an old queue as a sign of the uplink (deep uplink buffers), cautious growth (policers, and [since narrowed](rate-controller.md#pauses-of-the-viewer)), the first report without symbols (steering's first part),
the previous report's queue (real CoDel), and the hysteresis of shares (a steady full edge).

We had expected several hundred lines. The two deletions are 15.
