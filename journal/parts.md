# Parts, and the buffer that an early start leaves

## Problem

Playback could start only with a whole segment. [The playhead's design](playhead.md) started inside an old segment, to have 3.9 s of buffer for a failover. A start
from the first quarter must begin at the segment's beginning, and then has between 1.7 and 3.9 s, by the moment of the join.

## Options

| Option | Result |
|---|---|
| Start inside the older segment, once the bytes up to that position are there | The full buffer, but on average three quarters of the segment must arrive first. Not built. |
| Parts for the first segment only | A later transfer must end 1.1 s before it plays, which leaves some viewers 0.6 s. By arithmetic that costs 3 to 4% of the bitrate during a surge, from 0.97. Not built. |
| **Parts for every segment, delivered just in time** | Bitrate ratio 0.996 in the `kickoff` window at `viewers=0.3`. No stall in 120 simulated edge deaths within 5 s of the first segment, half of them at a fixed speed. |

A viewer that has played a part cannot change that segment's rendition. So it holds an incomplete segment until 250 ms before it plays, and the edge plans each transfer to
end before that. If the viewer does commit, it says so in every report, and a new edge sends only the symbols that it lacks.

The margin is smaller in two respects. An edge that dies between the first part and the rest, a window of about 0.1 s, now freezes a picture that would not have started yet. And a save
that is over 1.6 s late freezes the youngest viewers, where it took 3.8 s. Playing at 95% restores the full buffer within 45 s.

## One deadline

The sender had three reserves, each compared with its own difference of times. It now computes one slack, and parts add a credit of 0.4 segment durations to it. The reserve for a late fetch
became the failover reserve plus two fetches. The step down for a viewer that is into its reserve had to stay: without it the backlog of a full edge never clears.

## Where the repair goes

Each part has its own blocks, so each needs its own repair. On a slow link, unneeded repair of one part delays the next. Simulated first segments on the mobile links of `kickoff.yaml`,
where one round trip plus the bytes at the link's goodput is 293 ms at p95:

| Change, each on top of the last | p50 | p95 | p99 |
|---|---|---|---|
| Repair for 99.9% after each part | 232 | 391 | 611 |
| All source symbols first, then repair in rounds of two per block | 219 | 353 | 586 |
| Less repair from steering | 219 | 347 | 508 |
| No further repair for the part that steering sent | 217 | 342 | 505 |

The remaining 45 ms are about 13 surplus symbols on a 3.5 Mbit/s link: steering's repair and replies, the edge's insurance for the first part, and the rounds that other blocks did not need.

[Global repair](global-repair.md) has since replaced these rounds.

Deferring hurt where the queue is shallow, because an overflow takes a run of symbols from one block: with a 10 ms queue, the p95 over the floor rose from about 340 to 470 ms, and the
slowest of 800 joins to 1,105 ms. Repair stays between the parts on such networks, which gives 340 and 560 ms, against 540 and 656 in commit 088b3df.

Four blocks also need more routine repair than one. The planned wire rate ignored that, so a lossy viewer at a low bitrate used up its allowance and stalled on an idle link. The plan now counts the blocks,
a segment under 32 symbols has one part, and a routine block may need a second round with probability 0.25 instead of 0.15.

## A deadlock that one run in three found

One viewer of a full `kickoff.yaml` run broke the failover promise. Its edge died while it held a part of the next segment. It attached elsewhere as free to take any rendition, and began to play that part
before the new edge's announcement of a lower rendition arrived. The edge then refused to go back, because the rendition exceeded its grant, and the viewer could use no other. In 1,200 simulated edge deaths on
links of 0.75 to 5 Mbit/s this caused 6 skips and 10 stalls. The edge now also allows the rendition that the `Attach` named: 0 skips and 4 stalls, against 0 and 2 for viewers of whole segments.

## A test that was wrong

`TestJoinsOnLongPathsAvoidARepairRound` required every join at a 300 ms round trip to be within 150 ms of its floor, on links of 4 to 40 Mbit/s with a 100 ms queue. It passed with one seed. A spread of
100 ms overflows the slowest links with the largest segments: 1 or 2 joins in 100 took 375 ms on each of six seeds. A spread of 135 ms had a slowest join of 181 ms, because the fast links wait for it. No
rate meets both. We kept the shorter spread, which is better on average. The test now runs four seeds, and requires 150 ms at p95 and at most one repair round for the slowest. That was a weaker bound on the maximum, until [global repair](global-repair.md#long-paths) restored it.
