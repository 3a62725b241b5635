# Moving viewers after the join

## The problem

A viewer stayed for good where a 2-second-old estimate had put it. In `scenarios/local-surge.yaml` on 088b3df the bitrate ratio stayed at 0.41 with three regions nearly idle,
and the viewers of a region that had failed never came back. A move must gain something, cost no stall and no rendition, and not feed back into further moves.

## Who decides

| Option | Verdict |
|---|---|
| Steering computes a plan, and tells each edge how many viewers go where | Three nodes would each send one, from reports that may be 5 s old. They would have to agree on a leader. Not built. |
| Viewers ask steering now and then | No new messages, but 6 million viewers ask for nothing, also at a dead region. Not built. |
| **Steering offers, the edge chooses, steering decides each request, the new edge confirms** | Each step uses what that node knows exactly. |

The edge knows its own excess and which viewers are limited. Steering knows the room elsewhere, and counts each move as a placement, so moves cannot herd any more than joins do.
The new edge knows whether it can grant the whole demand. A lost message at any step means that a viewer stays.

## Thresholds

An edge grants every demand up to 88% of its capacity. It receives moved viewers below 85%, takes joins up to 90% or, by the bound, 95%, and hands viewers on from 95% down to 90%.
So a move never pushes its destination to where that one hands viewers on, and a source never falls to where it receives them. The price is that an edge between 88% and 95% stays
there, and gives its viewers up to 7% less than they could have.

## Simulated results

`go test ./internal/steering/placement -run Settles -v` runs real placers, ledgers and departure policies. One of four regions loses two thirds of its capacity. The reports are
timely, 5 s late, or lost for a quarter of the other regions' edges. Three seeds of each:

| Design | Moves | Result |
|---|---|---|
| Chosen | 1,584 to 1,628 | 0.985 to 0.994 of the demand after 45 s, no second move of a viewer, and no move in the next minute |
| Without the new edge's confirmation | up to 1,717 | In all three runs with late reports, viewers moved to edges that could not grant their demand. |
| Without counting the viewers that are on their way | up to 1,658 | In 9 of 45 runs an edge overshot, in one to 78%, and viewers came back 33 s later. |

We first blamed that overshoot on counting movers at the mean demand, and then on sessions that were marked but not yet told. Neither change cured it.
The cause was the time between telling a viewer and its departure: a report in that interval showed the old demand, and the same excess moved twice. The edge now remembers the demand that it expects.

Each offer moves a fifth of the viewers that would gain. A share of all the edge's viewers would be simpler, but when 39 regions return a large audience to one, it would send most of that audience to three steering nodes within one report interval.

## After the death of an edge

"Only its viewers move" would be hard to check if rebalancing answered the load that they bring, so a region hands nobody on for 10 s. The difficulty is to stop within 3 s.
A permission that travels with the replies is too slow: the death shows after 2.3 s, and an edge's next report is up to 2 s later. So steering checks each request, and treats an edge that is merely overdue as dead until a probe or report says otherwise.
For a viewer in another region it needs a summary of at most 700 ms. Without the hold, 204 to 517 simulated viewers moved 3 to 10 s after the death.

Edges whose reports arrive late are probed every second for this, or they would hold their region for good.

## Preventing the need

Most of the gain in `local-surge.yaml` is at the join. Steering used to keep every viewer in a region without reports, because a wrong spill was permanent. Now that viewers return, it spills on its own placements.
Simulated with 2.3 times a region's capacity, 6 s after the surge began: 0.45 to 0.46 of the demand before, and 0.99 after, whether the reports had been lost for 4 s or 45 s.

## Left out

- A viewer in a far region is not moved to a nearer one that is not its home.
- Two overloaded regions are leveled only by joins. A move between them would lower another viewer's rendition.
- An edge that gets no replies moves nobody.
- While a viewer's home region is down it is not rebalanced. Its host region hands on its own viewers instead, which costs them a longer path.

## Moves that lowered a rendition

