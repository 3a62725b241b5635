# The uplink estimate as a filter and four states

## Problem

One function decided whether the uplink was congested and moved the estimate, with six flags and four counters. Traces showed four faults.

| Fault | Example |
|---|---|
| The estimate grew with time whenever congestion was not proven. | From 12 Mbit/s to 1 Gbit/s in 10 s, on an uplink of 14. |
| A deep queue that drained looked like a cut without effect, so the cut was undone. | Viewers received 16 Mbit/s while the edge sent 11. |
| With many address prefixes, every cut waited until each had had a transfer. | 2.2 s at 80% loss, although every report agreed. |
| A first cut that was too high stood for 1.4 s. | 8.3 Mbit/s on an uplink of 5. |

## Design

`saturationFilter` finds the periods in which the delivered rate is the uplink's. `CapacityEstimator` moves the estimate through [four states](../docs/reference/edge.md#real-capacity).

## Results

These runs of the delivery **simulation** narrow the uplink at a random time, and last 24 s. Their 20 seeds were not used for the design, except for one correction on 60 prefixes. Cells are before and after.

| Viewers and uplink | Mean stall ratio | Median of the longest wait, s | Runs with a wait over 5 s | Highest estimate after 5 s, relative to the uplink |
|---|---|---|---|---|
| 12 native, 3 of them lossy, and 4 HLS; 1,000 to 14 Mbit/s | 0.0002, 0 | 4.6, 4.6 | 5, 3 | 71, 1.4 |
| 20; to 16 Mbit/s with a queue of 1 s | 0.051, 0.008 | 6.7, 5.4 | 20, 20 | 63, 1.3 |
| 40; 1,000 to 5 Mbit/s | 0.0006, 0.0001 | 5.6, 4.9 | 17, 7 | 1.4, 1.2 |
| 60 in one prefix; 60 to 12 Mbit/s | 0, 0 | 4.5, 4.5 | 0, 0 | 1.1, 1.1 |
| The same in 60 prefixes | 0.0002, 0.0001 | 5.3, 5.0 | 19, 9 | 1.4, 1.3 |
| 60 mobile in 40 prefixes; 50 to 25 Mbit/s | 0, 0 | 4.7, 4.4 | 1, 0 | 1.2, 1.2 |
| 20 native and 40 HLS, with pauses of all hosts; 100 to 28 Mbit/s | 0.0007, 0.0005 | 4.7, 4.6 | 3, 3 | 1.4, 1.2 |

The worst wait on 60 prefixes rose from 6.1 to 6.5 s. Neither version cut a healthy uplink in `-run Pauses -uplink-seeds 25`.

| Left out | Effect |
|---|---|
| The draining state | Behind the deep queue, the stall ratio is 0.024, and the estimate returns to 1 Gbit/s. |
| Counting the viewers of a whole period, instead of one observation | There, the stall ratio is 0.021 and the wait 6.6 s. |
| Lowering a cut while the traffic from before it still saturates the uplink | At 5 Mbit/s, 17 runs have a wait over 5 s. |
| Counting prefixes without a transfer as congested after an early cut | Their clean transfers dispute the next cut. On 60 prefixes, 14 runs have such a wait. |
| The bound by delivered bytes | None in simulation. With real TCP, the estimate stood at that bound for up to 6 s. |

## What failed

**An estimate from bytes alone,** without the viewers' reports of a queue. It never found an uplink of 65% under lossy viewers, so the overhead ratio was 0.55 instead of 0.21. Behind the deep queue, the stall ratio was 0.039.
Each flow backs off from the queue before the loss becomes heavy. So the majority of reports remains the signal of saturation, with its thresholds.

**Wrong guess: the rising estimate causes all the waits of `uplink_estimate_rises_during_congestion`.** It now stays at or under 21 Mbit/s, but eight of nine runs on an overloaded machine still had a wait of 5.3 to 13 s.
Three runs before had 5.5, 6.4 and 17.5 s. In two traces the estimate was right, but the edge sent little for up to 2.4 s after the cut, and the grants stayed at twice the capacity for 4 s. The cause was not found.
