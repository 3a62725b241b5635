# An estimator for each bottleneck

## Problem

The edge had one estimate, and its address prefixes voted on whether congestion was the uplink's. A link with over 95% of the prefixes won that vote, and all other viewers suffered its cut.
A link that lost it had no estimate, so each flow behind it backed off alone. And after a correct cut, viewers still waited up to 17 s.

## Design

| Bottleneck | Estimator | Limits |
|---|---|---|
| Uplink | `CapacityEstimator`, on the sessions that do not bypass its cut | The pacer, grants and admission |
| A prefix's link | The same type, on that prefix's sessions | A pacer and grants for the prefix |
| A viewer's link | `congestion.Controller`, or [TCP's goodput](hls-deadlines.md) | Its rate and rendition |

An experiment replaces the dispute: a few untested prefixes bypass each cut. They either meet the same queue, or show that the bottleneck is elsewhere.
A majority of reports still tells the estimator when its link is saturated, because [bytes alone failed](uplink-states.md).

## Why viewers waited after a cut

We logged the pacer's debt in each observation of `uplink_estimate_rises_during_congestion`. The estimate was right, and TCP took the uplink.
The grants stayed at twice the capacity because viewers on TCP renew theirs only after the segment under way.

| Change, each added to the one before | Cause | Longest wait in each run, s |
|---|---|---|
| None | | 4.9, 5.8, 6.3, 7.4, 11.1, 13.3, 15.4 |
| Refused packets are not charged. | Linux adds a packet that the machine's own queue drops to `tcpi_bytes_sent`, again and again. That was up to 10.7 s of debt. | 3.6, 4.5, 5.9 |
| A chunk's length is chosen after the wait for the socket. | Each writer still held the pacer for 256 kB. | 4.1, 4.1, 4.3, 5.5, 5.5 |
| **The kernel's unsent bytes get what the paced senders leave.** | Four HLS segments and three tunnels were already in the kernel. | 3.5, 3.6, 3.6, 3.8, 4.1, 4.2 |

Most of these runs shared an overloaded machine.

## Simulation

Native viewers of 2.5 Mbit/s, whose link narrows at ten phases of the segment interval. Cells are before and after. The seeds were also used for the design.

| Viewers and link | Stall ratio | Median of the longest wait, s | Mean bitrate, Mbit/s |
|---|---|---|---|
| 12 in 12 prefixes; 8 Mbit/s | 0, 0 | 4.2, 3.8 | 0.49, 0.49 |
| 40 in 40 prefixes; 30 Mbit/s | 0, 0 | 4.2, 4.1 | 0.59, 0.57 |
| 20; 16 Mbit/s with a queue of 1 s | 0.013, 0.0008 | 6.4, 5.2 | 0.60, 0.62 |
| 16 of 40 in one prefix; 13 Mbit/s | 0, 0 | 4.6, 4.2 | 0.52, 0.58 |
| 20 of 21; 16 Mbit/s | 0.0002, 0 | 4.8, 3.9 | 0.52, 0.59 |
| The same with a queue of 1 s | 0.050, 0.019 | 7.0, 6.9 | 0.51, 0.53 |

| Left out | Effect |
|---|---|
| The lowest rendition during a deep cut | Behind the deep queue the stall ratio stays at 0.013, and the 16 of 40 wait 5.5 s. |
| A cut after two observations of a deep queue, instead of five | There, 0.0031 |
| The prefix's pacer, so that only grants follow its estimate | The stall ratio of the 20 of 21 was 0.017 instead of 0.0006, before the two rows above. |

## What failed

- **One congested sample put a prefix behind the bottleneck.** A fiber viewer that overflowed its own queue was then cut for 30 s. Evidence now accumulates in both directions.
- **Trials outside the uplink's observation.** Those behind the bottleneck took half of its rate, and the estimate fell to a quarter.
- **The lowest rendition after every deep cut.** With 60 real viewers whose floors took a quarter of the uplink, that stood idle for a second while native viewers stalled.
  Twelve runs had stall ratios of up to 0.013, against 0.0018 in six before. Restoring their allowance did not help. With the rule only for floors over a third, twelve runs had at most 0.0006, and no violation.

## Limits

- A sudden narrowing behind a queue of 1 s still stalls viewers, because every report is that old.
- A link that carries several prefixes, but under half of an edge's viewers, has one estimate for each prefix, and none for a prefix with under 8 viewers.
- Separate links that slow together cause no cut while more transfers still deliver more. Once all are busy, they look like an uplink of their sum.
