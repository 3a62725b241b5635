# Steering by network quality

## The problem

In `scenarios/bad-path.yaml` three edges are healthy and lightly loaded, but their path to viewers has 12% loss and 120 ms more RTT.
Load alone would send them a quarter of the joins. Fixed thresholds cannot work, because a mobile network has 5% loss at every edge.
So an edge is compared with its peers, per client network. The reference is the lower quartile, since a median follows the bad edges
once they are the majority.

Avoiding the three edges worked in the first run: 0 of 4,500 joins. All the later work was on edges that were avoided for no reason.
A false alarm is expensive, because it is an imbalance that the load bound cannot see.

## Four causes of false alarms

**1. Not network quality at all.** In that first run two healthy edges got 6 and 60 joins while others got over 1,000, and the load
ratio was 2.5. We suspected the comparison. Sampling every node's status every 2 s showed that mostly the edges' capacity estimators had
cut healthy, lightly loaded edges to a quarter and then to 6% of their capacity, and steering had obeyed. That was fixed in the estimator.

**2. Loss weighted by packets.** The same samples showed healthy edges reporting 20 to 40% loss for the mobile network, whose links
lose 5%. A few viewers that overflow their own queue lose most of the packets. An edge now reports the mean over viewers, each capped at 25%.

**3. Reordering counted as loss.** With segments at 1% of their size, lossless links reported 5%. A transfer of two or three packets
ends while one is still being overtaken, and the later correction was clamped at zero. We allowed negative samples and merged a viewer's
first segment with its second, and took the problem for solved. It was still 3.5%, because the second segment is small too.
A viewer's sample now needs 32 packets.

**4. New reports against old ones.** We had let a sample of 50 viewers or more count at once, for speed. During a shock, the first
edges to report any change are compared with reports from before it. In `herd.yaml` at a fifth of its size, 4 of 12 edges were starved
for 2 s, and then the other 8. Now every path needs two bad reports in a row; by the second, the peers have reported too.

| `herd.yaml`, load ratio in the first shock | Before 3 and 4 | After |
|---|---|---|
| 12 edges (`--scale viewers=0.2,nodes=0.2`) | 1.19 | 1.04, 1.03 |
| 60 edges | 1.13 | 1.05, 1.04, 1.04 |

We changed 3 and 4 together, so their separate gains are not known. The price of 4 is up to 2 s more before a bad path is avoided.
Before we looked at the samples we blamed the 1.13 on new viewers being charged less than they later reported. The samples showed that
difference to be under 10% and equal on all edges.

The simulation found none of the four, because its edges report what the model says. It has a case for the fourth now, which gives a
load ratio of 1.59 without the second report.

## Recovery

We expected to need a share of joins as probes. The viewers that stay on a bad edge measure it for free, so a probe is sent only when
an avoided path has too few viewers to be reported, and then one per report. One good report ends the avoidance. The three edges are then
the emptiest, and took 61% of the next surge, which brought the load ratio from 1.27 back to 1.02.
