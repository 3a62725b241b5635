# Placing a flash crowd on 2-second reports

## The problem

In `scenarios/herd.yaml`, 40,000 joins arrive within one report interval. Bounded-load consistent hashing assumes that the balancer
knows every load. Ours is up to 2 s old, and three steering nodes place viewers without talking to each other.

We built the textbook version first and kept it (`steering.algorithm=textbook`). On the real cluster (20 cores, seed 1) it fills
edge after edge to `max_viewers` while they still look idle:

| Algorithm | Load ratio, first / second shock | Join p99, first shock | Refused viewers | Bitrate ratio |
|---|---|---|---|---|
| Textbook | 19.7 / 6.3 | 1,246 ms | 654 | 0.42 |
| Bounded rings | 1.05 / 1.03 | 200 ms | 0 | 0.997 |

At a fifth of that size (12 edges) the first shock gave 1.71 with two random choices, 1.07 with weighted random and 1.04 with bounded rings.
The weighted random run was invalid, with joins started 38 ms late.

The bitrate is the lasting damage: a viewer is never moved for balance, so the crowded edges stayed at low renditions to the end.

## What each part contributes

All figures in this section are simulated: `go test -v ./internal/steering/placement` at commit `dabd133`, with 60 edges, two shocks of
40,000, and one part removed at a time. The complete design has a load ratio of 1.06 in each case.

| Removed or replaced | Case | Load ratio |
|---|---|---|
| Everything: textbook | 3 nodes | 59.5 (these edges have no viewer limit to stop it) |
| Two random choices on reports | 3 nodes | 1.71 |
| Weighted random, no load at all | 3 nodes | 1.17 |
| Unreported placements not counted | 3 nodes | 1.57 |
| Counted once, not scaled | 3 nodes; 16 nodes | 1.33; 1.45 |
| Scaled by the node count, not by the observed share | 3 nodes; 16 nodes; one node takes 80% | 1.07; 1.08; 1.07 |
| A report is dated by its arrival | Half of the reports 5 s late | 1.18 |
| Edges without reports get no viewers | Half of the reports lost | 1.50 |
| Edges without reports are taken as idle | The only node restarts; one of 3 | 1.33; 1.12 |

Stale load is worse than none: weighted random beats both baselines that read reports. It is also nearly good enough for one
channel. What it cannot do is keep cold channels together, refill an emptied edge, or tell that a region is full.

Learning the share gained almost nothing here, which we had not expected. With one hot channel every node draws from the whole
region, so an error in the scale is common to all edges and cancels in the ratio. We kept it because spill compares the region's
total with a fixed threshold, where it does not cancel, and because hedged joins are counted at two nodes: after the loss of a region
we saw it settle at 2.0 on a region with 3 nodes.

## Two mistakes in estimating the share

The first estimator divided the edges' arrivals by the node's own placements, both summed over about one interval. At the start of a
shock those sums are small, and many of the placed viewers are still on their way. The scale fell from 3 to 2.1, and in the
region-loss simulation a region went to 1.07 of its capacity before it spilled, with its neighbor at 0.73.

We made the old value weigh as much as the placements that are still unreported, plus 30. That fixed the overshoot (0.98) and made the
first shock worse, 1.105 against 1.07: the last few joins before a pause now set the scale for the next surge. With 300 instead of 30
both are right (0.97 and 1.06).

## Dating a late report

A report acknowledges the placements made before it was taken. Synchronized clocks would be one more thing to fail, and echoing each
steering node's clock needs a different report for each node. A report carries the edge's uptime instead, and the node takes the
fastest report of that edge as having had no delay. This is blind to a delay that was there from the edge's first report.

## Missing reports

Dropping an edge after 4.5 s of silence is the usual rule, and it halves the region when half of the reports are lost. Keeping it sends
joins to dead edges. So a silent edge is asked for `/readyz`, which costs nothing while reports flow. On the real cluster
(`scenarios/stale-reports.yaml`) the load ratio is 1.05 with half of the reports late, and 1.02 with half or all of them lost.

A probe takes up to 3 s to find a death. The viewers of the dead edge are faster, and they name it in their joins, so a tenth of
them suspend it. An edge that is cut off from viewers passes the probe and looks ever emptier. Suspending it for 5 s whenever 16
placed viewers failed to arrive still sent it 344 of 4,000 simulated joins, because it looked idle after each suspension. Allowing
it one unreported viewer at a time sends it 63.

## The ring key

The plan was one ring per channel and rendition, with the rendition drawn from the observed mix. But an adaptive viewer starts at the
lowest rendition and climbs, so its edge fetches several whatever the key was. Drawing only spreads each cold channel over more edges.
Simulated, with 200 channels of Zipf popularity on 60 edges:

| Key | `ring_factor` | (Edge, channel) pairs | Load ratio |
|---|---|---|---|
| Channel | 2 | 903 | 1.15 |
| **Channel** | **4** | **651** | **1.11** |
| Channel | 8 | 985 | 1.09 |
| Channel and drawn rendition (`draw_rendition`) | 4 | 1,502 | |
| None (weighted random) | | 8,981 | |

Smaller rings use more pairs, not fewer, presumably because they fill up and their overflow wanders over the edges behind them.
On the real cluster (`scenarios/many-channels.yaml`, 16 edges) `fill_ratio` was 0.037 by channel, 0.044 with `draw_rendition` and 0.21 with weighted random.
A viewer that states a bitrate limit still gets the ring of that bitrate.

We also left out shrinking all rings while a region is nearly idle. It would save shield traffic when there is little of it, and
leave most edges with a cold cache and no path measurements at kickoff. We did not measure that.

## Refusing

