# Spilling to other regions

## The problem

A region can be short of capacity while its neighbors idle, and a viewer can ask a steering node outside its home region.
Either way a node must place a viewer on edges that do not report to it.

| Option | Extra join time | Verdict |
|---|---|---|
| Redirect the viewer to the other region's steering | One round trip of the viewer, plus the region RTT | The counts are exact, but the client needs loop prevention and a way back when that region is dead. Not built. |
| Forward the join between steering nodes | The region RTT | The join path would wait for another region, with queues and timeouts. Not built. |
| Place from a summary of the other region | None | Chosen. A summary is a set of load reports, so the same rings and bounds apply. |

The risk of summaries is the herd again, one level up: several regions see the same headroom.

## Herding between regions

Simulated: four regions go to 1.5 times their capacity within two shocks, beside one idle region.

| Each node multiplies its spilled viewers by | Idle region ends at | The four end at |
|---|---|---|
| The nodes of its own region | 2.25 | 0.94 |
| The nodes that are spilling, as counted by the receiver | 0.87 | 1.28 |

A node that is short of capacity says so when it fetches a summary, and the summary returns the count. That is all the coordination there is.

## When a spill helps

We began at 95% utilization, and moved to 90% on reading that edges grant renditions from 88% of their capacity. The receiver must be
5 points lower. We do not level two overloaded regions: one viewer's gain would be another's loss, over a longer path.

On the real cluster (`scenarios/spill.yaml`) a region with twice its capacity in demand stopped at 0.92, its nearest neighbor at 0.85, and the
next took the rest (0.63). The bitrate ratio was 0.985, and all 500 later joins stayed at home.

## The cost of summaries

A full mesh of 120 steering nodes has 4,680 connections, so a node tracks only its nearest regions. Two defects showed later:

- At a global peak no neighbor has headroom, so each node fetched 8 summaries a second to learn nothing. In a run with 10 regions, decoding
  them was 0.28 of steering's 0.78 cores. Full regions are now fetched every 5 s.
- Regions were discovered in list order, one a second. A region that was down at the start came due again each second and took every
  turn. We found that by reading; the least tried region now goes first.

## Losing a region

Its viewers ask the other regions after about 500 ms of silence, and still name the dead region as home, whose summary may be 10 s old.
A join that names a failed edge is therefore never placed in that edge's region. A new viewer has no such edge to name, so the last
candidate of every remote ticket is local. Each new viewer of the lost region pays those 500 ms until its steering list is changed.

## Losing a large region

On 088b3df `scenarios/large-region-loss.yaml` refused 407 viewers with room for twice as many. All viewers of the dead region asked the same three regions, and each of those
tracked only its three nearest neighbors. Viewers now ask three regions at random and take the first answer, and a node tracks as many regions as could take its own audience.

Simulated with `go test ./internal/steering/placement -run 'LargeRegion/^dead' -v`: the dead region has 40% of the audience, nine others end at 75% on average, and their slots end at 120%.
Three seeds, 2 s after the fault. No row had a refusal.

| Rule of the node that a viewer reaches | Grants over demand | Fullest region |
|---|---|---|
| Fill the own region, then the nearest | 0.91 | 1.17 to 1.21 |
| Fill the own region, then draw by room | 0.92 | 1.18 to 1.20 |
| **Use half of the own room between reports, then draw by room** | 0.96 to 0.97 | 1.03 to 1.08 |

We expected the draw alone to end the herd. But the near regions win most races and fill themselves, and the others still see their old room and send more.

When only a region's edges die, its steering believes viewers about half of them at most. In the simulation 700 to 1,150 of 2,700 viewers then got three dead candidates, and the slowest took 3.8 s.
Now an edge that viewers name is probed at once, the last candidate of a failover is in another region, and past that half the viewers who report a failure are placed elsewhere. The slowest takes 1.8 s.
The last rule by itself only raises the grants from 0.93 to 0.95 of the demand.

With `-full-size` the same tests have 40 regions of 60 edges and 220,500 viewers, a fifth of them in the failed region. Three seeds each of a dead and a cut-off region had no refusal,
at least 0.998 of the demand 2 s after the fault, and 99.8% of the viewers at home 40 s after its end.

## Two limits

In `scenarios/mixed-edges.yaml` large edges run out of slots, and small ones out of capacity. The region's utilization averaged both kinds, although no new viewer can reach the capacity of an edge without slots.
Steering also kept an overloaded region's viewers at home until its last slot, where an edge refuses a burst of joins that it would admit over time. That gave 173 refusals at 65% of the fleet's slots.

Simulated, at that 65%: the share of the fullest edge's floor capacity that is reserved.

| Rule | Fullest edge |
|---|---|
| Utilization of the edges with spare slots, and overloaded regions leveled within a factor of 1.25 | 0.51 to 0.54 |
| Utilization of all edges | 0.60 to 0.61 |
| No leveling | 0.72 to 0.75 |

So we reversed the decision above not to level overloaded regions. It holds for similar regions, which the factor protects, but not when one serves 0.4 Mbps and its neighbor 2.5.

Leveling has its own trap. In a global surge every old summary looks better than the local region, so all regions spill to each other. An optional spill now needs a summary of at most 2.5 s.
In a simulated surge of all regions to 105% within 6 s, that lowered the remote viewers from 10% to 7%.

The simulation of this case passed on its three seeds, and had a few refusals on about one in eight others. We took them for the error of estimates in a nearly full fleet, and drew by free slots once
three quarters were taken. That changed nothing. A trace showed the refusals at under half of the fleet's slots: the other region's spill had filled the three large edges between two reports,
and as they had the most headroom, they were all three candidates of every ticket. The last candidate is now chosen by free slots alone.

## Earlier figures

These are from 088b3df, with `spillway bench scenarios/NAME.yaml` on a 32 vCPU AMD EPYC guest whose other cores were busy.

### Failover

No moved viewer stalled in any of these runs. The time runs from the fault to the viewer's next complete segment, so it includes the wait for that segment.

| Scenario | Cores | Fault | Viewers moved | Slowest, ms |
|---|---|---|---|---|
| `herd.yaml` | 20 | Kill, worst of 3 seeds | 2,235 | 3,058 |
| | 20 | 10 s pause instead | 2,216 | 3,027 |
| `kickoff.yaml`, `--scale viewers=0.2` | 8 | Kill | 143 | 2,495 |
| | 8 | 10 s pause instead | 143 | 2,658 |
| `edge-failures.yaml` | 4 | Partition from everything | 292 | 2,810 |
| | 4 | Partition from servers only | 301 | 2,065 |
| `region-loss.yaml` | 4 | One of three regions is killed | 971 | 3,286 |

### Other scenarios

| Scenario | Cores | Result |
|---|---|---|
| `bad-path.yaml` | 8 | The three degraded edges get 0 of 4,500 joins, with join p99 at 389 ms. After they recover they get 61% of joins. |
| `overload.yaml` | 4 | Of 4,500 viewers, 2,557 play. That is 85% of capacity divided by the lowest bitrate, and 92% with the measured overhead. The slowest first refusal takes 819 ms. |
| `spill.yaml` | 4 | Bitrate ratio 0.985 with twice a region's capacity in demand. All later joins stay at home. |
| `many-channels.yaml` | 8 | `fill_ratio` is 0.037 at a load ratio of 1.10, against 0.21 with `weighted_random`. |
| `stale-reports.yaml` | 4 | Load ratio 1.05 with half of the reports 5 s late, and 1.02 with half or all of them lost. |
