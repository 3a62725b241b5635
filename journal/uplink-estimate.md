# The uplink estimate under pauses

## Problem

With 40 HLS and 20 native viewers on an uplink that falls from 100 to 28 Mbit/s, a run under the race detector on busy cores cut the capacity
17 times, to between 10 and 27 Mbit/s. On idle cores single cuts were as low as 21.8. We traced every packet at the emulated uplink and every
observation in the edge, and compared them per 200 ms.

| Finding | Example, in Mbit/s |
|---|---|
| Feedback arrives in batches, so one observation is wrong by about 15%. A cut took the mean of two, and only its high errors were clipped, by the current estimate. | The uplink carried 28.0, 28.0 and 27.9. The edge saw 31.3, 28.4 and 17.3, and cut to 21.9. |
| A pause anywhere raises every RTT. The edge then cut to what it happened to send, and 15% lower with each repetition. | 17 of 18 viewers voted for congestion while the uplink's queue was 3 ms. |
| TCP resends losses up to 2 s later, and those counted as new loss. | 38.5 "sent" under a pacer of 24.5, with no drop at the uplink, caused another cut. |
| The peak from before a cut hid all congestion for 2.2 s after it. | **Simulated:** 30% loss for 1.4 s without a reaction. |
| The emulated uplink is a thread of the generator. While that is descheduled, it forwards no TCP packet. | With packets 205 ms late at p99, it carried 21.3 in an interval in which it dropped 4.6. |

The first four are defects of the estimator. The last is not: there the path really is narrower than 28. Good cuts are 4% low by design, so that the queue drains.

## A simulation that shows it

`go test ./internal/edge/delivery -run Uplink -uplink-seeds N` runs the same audience in **simulated** time: the real engine, viewers, ledger and
classification of TCP samples, and a model of a BBR sender. Pauses of 20 to 300 ms take a tenth of the time of the edge, the viewers, both or neither.
The old estimator showed the same lowest cuts as in real time: 21.8 without pauses, and 14.2 with them.

## Options

Each row adds to the one before, except the second. A run misses if its median cut is off by over 10%.

| Estimator | Runs that miss | Cuts off by over 10% | Lowest cut | Runs that cut a healthy uplink |
|---|---|---|---|---|
| Mean of two observations | 1 of 100 | 32% | 14.2 | 38 of 100 |
| Highest mean over 1 s, as in BBR; delay must last 1 s | 21 of 100 | 32% | 14.0 | 0 of 100 |
| Median of the last 15 saturated observations; delay must last 1 s; sent rates limited to the estimate | 2 of 100 | 14% | 17.7 | 0 of 100 |
| A brief signal counts only while less than the estimate is delivered | 5 of 200 | 15% | 12.1 | 1 of 200 |
| The rates of one period must be within 1.4 of each other | 2 of 200 | 12% | 17.5 | 0 of 200 |
| **Chosen:** an observation that the edge took late is no evidence; a period's first observation counts too | 0 of 240 | 10% | 17.7 | 0 of 240 |

We expected the maximum to be right, because a delivered rate is a lower bound of the capacity. The reported rate is not: at the start of an
overflow, losses still pass for random and count as delivered. The maximum kept such a value of 32 for the whole run.
Requiring the estimate to be 4% above the known rate for a brief signal gained nothing (3 of 200 against 2).

Seeds 100 to 149 were not used for these choices:

| | Runs that miss | Cuts off by over 10% | Lowest cut: no pauses, edge, viewers, both | Runs that cut a healthy uplink |
|---|---|---|---|---|
| Before | 1 of 200 | 714 of 2,309 | 21.4, 13.9, 15.7, 12.0 | 80 of 200, to as low as 55% |
| After | 0 of 200 | 208 of 2,015 | 23.8, 23.9, 20.4, 15.6 | 2 of 200, to 91% and 95% |

The first cut after a deep drop is often too high, because it rests on two observations. Waiting for more would prolong a loss of over 20%.

## In real time

Both versions ran at once under the race detector, on 4 cores with 4 busy loops. The generator delivered packets 100 to 230 ms late at p99.

| | Cuts in each of three runs | Lowest | Median |
|---|---|---|---|
| Before | 19, 12, 14 | 14.0, 18.5, 23.2 | 25.4, 27.7, 26.8 |
| After | 7, 8, 8 | 23.6, 21.1, 19.1 | 24.4, 26.3, 26.1 |

With packets 340 and 730 ms late, the new estimator still fell to 13.9 and 16.3, and the trace shows the emulated uplink dropping packets while it carried 12 to 16.
No estimator can pass there, so the run with real TCP became a benchmark, with the same limit. It is now a test again, which CI runs with no other beside it.

## Cost

A new, smaller narrowing that causes under 20% loss is found after 1 s instead of 0.4 s. Over 40 **simulated** seeds of the drop to 20%, the worst stall ratio is 0.0021
against 0.0027. `BenchmarkCapacityDrop` has the same bitrates within 1%.

## The 0.4 s again

We expected that a clock without pauses would allow the earlier 0.4 s. It does not: the edge's own pauses are the smallest cause. With 0.4 s, a healthy **simulated** uplink was cut in 4 of 30 runs without any pause,
5 with a paused edge, 11 with paused viewers and 16 with both. In those runs the uplink still delivered 69% or more of its capacity.

So we also tried a cut as soon as the congested observations have together delivered 0.85 observations less than the estimate. That finds a drop to 50% in 0.4 s, and one to 70% in 0.6 s, as the earlier tests ask.
It cut a healthy uplink in 3 of 400 simulated runs. In three pairs of `broadcast.yaml --scale viewers=0.15,nodes=0.3` on busy cores, it made 6 false cuts against 2.
It also fails the present test that a delay of under a second causes no cut, which has the same input as the earlier ones. We kept the second.
