# The cost of one message

## Problem

After [zero-copy](zero-copy.md), an edge core sent 4.4 times what nginx with TLS does, and the goal was 5. The profile was flat: 64% in the kernel's send path,
17% in feedback and 12% in scheduling, with no function above 4%. All figures are from 8 cores of a 32-vCPU EPYC guest whose other cores were busy.

## Measuring steps of 2%

The same binary varied by 20% between runs. We therefore built edges that switch each candidate on or off at random every 40 ms, and fitted the logarithm of
CPU time per byte to the switches. One run of 30 s then has a standard error of 1.2 to 2%. That scaffolding is not in the repository.

## Every worker was on the short tick

Forcing the 8 ms tick saved 5 and 10% in two runs, and a trace showed that the benchmark's edge never left the 2 ms tick. Fiber viewers near 55 Mbit/s overflow their queue once,
at their network's rate. Some of them then passed for shallow queues for good, and one such viewer is enough.

| Cause | Correction |
|---|---|
| The overflow counted twice, because a burst's tail deficit can come one report after its losses. That report had a deficit of 30 and no loss. | After an overflow, the deficit is at most the loss. Simulated fiber viewers took 34.5 messages per segment instead of 35.5. |
| The flow's queue was taken to be the newest delay less 12 ms for jitter, which is half of a 20 ms queue. | If the flow had overestimated its link, the standing queue counts as its own. Without that condition, this alone gave 34.0. |
| Bursts grew again only after a fall of the rate limit, and this overflow causes none. | They grow after any overflow. |
| The short tick lasted 1 s after each burst into a shallow queue. | It lasts until that viewer's next burst is due. |

The condition in the second row matters: without it, a viewer beside BBR in a 30 ms queue starved in 26 of 30 seeds. With it, the sharing tests pass on 60 seeds.
After its joins, the edge is now on the short tick for 6% of the time.

## Other steps

Effects are on CPU time per byte, one figure for each run. `peer` and `density` are parts of the egress benchmark; "kickoff" is four edges at the load of `kickoff.yaml`.

| Step | Own effect | Kept |
|---|---|---|
| Park for a tick on the [kernel timer](idle-cost.md), instead of sleeping on the processor | Kickoff -7.8, -7.9%; -1.6% on light edges with the short tick. The runtime had preempted the sleeping worker every 10 to 20 ms. | Unless other goroutines use a quarter of a core. We reasoned that a parked worker would queue behind them, and did not measure it. |
| Wake the runtime's monitor thread after 10 ms of work instead of 2 | Kickoff about -4%. The fit gave `peer` -9%, but that thread was only 1.7% of the same run's profile. | Yes, after the correction below. |
| Load the sessions of a batch of datagrams into the cache together | `density` -4.1, -4.6, -4.7%; `peer` -5 to +3%; kickoff -5.0, -1.6% | Yes |
| The same for the sessions that are due | Within the error | No |
| Set `DF`, so that the kernel draws no IP ID | -0.8 to -2.8% in six runs | Yes. A known smaller MTU still gets fragments. A path under 1,200 bytes that also drops ICMP now loses its symbols. |
| Apply the arrival log without branches that depend on jitter | `BenchmarkMeasure`, ns per symbol: 19 to 21 instead of 20 to 27 with 1 ms of jitter, 21 to 23 instead of 26 to 36 with 3 ms, and no gain without. We had expected 9. | Yes, for about 1% |
| Populate a segment's pages at once, and write a repair page before reading it | 3,100 page faults instead of 13,700 in 4 s of kickoff; no visible gain in time | Yes |
| No short tick after a move | Not measured alone | Yes |
| Bursts of 60 ms on uncongested links | Simulated messages per segment: mobile 34.8 instead of 38.6, broadband 34.1 instead of 35.0 | No. A viewer returned later to its rendition after a slow period. Without the condition, viewers also starved beside BBR. The code precedes the commit "Return to bursts of at most 40 ms". |
| A tick of 16 ms | `peer` -2 to -12%, kickoff -26%. The fit probably overstates it, because the pacer then limits the rate. | No. It needs 18 ms of credit in the uplink's and the viewers' queues. |
| 20 ms of consecutive bursts for a fast link | -0.4 to -4.3% | No, for the same queues. |
| 128 bursts per step instead of 32 | -1.7 to -4.7% | No. Send times would be 2.5 ms old, and the overload rules count in steps. |
| Huge pages for the Go heap | About -4% in one `density` profile | No. It needs the heap's addresses. |

**The later wake-up of the monitor thread first did harm.** Four `density` runs had stall ratios of 0.00002 to 0.018, and two with 2 ms had none. We found that a wait which ended without parking also postponed that
wake-up, so a busy worker could keep the only thread from fetches. With that corrected, three runs had no stall.

## Result

Alternating runs against commit 23d6e4a. The new binary also has that period's other changes.

| Figure | Before | After |
|---|---|---|
| `kickoff.yaml --scale viewers=0.25,nodes=0.3`, Gbit/s per core in `steady`; 088b3df has 8.9, 9.5, 9.1 | 13.8, 12.3, 11.5 | 15.9, 14.8, 13.7 |
| The same in the window `kickoff`, where joins keep the short tick | 7.6, 7.1, 7.4 | 8.2, 7.1, 7.3 |
| `peer`, Gbit/s per core | 19.0, 19.9, 18.1 | 20.0, 19.7, 20.1 |
| `peer`, times nginx with TLS | 4.3, 3.9, 3.1 | 3.8, 3.7, 4.0 |
| `density`, viewers (not alternating) | 24,900, 24,900, 26,800, 29,300 | 21,100, 38,300, 34,600 |
| `repair-spiral.yaml`, one run: bitrate ratio, overhead, Gbit/s per core | 0.892, 0.107, 7.1 | 0.891, 0.107, 6.9 |

Two earlier `peer` pairs, before the kernel timer, gave 18.1 and 18.8 against 20.7 and 24.4. We do not know whether the smaller gain since is noise. nginx itself varied from 4.4 to 5.8.
The goal of 5 times is not reached. The kernel's send path is still 64% of the time, a quarter of which is the receiving side of the veth pair, and messages are at 85% of the 64 kB that IPv4 allows.

In `density` a viewer's segment takes 2.5 messages and 1.5 reports, or 54 µs on this busy machine, where 48,000 viewers need 35. The number admitted depends more on [the estimate's steps](cpu-headroom.md#the-limit-rises-in-steps) than on that cost.
