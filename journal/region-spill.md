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
