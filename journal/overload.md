# No collapse under overload

## Problem

`spillway bench peer overload` measures the CPU time that a load takes, and then leaves the node a third of it. With the nodes of commit 4d16799, stopped for a part of every 40 ms,
an edge and a steering node did no useful work. From 10 s after the load had fallen to half of the limit, the edge still served nobody, and steering 64%.

The edge divided its CPU time by its cores, so under a quota it looked 14% busy. Six detectors each took some delay for a pause, and discarded the evidence.
Go's scheduler has no priorities: with 2,000 handshakes runnable, the worker, the fetches and the supervisor each got one turn in 2,000.

Unless a table says otherwise, each figure below is one run at three times the limit with that throttle, on 4 to 8 cores of AMD EPYC. "Useful work" is relative to what the same CPU time did without a throttle.

## How to know the CPU that is available

| Option | Result |
|---|---|
| The kernel's run delay, or the cgroup's files | Rejected on paper. They miss a stopped process and a hypervisor's limit. |
| The lateness of frequent probe timers | Rejected on paper. It needs about 100 wake-ups a second on an idle edge, and is still 25% too optimistic under a quota. |
| **A process that never idles gets exactly what is available** | Exact, and free until it matters. The price is that a quota is found only by reaching it. |

The first version forgot a shortage at one fixed rate. A trace then showed an idle edge that still offered 12 viewers long after a moment without a processor.
The memory now grows with the square of the shortage. A linear one probed a real quota too soon, and overshot it by 5% in the model.

## Edge

Each row adds to the one before.

| Change | Useful work | What the trace or profile showed |
|---|---|---|
| Measured cores, one clock, and a gate for new connections | 0 | Requests on existing connections made one round of the scheduler last up to 9 s. |
| HLS requests take turns at the gate | 0.33 | 27% of the time went to the edge's *own* TLS handshakes: each evicted HLS viewer made it call steering. |
| No such calls while behind; a full edge closes new connections; shedding after 1 s of lost buffer instead of 2 | 1.02, 0.71 | The edge stayed at exactly 100%, and never cleared its backlog. |
| A backlog counts against the buffer unless the edge delivers 11% more than is due | 1.08, 1.12 | |

Useful work exceeds 1 because the newest viewers are shed first, and those are mostly the costlier HLS viewers, who joined later.

We deleted the budget for answers, expecting the shedding to replace it. In the simulated 3 s pause, refusals then caused retries until 70 of 9,000 segments arrived. Exempting only new tickets gave 49.
One credit, earned by media bytes, replaced the two of before. That left a stall ratio of 0.02: a sixth of all messages repeated announcements whose confirmation was waiting in the socket. With 300 ms allowed for that, it is under 0.001.
Delivery is counted when it is sent, because counting confirmations read as zero while the socket dropped feedback, and shed everybody.

A worker used to keep a scheduler processor beside HLS work, on the unmeasured guess that it would otherwise queue. Commit cf1183f still has that. In `matchday.yaml --scale viewers=0.4`, alternately with three seeds:

| | Native start p50, ms | p99 | Gbit/s per core |
|---|---|---|---|
| Own processor | 72, 67, 69 | 151, 181, 196 | 1.61, 1.64, 1.58 |
| **Always parks** | 70, 70, 67 | 164, 179, 218 | 1.62, 1.62, 1.59 |

That p99 rests on two or three viewers. The edge again follows a change of its container's CPU limit.

## Steering

The gate alone took useful work from 0 to 2.3, because cheap native joins run ahead of handshakes. At ten times the limit it was 0 again: a refusal costs most of a placement, and each viewer sent
up to nine copies into a socket that held seconds of them. Giving up first parts, and ignoring copies older than 300 ms, gave 3.4. We did not measure those two separately.

## Shield

We expected the gate to be enough here too. It made the shield worse, for four different reasons. From the third row on, edges fetch five renditions instead of one, and `perf` ran beside the shield, which costs about 0.2.

