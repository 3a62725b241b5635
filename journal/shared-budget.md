# One budget, and finding the real uplink

## Problem

Repair adds traffic, traffic on a full uplink adds loss, and loss adds repair. The edge is not told when its uplink narrows, and the loss that results
looks to each viewer much like radio loss.

## The budget

A viewer's share is a wire rate, so more repair means a lower rendition. `edge.shared_budget=false` leaves repair out of shares and pacing, and turns the
uplink estimate off. The figures of both are in [the results of 0.5.0](earlier-results.md#loss-and-a-narrower-uplink). Without the budget, overhead peaks at 0.39 to 0.44
(two runs) and viewers stall. We expected it to run away. It does not, because each viewer's rate controller still backs off from the queue: the
spiral is bounded, but it lasts as long as the shortfall. The price of the budget is bitrate: 0.87 against 0.96 of the reference while the uplink is narrow.

## The estimate took four designs

Each one passed the scenario that it was written for. The next scenario broke it.

1. **Cut to the delivered rate when 60% of viewers report a standing queue; undo it after three cuts without effect.** `repair-spiral.yaml` passed at the first
   attempt. In `bad-path.yaml`, a third of the healthy edges were cut to 24% and then 6% of their capacity, and needed 25 s to grow back. Late in a segment
   interval, the only viewers still receiving are slow ones that fill their own links. A route change of 60 ms also looked like a queue for 30 s.
2. **Require a delivered rate near its recent peak; use delay above the last 1.5 s only; regrow quickly unless a second cut confirms the first.** The false cuts
   ended. A real drop to 20% was now ignored for 2 s, since the delivered rate is below its peak precisely then. Viewers went 5 s without a segment, and a
   simulated drop to 65% showed 0.50 overhead.
3. **Compare the sent rate with its peak instead.** Across ten **simulated** seeds of a drop to 20%, up to five ended with a stall ratio over 0.2. A trace showed
   the estimate growing from 13 to 47 Mbit/s while 12 were delivered. A queue that stays full shows no recent rise in delay, and drops whole bursts, which leaves no
   tail deficit. Both signals had gone, and the loss was being repaired as random: the spiral itself.
4. **Chosen.** Also count loss beyond the viewers' own estimates, above 20% of the edge's bytes, and after a cut believe an old queue too. Growth stops while the
   signal lasts. Nine of the ten seeds stay under 0.005, and the worst is 0.0058. The real run that had nine silent stalls has none, and a stall ratio of 0.00002
   instead of 0.07 while the uplink is at 20%.

### Two later corrections

**Links that slow down together.** When every viewer's link fell from 4 to 12 Mbit/s to about 1, a **simulated** edge with 15, 40 or 150 viewers cut its
capacity to 10%. An uplink passes each burst at its full rate, so a viewer whose bursts have just begun to arrive at under a tenth of the edge's grants has a
problem of its own. We first left such viewers out of the observation. That ended these cuts, but on links with 50 ms of jitter the few viewers that remained
caused 5 cuts where there had been none. Counting them as not congested gives no cut in either case (`TestSlowerLinksLeaveTheCapacity`).
A sudden rise of every link's loss from 1% to 25% still caused one cut, to 59%, in one of three runs. It cost no bitrate there, and we left it.

**A late cut.** The seeds of the drop to 20% that stalled had the same trace: the cut came 1.2 s after the drop. Fast links finish quickly, so only 7 to 10
viewers were receiving in each interval, and a cut needed two intervals in a row with 8. By then some viewers had spent their allowance on repair, and could catch
up only at 15% above the lowest rendition. Four viewers now suffice for the second interval. The worst stall ratio is 0.0025 over 60 seeds; it was 0.0038 over 24 just before.

## Transfers under way at a cut

After a deep cut, transfers of the old renditions held the uplink for 3 s.

| Rule for abandoning them | Result (simulated) |
|---|---|
| By each transfer's progress so far | Mean bitrate on a full but healthy edge fell from 3.66 to 3.36 Mbps, with 0.075 switches per segment. A fast viewer is served last, so its early progress is always slow. |
| The same, only once the transfer has seen congestion | 3.59 Mbps, 0.027 switches |
| The same, only while it sees congestion | 3.66 Mbps, but 6 of 10 seeds of the deep drop failed |
| **Ask for a new grant while grants exceed 1.4 times the capacity** | 3.66 Mbps, 0.006 switches, and no estimate to get wrong |

A viewer that is into its reserve also takes one rendition less than its share. Otherwise a fast link keeps choosing its full share with 0.3 s of buffer, and the edge's
backlog never clears.

## Plots

Measured on AMD EPYC guests with version 0.4.0, which is what "now" and "current" mean here, unless a commit is named.

![Egress with and without the shared budget](images/spiral-egress.svg) ![Stalled viewers with and without it](images/spiral-stalls.svg)