`peak-failures.yaml` had 10 and 18 such violations, and 4 at half its audience. We traced those four. All were mobile viewers that returned to their recovered region.

| Case | Trace | Who was wrong |
|---|---|---|
| Two viewers | Each transfer already took 1.7 s of the 2 s. The new edge's first took 0.2 to 0.4 s longer, so it chose a lower rendition for the second. | The product. Such a viewer gains only a shorter round trip, so it now stays while its rendition takes over 60% of its link. |
| Two viewers | The link had slowed just before the move, and the viewer still played above its reference. Any edge would have gone down two renditions to refill the buffer. | The judge, which looked only for a slowdown after the move. |

That left 2 in one of three full runs, and 2 in a run with 70% mobile viewers. Those had been asked at a low rendition, and had moved just after a slow transfer of the next higher one. The 60% now apply to that one.

Three more changes to the judge come from reading it against earlier reports:

- A viewer that was moved in the second in which a whole other region died lost its rendition to that region's viewers. No node can know of the death so soon, so the judge treats it like a death in the new edge's own region.
- It asked whether the stream was on time only at the move and at the stall, and so missed an outage between the two.
- It believed any move that the client called a rebalancing. Within 5 s of a death it now requires a gain that the generator can see: the viewer returns home, or played below its reference.

That rule found a real case in 2 of 20 runs of `matchday.yaml`: 4.7 s after an edge died in its home region, a viewer in the other region moved sideways there. By our reading it had been asked to return, and steering
had fallen back on any edge with room. A death at home now holds a viewer's rebalancing too.

Five full-size seeds of `peak-failures.yaml` then had no violation, with about 2,400 moves each in `region_return` where there had been 2,700.

## Without the judge's new excuses

An independent reader called the excuses for an earlier slowdown, a region's death and a late stream weaker than the metric, and they were removed. A run with 80% mobile viewers then had 1 violation in 570 moves of such viewers.
Its link had slowed at the end of the last transfer. The old edge would have learned that, but the new one began with the old rate, abandoned its transfer, and went two renditions down. So the move was a cause, and we had been wrong to blame the judge.

| Option | Verdict |
|---|---|
| Decide after the transfer, with its measurement | Not built. About a third of the window stays unobserved. |
| Move only links that were never busy | Not built. We estimated a violation in 1 of 25 runs. |
| **A link with over 1% loss that has its best rendition stays** | Such a viewer gains only a round trip. It stays in the other region until its session ends, as 60% of them already did. |

Twelve full-size runs of `peak-failures.yaml`, half of them with a longer outage, then had no violation. In `large-region-loss.yaml`, 7.3% of the watch time in `steady` is remote.

## A move must keep its gain

Large runs had rebalancing violations that were first blamed on saturated machines. Four scenarios of 2,200 to 3,300 viewers, at a twentieth of the bytes, show them on idle ones.

| Scenario | Cause | Violations before | After |
|---|---|---|---|
| The audience doubles while two restarted edges are refilled | The new edge checked the whole demand, but reserved only the floor. Its priority only rounded the fair share up, and a first grant started from the lowest rendition. | 28 to 65 | 0 |
| A region's viewers fail over to those edges | The same | 77 to 130 | 0 |
| Other viewers leave an overloaded edge first | A request to move was still sent after the viewer had got its top rendition. | 20 | 0 |
| The home region has room for only some | Steering sent the others to a third region, if their edge was overloaded. | 19 | 0 |

- **The grant.** Admission now reserves the whole demand, and the viewer's former rendition is a lower bound for 10 s. Its grant is taken from the budget before the others share it, so the cap holds.
  Merely exempting it from the fair share for 5 s had left 4 and 7 violations. Counting it as a floor was not built, because the edge would then refuse a failover for it.
- **The request** keeps the condition that chose the viewer, and the edge evaluates that again with the next announcement. Requiring a limited viewer there had also stopped all returns.
- **Steering** compares the viewer's bitrate with the ladder, so no message has changed. An edge asks no viewer whose own link is the limit.

For those 10 s, the other viewers of the new edge get less than the fair share.