| Version | Useful work | Cause |
|---|---|---|
| Commit 4d16799 | 0.40 | Two thirds of the fetches timed out. |
| Gate between the fetch and the transfer | 0.17 | Progress responses to the waiting requests took 25% of the time. |
| The same without those, and one retry | 0.12, 0.26 | 900 requests starved the shield's own fetch. |
| Gate before the fetch | 0.30 | `runtime.Gosched` does not poll the network, so everything was admitted while the fetch waited for its socket. |
| The gate yields through the poller, and refuses before and after the fetch | 0.04 | A refusal costs an eighth of a transfer, and 1,500 of them took the whole share. |
| **One gate, a wait of 2 s, and no request for up to 7 s after a refusal** | 0.33; 0.57 without `perf` | |

Heartbeats to 180 edges are 23% of the share, and the shield's own fetch 4 to 9%. Neither falls with the load. A longer heartbeat interval would make edges leave as isolated, so we did not try it.

On 6 idle cores, three runs gave 0.57, 0.65 and 0.66 when stopped, and 0.78, 0.87 and 0.91 beside a busy loop. A profile of the stopped shield, which has 4.6 ms in every 40, on a busy machine:

| Sending segments | Heartbeats | Reading and refusing requests | Stopping its threads | Scheduler | Its fetch, and collection |
|---|---|---|---|---|---|
| 42% | 22% | 13% | 7% | 9% | 5% |

Even with free requests that is about 0.65 there, so **0.8 needs fewer heartbeats**, most of whose 35 µs are the kernel's. Ending the streams of refused edges would make their viewers leave, and a reconnection costs a handshake.
We built neither that nor a workload with more bytes per edge, which would only have changed the measure.

## Viewers that have started

After the 3 s pause of `bench peer egress --parts overload --viewers 900`, the stall ratio was 0.0012, and nearly the same before the pause. That fits viewers that got a first part, were refused, and then waited
among 60,000 others. They now have retry times of their own.

In `flood`, the slow newcomers had not been admitted at all. Bare requests without a subject overtook about 1,350 of them, and kept an eighth of the slots until their timeout.
Such sessions are now protected only once they have played. That alone took the p99 from 4.4 s to 0.83 to 0.92 s.

## The pause, again

Those retry times were not enough. With `--viewers 600` on 8 cores, commit 4d16799 had stall ratios of 0.024 to 0.062 after the pause. Each row adds to the one before.

| Version | Stall ratio in the surge | From 10 s after the pause | Cause |
|---|---|---|---|
| The model above, six runs | 0.0001 to 0.14 | 0.04 to 0.26 | Joins lowered the estimate, so the edge refused viewers that steering had started. |
| The limit on admission holds for 4 s; any backlog sheds after 10 s at most; an estimate from 30% utilization | Under 0.0001 | Two runs under 0.001, four at 0.27 to 0.29 | An edge that was catching up shed a third, by the lowest estimate of the backlog. |
| A surplus counts again; shedding takes the present measurement; an estimate from 50%, because fixed costs otherwise limit an idle edge | Up to 0.038 | Three under 0.001, three at 0.011 to 0.028 | |
| **8% above the held limit; the lowest rendition above the limit** | 0.0006 to 0.005 | 0.0003, 0.0004, 0.0011, 0.009, 0.034, 0.22 | Not traced. |

**The target of 0.001 is missed.** The last two rows do not differ beyond their spread. Catching up takes 5 to 9 s at this utilization, and a viewer that is refused or shed
finds no slot again while the surge waits. A lower target utilization should help, at the price of useful work; we did not try it.

A later repetition of the edge at three times its limit gave 0.60 to 0.93 instead of 0.87 to 2.0, and 0.76 and 1.02 with the earlier estimator. The edge stayed saturated while its worker had a third of the time.
We suspected the steering manifests of shed HLS players. Giving those a TTL of 10 s gave 0.83 to 1.32. Their connections still take about 30% of the time.

## The pause, traced

A trace of the supervisor showed that the edge itself had usually recovered after 8 s. The stall ratio was the share of viewers that had played, lost their slot, and then waited for 30 s while 25,000 new ones were admitted.
Each row adds to the one before, with `--viewers 600` on 6 cores.

