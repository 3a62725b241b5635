# CPU time as capacity

## Problem

One core with 36,000 viewers of small segments got a surge to 70,000. Its egress fell from 3 Gbit/s to 20 Mbit/s, and stayed there after the surge. Admission knew only bits and slots.
Late viewers probed every 60 ms, an answer cost as much as a segment, and a step read 1,024 datagrams for 32 bursts.

## The limit

| Option | Result |
|---|---|
| Lower the capacity in bit/s alone | Rejected on paper. With small segments, the lowest rendition has 5% of the bits and saves about a third of the CPU, so the edge would give up its throughput for few viewers. |
| Limit the viewers alone | Rejected on paper. With full-size segments it refuses viewers for whom lower renditions would make room. |
| **One cost, bit rate plus a constant per viewer, scaled by the measured utilization** | Both limits follow from it. An error in the constant only slows the convergence. |

In a model whose viewers cost three times the constant, a ramp of 23% per second overshot, and 368 of 2,100 viewers were shed. Raising the constant from 400 to 600 kbit/s left 238.
Counting on only two thirds of what lower renditions would save left 116. Taking the rate per viewer from the same 2 s as the utilization left none.

## Real runs

`spillway bench peer egress --parts overload` offers one core 210,000 viewers at `media=0.01`, and pauses it for 3 s. One run per row; the first was on 12 busy cores, the others on an idle machine.

| Version | Overloaded throughput, of the peak | Stall ratio before the pause | 10 s after it |
|---|---|---|---|
| Target 90%, 192 datagrams per step, a budget for answers, `Overloaded` with polls every second | 0.93 | 0.030 | 0.36 |
| Target 85%, a limit that rises slowly, no poll or probe before the next segment is due | 0.98 | 0.19 | 0.16 |
| A third of the room is reported | 0.94 | 0.031 | 0.024 |
| Admission 12% above the report, probes answered with media (two runs, invalid on a contended host) | 0.92, 0.96 | 0.018, 0.044 | 0.016, 0.040 |

In the first row, feedback took 49% of the core after the pause, and the backlog never cleared. From the second row on, the pause's stalls end within 4 s. The stalls that remain there are other viewers:
steering had sent them a first part, the edge then refused them, and they waited behind 150,000 others. Steering fills the reported room within a second, and a join costs three times a playing viewer.
Hence the third of the room, and then a limit for admission that is 12% above the reported one. That last step gained nothing measurable: 900 and 2,500 viewers still stall from one second of the surge on.
We infer that they are such refused viewers, and did not trace them. A later section removes most of those stalls.

## Ignoring probes is not enough

We first ignored the probes beyond a budget. In a simulation of a slow worker that is 60% busy, the edge then never recovered from a pause: the stall ratio was 0.26 after 10 s. An ignored probe comes again five times a
second, which costs more than its answer. Answering them all is no better, because the answers are as many as the segments. An overloaded edge now answers a probe with the viewer's own
overdue burst. The same simulation then clears its backlog in 8 s.

At 82% that simulation still does not recover in 16 s (stall ratio 0.77). Its processor is 20 times slower than a real one, so a probe waits in the socket for longer than the interval between probes, and it has no
supervisor that would shed viewers. We did not pursue it.

## The price: a flood of attach requests

In the `flood` part, 6,331 of the 36,000 bare requests then got no answer, where the previous version answered 99% within 5 ms. We suspected `edge.cpu_budget` and drops in the benchmark's own socket; neither is the cause.
It is the budget for answers: without it all are answered, 99% within 22 ms. With three times the budget, over 1% still were not, and the simulated edge no longer recovered from its
pause (stall ratio 0.08 to 0.10). The budget therefore had to follow what the bursts cost.

| Additional answers for new tickets | Unanswered in `flood` | Simulated stall ratio 10 s after the pause |
|---|---|---|
| None | 6,430 | Under 0.001 |
| 64 per step | 0, p99 7.8 ms | 0.12 to 0.24 |
| One per 12 kB of media | Not run | 0.11 to 0.14 |
| **One per 6 kB by which a burst exceeds 4 kB** | 0, p99 5.8 and 7.9 ms | Under 0.001 |

After a pause, the new tickets are probably those of the edge's own viewers, and a refusal makes them fetch the next at once. An edge with short bursts cannot afford that, and now earns no such answers.

## Viewers that start and are then refused

| Steering withholds the first part | Stall ratio under overload | 10 s after the pause | Overloaded throughput, of the peak |
|---|---|---|---|
| Under 5% of free slots | 0.018, 0.044 | 0.016, 0.040 | 0.92, 0.96 |
| Also above 1.5 times the capacity | 0.0030 | 0.0023 | 0.94 of 4.8 Gbit/s |
| **Also with fewer free slots than twice the unreported placements** | 0.0008, 0.0007 | 0.0002, 0.0001 | 0.82 of 6.9, 0.83 of 6.3 Gbit/s |

The second row also lowered the stall ratio of the newcomers in `flood` to 0.0002. The last row includes the additional answers above, and a trace of starved sessions; we did not measure its rule alone.

## A lost symbol on an overloaded edge

In most `overload` runs, one to three viewers got no segment for 10 s. All were on mobile links. We first suspected that control messages used up the allowance, and then a full window,
but the edge had no starved session that sent feedback. A trace of the viewers showed that they sent none: under `Overloaded` a viewer repeated no Feedback, and each repeated announcement postponed its probe.
After a lost last symbol or report, both sides waited until the session expired. The viewer now reports once for each message from an overloaded edge while a transfer is unfinished.
`TestViewerOfAnOverloadedEdgeReportsLostSymbols` fails without that.
One run with this fix had no violation, and stall ratios of 0.0029 under overload and 0.0022 after the pause. We do not know whether the fix or the variation between runs made them higher.

## The limit rises in steps

These `overload` runs had 8 cores of a busy machine instead of 20, and `--viewers` 500 to 800. Several were invalid because the generator was late. They show two causes of stalls long after the pause. Neither is corrected.

- Joins and backlogs lower the estimate, and it then rises by 1% a second. Once the utilization dips under 70%, that bound is gone. In one trace the limit went from 28,900 to 48,900 viewers in 0.6 s.
  Steering sent 6,800 joins within a second, the core stayed saturated for the remaining 6 s, and the stall ratio was 0.0014.
- 1,000 to 5,500 viewers begin to stall 3 s into the surge, and most never play again. That fits viewers that got a first part and were then refused. Commit 23d6e4a had stall ratios of 0.011 and 0.062 after the pause, and the next version 0.009 to 0.12.

We tried a bound that falls linearly from 5% per observation at 50% utilization to 0.2% at 80%. Its stall ratios were 0 to 0.15, and `density` admitted 21,000 to 25,900 viewers against 23,500 to 28,300, so we dropped it.
The next thing to try is a limit on joins per segment interval: the reported third of the room is refilled with every report, so steering takes all of it before the utilization shows the cost.

## Cost per viewer

At 400 kbit/s a segment is 87 symbols: two bursts on a fast link and up to eight on a slow one, plus one to five reports. The roofline for 2.5 messages and two reports is about 30 µs, or
66,000 viewers on a full core. The edge takes about 48 µs: 31,000 viewers kept its worker 74% busy, with 69% of that in the kernel's send path. Another run admitted 27,700. For 48,000 viewers at 85% it would need 35 µs.
Longer bursts on slow links would gain most, and would lengthen their queues beyond 40 ms. We did not try them.

[overload.md](overload.md) has the model that replaced the backlog rules and the shedding described here.