An estimate that multiplies by the share can be too high, and a wrong refusal costs a viewer a second or more. So a node refuses only when its
own placements alone have used up the reported room, and otherwise lets the edges refuse. That costs an excess viewer up to two tickets of
three attach requests. In `scenarios/overload.yaml` the slowest first refusal took 0.82 s.

That bound ignored departures. With 780 viewers on 800 slots and sessions of 20 s, 78 viewers leave in each report interval, and only 20 slots are ever reported free.
Three runs refused 32, 13 and 17 of 1,669 joins, in bunches at the end of an interval. Edges now report their departures, and a node expects as many again.
Two runs then refused none (one was invalid, with late joins), and join p99 fell from at least 461 ms to about 360 ms.
We could not derive them from the arrival count, which includes refused viewers and would have kept an overloaded region from refusing at all.

## A load ratio that was not real

`kickoff.yaml` showed a `max_load_ratio` of 1.27 when its busiest edge died, which looked like a herd of moved viewers. The history has no event for
a death, and the report ended each viewer's load at its last segment, up to 2 s earlier. At the last sample before the kill, the edge therefore looked empty but still
counted in the region's capacity. It had a fifth of that capacity, so every other edge read 1.25 times too high. The load now lasts until the fault
(`TestEdgeKeepsItsLoadUntilItDies`). Placement needed no change. In `herd.yaml --scale viewers=0.3,nodes=0.3`, that window went from 1.10 or 1.11 to 1.01 or 1.02 in three runs each.

## Removing one rule at a time

Five **simulated** cases, six seeds each, beside the package's tests: a dead region at 66% load, a region's dead edges, a surge of all regions to 97% of their slots, a local surge through one steering node, and unequal edges
at 98% of their slots. Commit 756a8d7 still has every rule.

| Without | Effect | Decision |
|---|---|---|
| The bound's margin shrinks near capacity | Grants within 0.001, load ratio within 0.01 | **Deleted** |
| Two choices among the edges above the bound | Grants within 0.002, load ratio within 0.03 | **Deleted** |
| Near regions without room are polled every 5 s instead of 10 | None | **Deleted** |
| The learned share of a node | 29% of the viewers spill in the local surge instead of 23% | Kept |
| Waiting for a fresh summary | 11% spill in the global surge instead of 8% | Kept |
| Half of the room is left to other regions | 3 refusals, and the slowest failover takes 3.7 s instead of 2.0 | Kept |
| Mass failure moves the reporting viewers | Grants of 0.937 instead of 0.954 | Kept |
| Local edges first in a full fleet | 28% remote instead of 26% | Kept |
| Slot reserve, overdue fetches, the last candidate outside the ring, the last scans before a refusal, the minimum ring share, a steady stream before moves, balance among open edges only | Within the noise | Kept. They cover what these cases lack: the round trip of a refused attach, hung regions, cold channels and slow shields. |

## Scenarios before version 0.5.0

Measured on AMD EPYC guests with version 0.4.0, which is what "now" and "current" mean here, unless a commit is named.

These runs had the listed cores to themselves while the machine's other cores were busy, and used each file's own scale factors.
Lists give seeds 1, 2 and 3. Every run was valid, had no violation and refused no viewer.

| Scenario | Cores | Figure | Result |
|---|---|---|---|
| `cut-off-region.yaml`: a region loses its backbone | 4 | Stall ratio during the partition | 0, 0, 0 |
| `large-region-loss.yaml`: 40% of the audience loses its region | 8 | Slowest failover, ms | 2,843, 3,045, 3,143 |
| | | Bitrate ratio while the region is down | 0.969, 0.974, 0.975 |
| | | Bitrate ratio 35 s after its return | 1.000, 1.000, 1.000 |
| | | Share of watch time in other regions by then | at most 0.0001 |
| `local-surge.yaml`: a surge while reports are lost | 8 | Bitrate ratio at the end | 0.989, 0.997, 0.987 |
| | | Stall ratio | 0, 0, 0 |
| `mixed-edges.yaml`: edges with different limits | 8 | Join p99 in the surge, ms | 200, 197, 200 |

With the audience of `mixed-edges.yaml` raised to 11,200 over 20 s, the edges admit 9,119 viewers, and none is refused before 8,404 play (one run).

A variant of `large-region-loss.yaml` has 39 regions of two edges, and a 40th with 35% of 6,000 viewers. In one run each on 8 cores, nobody was refused and all viewers returned.
When that region died, no viewer stalled and the slowest failover took 3,105 ms. When it lost its backbone, the stall ratio during the partition was 0.0014.

### Herding

`herd.yaml` at commit 088b3df on 32 idle cores, and the textbook row on 20: twice 40,000 joins in 2 s on 60 edges, with segments at 1% of their size. Pairs are the first and the second shock.

| Run | Load ratio | Join p99, ms | Refused | Stall ratio | Bitrate ratio |
|---|---|---|---|---|---|
| `--seed 1` | 1.05, 1.02 | 197, 208 | 0 | under 0.00001 | 0.997 |
| `--seed 2` | 1.03, 1.02 | 195, 194 | 0 | under 0.00001 | 0.997 |
| `--seed 3` | 1.04, 1.03 | 196, 196 | 0 | under 0.00001 | 0.997 |
| `--set steering.algorithm=textbook` | 19.7, 6.3 | 1,246, 1,110 | 654 | 0.0013 | 0.417 |

![Load ratio over time with bounded rings and with the textbook algorithm](images/herd-load.svg)
![Join time with bounded rings and with the textbook algorithm](images/herd-join-time.svg)

The edges and the generator peak at about 15 cores. With fewer, the run is invalid; `--scale viewers=0.2,nodes=0.2` needs 8.
At full size the current version has a load ratio of 1.02 to 1.05 and a join p99 of 93 to 95 ms in the shocks, and refuses nobody (three seeds).