| Version | Stall ratio from 10 s after the pause | Cause of the worst run |
|---|---|---|
| Before; the third run on 8 cores | 0.0045, 0.0073, 0.0084 | Steering gave each free slot to whoever asked first. |
| Slots that only viewers with earlier playback get; the limit on admission holds while the edge is behind, instead of for 4 s | 0.0008, 0.20 | Utilization dipped under 50%, the estimate jumped, and two steering nodes sent 32,000 joins in 2 s. The edge then shed 38,000. |
| The estimate always rises gradually; a quarter of the room is offered; a full edge reports at once | 0.0000005, 0.0005, 0.59 | The resumed edge admitted 10,000 sessions ahead of its backlog, most of them duplicates of its own viewers. |
| **A busy edge admits nobody after a pause until it has caught up; one that is behind waits 3 s longer for feedback** | 0, 0, 0.000004, 0.00002, 0.0028 | The edge was already saturated when the pause began, and needed 15 s. |

The runs with 0, and the first of all, were invalid, because their generator was 20 to 28 ms late. Five later runs on 8 cores were valid, with 0 to 0.0003.
Alternating with commit 0427d1a, `density` admitted 32,700 and 32,500 viewers against 34,400 and 31,800. Four `flood` runs on 6 cores were invalid, with joins of 0.77 to 1.17 s at p99.

Three alternating seeds of each scenario were valid and had no violation:

| Scenario | Commit 4d16799 | 24a58d7 |
|---|---|---|
| `kickoff.yaml --scale viewers=0.3,nodes=0.5`, start p99 in ms | 143, 135, 156 | 143, 135, 155 |
| The same, bitrate ratio of the whole run | 0.991, 0.989, 0.993 | 0.988, 0.987, 0.990 |
| `herd.yaml --scale viewers=0.2,nodes=0.2`, start p99 in ms | 93, 93, 93 | 93, 93, 93 |
| `repair-spiral.yaml`, bitrate ratio | 0.892, 0.895, 0.910 | 0.892, 0.898, 0.911 |

## Admitted HLS viewers

The newest sessions were shed first, and an HLS player reaches its edge seconds after its join, because it starts at steering. So all of them went. Eviction now follows the ticket's time, and the benchmark's
players no longer wait for the first playlist. An HLS viewer costs about four native ones, so that made the benchmark harder. At three times the limit on 4 cores, a fair share of the HLS viewers is 0.33 at best.

| Version | Useful work | Share of HLS viewers served | Cause |
|---|---|---|---|
| Before | 0.87 | 0 | |
| Eviction by ticket | 0.32, 0.34, 0.40, 0.92 | 0.08 to 0.19 | The estimate from inside the backlog shed twice as many as needed. |
| Shedding starts from the cost before the backlog; shed players wait in a queue of their own | 0.73 to 1.12 in four runs | 0 to 0.21 | The gate passed one request per step of the worker, so admitted sessions timed out in its queue. |
| The worker yields to queued requests for as long as it has worked | 0.44 to 1.03 in five | 0.10 to 0.27 | Shed players got no answer for 10 s, and then closed a thousand connections at once. |
| **Their connections are closed at the first request** | 0.96 to 2.0 in twelve | 0.11 to 0.22 | |

Three more variants ran beside the last, twelve times each, on an otherwise idle machine. None was kept.

| Variant | Useful work | Share of HLS viewers served |
|---|---|---|
| Discard datagrams that have waited 300 ms in the socket | 0.71 to 2.2 | 0.13 to 0.23 |
| That, and shed a quarter more | 0.82 to 2.2 | 0.11 to 0.23 |
| That, and shed HLS viewers three times as readily | 0.84 to 2.3 | 0.03 to 0.09 |

One of four runs at ten times the limit collapsed to a useful work of 0.07. Its edge closed 3,000 connections a second, and its worker had a third of the time. That is not corrected.

## An idle edge that waits for its core

At nice 19 beside a busy loop, an edge with 20 viewers was idle in most observations, so it shed nobody. Each wake-up waited up to 300 ms, and a segment took up to 4.7 s from its save to an HLS player.
The edge now reports slow fetches once its wake-ups wait 35 ms on average beyond its own CPU time, which took about 1.2 s in a trace. Steering first held that back for up to 11 s, because a shield had recently changed; a separate flag overrides that.
`-rounds cpu` at nice 15 and 19 had one violation of 35 ms in 20 faults without the flag, and none in 40 with it.

We did not find a much smaller estimator. The hold, the age of a backlog and the least kept share went, and one factor came.
