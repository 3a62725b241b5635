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

## Silence as evidence

We had blamed the stalls behind a queue of 1 s on the age of the reports. A trace showed the right delivered rate from 0.4 s after the narrowing, and no cut until 1.6 s.
Two or three fiber viewers had filled the queue, so the others got nothing, reported nothing, and the quorum of eight was not met.

Twenty native viewers in one prefix share 16 Mbit/s behind that queue, at twelve phases of the segment interval. Each row adds to the one before.

| Change | With a viewer elsewhere: stall ratio, runs with a stall, longest wait in s | Without one |
|---|---|---|
| None | 0.025, 11, 9.1 | 0.0020, 4, 6.6 |
| A prefix's estimate applies in the observation that ends the uplink's cut. It came one later, and the edge sent 49 Mbit in between. | 0.013, 12, 6.9 | The same |
| A native viewer that misses two reminders counts as reached, as one on TCP with a timeout does. | 0.040, 12, 8.1 | 0.027, 10, 7.2 |
| While most viewers are silent, or the queue is deep, the reported rate need not be near its peak. | 0.012, 5, 7.5 | 0, 0, 5.1 |
| The estimate of a prefix with most sessions applies while the uplink's is not cut. One healthy transfer elsewhere had reset the uplink's evidence. | 0.0002, 1, 5.6 | The same |
| **After a deep cut, a transfer is replaced before its next burst, and not at its next report.** | 0, 0, 4.9 | 0, 0, 4.9 |

The third row made things worse by itself: it used up each viewer's one count in a period that the test of the peak then discarded.
Of twelve further seeds, two had a stall ratio of 0.001 and a wait of 5.4 s with the viewer elsewhere, and one 0.004 and 6.1 s without. With 20 prefixes, three of 24 had up to 0.015 and 6.6 s.
In the two that we traced, the link narrowed at the end of a round of transfers, and reached too few viewers or prefixes to tell it from their own links.

With real processes, 40 HLS and 20 native viewers and an uplink that falls from 100 to 28 Mbit/s, traces showed two more causes of native viewers' stalls.

- For over a second after the cut, TCP sent 44 Mbit/s of its backlog and native viewers nothing. Most connections held under the four writes that made an excess, and the debt of their bytes stopped the pacer.
- The native viewers' prefix had measured its rate beside that TCP, taken it for its link, and then sent single packets while the uplink was idle.

The first four rows alternated for 20 runs each on a busy machine, and the last two for 24.

| Version | Runs with a violation | Stall ratio of native viewers | Of HLS viewers |
|---|---|---|---|
| Before | 4 | 0.0137 | 0.0007 |
| A: the changes above | 0, and 2 of 10 in other runs | 0.0038 | 0.0002 |
| A, and every TCP backlog is paced after a deep cut, to 85% of the estimate less the native viewers' rate | 3 | 0.0064 | 0.0002 |
| The same to 100% (B) | 2 | 0.0012 | 0.0003 |
| A, and a smaller prefix forgets what it measures while the others are congested too (C) | 2 | 0.0027 | 0.0002 |
| **A, B and C** | 2 | 0.0003 | 0.0006 |

We had first rejected B, because it gained little while the prefix's limit held the same viewers back. The code has the pacer's 98% in place of the 100%.

The first version counted every timeout. An edge that returned from a pause then took the connections that its successors had continued for silent viewers, and cut 3 Gbit/s to 50 kbit/s.
A timeout now counts only if its viewer has been heard since the pause, and within two segment intervals.

## Which tests pass

Each ran repeatedly on 14 cores with a load average of 57 to 198.

| Test | Runs that passed | Worst run | Now |
|---|---|---|---|
| `narrowed_edge_uplink_stalls_viewers` | 12 of 12 | A wait of 4.6 s | Must pass |
| `uplink_estimate_rises_during_congestion` | 20 of 20 | A wait of 4.4 s | Must pass |
| `shared_link_stalls_instead_of_lowering_quality` | 20 of 20 | No freeze | Must pass |
| `narrowed-uplink-stalls-hls-viewers` | 23 of 24 | One viewer waited 5.5 s, and missed the lag limit | Open |

That viewer's last segment came 3.6 s before the narrowing, which is the first limit below.

## Limits

- An HLS player that has just filled its buffer requests nothing for 4 s. If the uplink narrows then, its next segment can miss the 5 s before any cut.
- A link that carries several prefixes, but under half of an edge's viewers, has one estimate for each prefix, and none for a prefix with under 8 viewers.
- Separate links that slow together cause no cut while more transfers still deliver more. Once all are busy, they look like an uplink of their sum.
