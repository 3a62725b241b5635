# Early saves: foresee them, and do not wait for a hung shield

## Problem

A viewer plays 5.9 s behind its estimate of the live point, and the limit is 6 s. `live_lag` looks 500 ms after a save. So a save that comes more than 0.6 s before
the viewer expects it is a violation, unless the viewer hears of it within those 500 ms. The campaign had recorded this once in 1,669 faults: a hung shield
held the news back, and five viewers jumped up to 51 ms late. We had documented it as a delay of at most 0.3 s. That estimate was wrong.

Early saves are common. The records of 63 campaign runs hold 51,642 saves, and 6,568 of them were over 0.6 s earlier than the edge had led its viewers to expect.
Nearly all of those were not early at all. They were on time, after a late one. The last segment of a backlog is between 0 and 2 s late, the edge reported
the time of that save, and its viewers set their playheads by it. The next segment then came on the encoder's old cadence.

## Making it frequent

`internal/edge/delivery/lag_test.go` runs the real edge engine and real viewers on mobile links. Four viewers are already playing, eight join during the irregular saves,
and a fault begins within 2 s after one of those saves. The tables count the viewers, of 2,400 in 200 seeds, that broke the campaign's rule. They come from
that file's functions, with more seeds and sources than its tests keep.

| Source, before the fix | No fault | Timeline cut for 750 ms | Timeline cut for up to 3 s | Edge silent for up to 3 s | 50% loss |
|---|---|---|---|---|---|
| One save is 0.5 to 2 s late | 0 | 54 | 141 | 56 | 6 |
| An outage of 2 to 12 s, then its backlog | 0 | 391 | 654 | 568 | 17 |
| Five saves are 0.3 to 1.7 s late | 0 | 12 | 68 | 55 | 3 |
| The encoder gets 0.5 to 1.9 s ahead of its cadence | 1 | 238 | 574 | 505 | 80 |

On real processes we hung the disks of two replicas for 2.5 to 11 s, and began other faults within 1 s of the end. Each row is four seeds of 12 rounds.

| Faults after the outage | Violations before | Violations after |
|---|---|---|
| Two shields are paused, and two edges have random faults | 41, in 2 rounds | 0, with the cadence alone |
| All four shields are paused, and one edge has a random fault | 226, in 7 rounds | 0 |

Jumps were seconds late, not 0.3 s. One edge was still without a timeline 4 s after its shields had hung, probably because its search for another had backed off during the origin's outage. A viewer
of that edge played the first segment of the backlog 9 s behind the live point. A round of this kind is now part of every plan.

## Options

The same simulation, for each option by itself. The first three columns are sums over the three sources with late saves.

| Option | One hung shield | Timeline cut for up to 3 s | Edge silent | Encoder ahead, hung shield | Cost |
|---|---|---|---|---|---|
| None | 457 | 863 | 679 | 238 | |
| A: a second timeline stream | 0 | 863 | 679 | 1 | 0.04% of a core for each edge |
| B: the edge reports the cadence | 0 | 0 | 0 | 238 | One segment after an encoder's restart |
| C: viewers play 1 s nearer to the live point | 277 | 371 | 306 | 39 | 0.9 s less buffer for everyone, and 0.02 s of stall per viewer without any fault |

Row A is derived: `TestHungShieldDelaysNoEntry` shows that a hung shield then delays no entry, so its columns are those without a fault.

We chose A and B. B removes the need for news wherever the save can be foreseen, whatever delays that news. A covers the recorded case, in which it could not be foreseen.
C is the worst of both: it would need a slack of a whole backlog. We measured it by setting `targetDelay` to 1450 and `rebufferDelay` to 1400.

We first meant to put B into the viewer. But a viewer that has just joined has seen no earlier save, and the edge has 16. At the edge it also needs no new field, because a Status
already gave the age since a slightly late segment was due. So released viewers gain as well, and join times did not move (p99 of 233 to 234 ms before, 232 to 236 ms after).

## When a cadence ends

The hard part of B is that a late save has two readings. A backlog may follow, or the encoder may have restarted and will stay late for ever. A viewer that keeps the old cadence
for an encoder that is 7 s late plays nothing. We replayed the recorded saves through each rule, and counted the saves that were still over 0.6 s early.

| Rule | Early saves | Bursts of them | Verdict |
|---|---|---|---|
| The previous one: a save that is 0.5 s late starts a cadence | 6,568 | 1,613 | |
| Two late saves at least 1.5 s apart start one | 203 | 84 | A lossy publisher produces such pairs, and then catches up. |
| Two late saves with the same delay, or eight that do not catch up | 22 | 8 | Rejected. An uplink at 1.3 times the bitrate would show nothing for about 50 s after an outage of 20 s. |
| The same, but follow the saves 5 s after the first that is 1.8 s late | 86 | 26 | A second outage often followed one save, and used up the time. |
| The same, but follow them from the fourth such save, not counting bursts | 59 | 19 | **Chosen.** [The protocol](../docs/reference/protocol.md) has the rule. |

Three details came from reading the rule against other cases:

- A channel that starts with a history saves it in one burst, and its first live save can look late. So a cadence counts only once a save has kept it.
- The allowance for clock drift was 5 ms per segment. Over the backlog of a 10-minute outage that is 1.5 s, so it now applies only outside bursts.
- A backlog of more than 16 entries in one update replaced all that the edge knew. The cadence now crosses that gap (`TestCadenceOutlastsBacklogThatReplacesAllRecentEntries`).

## What B costs

Means per viewer without a fault, before and after. Each cell is for the viewers that were playing, and then for those that joined.

| Source | Jumps before | Jumps after | Stall before, s | Stall after, s |
|---|---|---|---|---|
| Regular | 0, 0 | 0, 0 | 0, 0 | 0, 0 |
| One late save | 0, 0.17 | 0, 0 | 0, 0 | 0, 0 |
| Five late saves | 0, 0.91 | 0, 0 | 0, 0 | 0, 0 |
| An outage and its backlog | 2.96, 3.35 | 2.03, 2.32 | 3.5, 2.3 | 3.3, 2.1 |
| The encoder restarts 1.8 to 4 s late | 0, 0.23 | 0.02, 0.26 | 2.4, 1.4 | 2.4, 2.1 |
| The encoder restarts 4 to 12 s late | 0, 0.85 | 1, 1.75 | 7.4, 4.9 | 9.1, 6.9 |
| A backlog of 5 to 10 s at 1.3 times real time | 14.3, 9.9 | 11.2, 8.0 | 6.5, 1.5 | 9.1, 2.6 |
| The encoder runs at 0.7 times real time for 20 segments | 0, 0 | 3, 1.9 | 16.0, 8.0 | 17.8, 11.2 |

So it helps wherever the source returns to its cadence, and costs about one segment where it does not. The first segment after a restart is delivered with a jump to its end.
The viewer could hold that segment until the next save shows which reading is right. We did not build that: it would withhold a segment that the failover promise may need, to save 2 s
after an outage of at least 4 s. After a lasting delay of under 1.8 s, viewers that join within eight segments get the same shorter buffer as those that were playing.

## What A costs

`spillway bench scenarios/stampede.yaml --scale viewers=0.1` has 120 nearly idle edges and 6 shields. These are mean cores in three alternating runs on 4 AMD EPYC cores.

| Streams per edge | All edges | All shields |
|---|---|---|
| One | 0.88, 0.85, 0.90 | 0.067, 0.065, 0.070 |
| Two | 0.88, 0.93, 0.95 | 0.084, 0.091, 0.091 |

It also shortens the worst delay of a segment behind a paused or isolated shield from 0.6 and 0.75 s to 0.3 s, and behind a slow one from 1.3 to 0.9 s.

The first version let the second stream move as freely as the first. In an overloaded region that raised the new connections in a minute from about 55 to about 72, and
`TestSlowRegionCausesFewNewConnections` failed in 6 of 15 runs. The second stream now stays for at least 30 s unless it breaks, which leaves about 2 more connections than one stream needs.

## When the target duration falls

The fault campaign found viewers up to 81 s behind after a publisher's restart. The playhead was the first suspect, but it obeyed its limit: ffmpeg's
outage-long first segment had raised the target duration to 30 s. Ingest now caps that segment by the one listed before it, and lets the first intact segment
replace a damaged one, because an ffmpeg that starts during the outage lists no earlier one.

That still left one entry with the outage's length as its target duration. We started ffmpeg 5.1 seven seconds before its server: video came as one segment of 6 s without the
keyframes at 2 and 4 s, and audio alone as one of 5.87 s in which ffprobe showed no hole. With fMP4 nothing was uploaded at all.

| Source of the first target duration | Verdict |
|---|---|
| The channel's previous one, from the spool or the origin | Not built. A new channel has none, and a new encoder with longer segments would be cut between its keyframes. |
| The minimum, whenever frames are missing | Not built. A copied stream with 10 s between keyframes and a dropped frame in each would become 80% gaps. |
| **The time to the first missing frame, if the missing frames are evenly spaced** | Chosen. They are the keyframes at which ffmpeg tried to upload. Audio is split instead, which loses nothing. |

Video with a variable frame rate or irregular keyframes shows no such pattern. Its long first segment looks like that of an encoder with long segments, and counts as one.

`TestLagFollowsChangesOfTargetDuration` simulates 81 rises and falls. Every viewer that passed the limit jumped, but two faults of the edge made the jump late:

| Edge | Longest time over the lag limit | Cases over 500 ms |
|---|---|---|
| Reports a lower target duration with the next announcement | 2.7 s | 55 |
| Pushes it, as it does an early save | 700 ms | 2 |
| Also allows two transfer starts a second. Four per target duration of 30 s had starved 2 s segments. | at most 500 ms | 0 |

## Holding a save that nobody expects

A viewer that hears nothing cannot tell whether a save has happened. It can stop playing at every silence, which gives up the buffer that a failover needs, or rely on the cadence.
So its jump was still late if a save was over 0.6 s ahead of the cadence while its link, its edge or that edge's shields had a fault. We had called that unknowable.
But the origin knows what it has told the viewers, and it decides when to save.

A replay of 3,568 saves from eight campaigns with many publisher and replica faults found 7 such bursts, besides [those of a wrong rule](due-time.md#the-model). None was over 2 s early.
In some the source caught up after the due times had accepted its delay, and in others the timeline gained up to a segment for good.

A viewer that last heard of entry *n* expects each later entry at that entry's cadence, and is frozen 5.9 s after its due time. So an entry is safe to save from the earlier of those
two times, for every recent *n*, less 400 ms. In the viewer's simulation the encoder got ahead at once. *Late* counts the seeds, of 100, in which a viewer whose edge was silent for 1 to 7 s
broke the limit. The other columns are without a fault: means of 20 seeds, and the longest wait for a segment.

| Option | Ahead by | Late | Jumps | Stall | Longest wait |
|---|---|---|---|---|---|
| Save at once | 0.5 to 2 s | 57 | 1.6 | 0 | 2.0 s |
| | 2 to 6 s | 65 | 2.1 | 0 | 2.0 s |
| | 8 to 16 s | 65 | 3.2 | 0.06 s | 2.0 s |
| Let the live point gain 400 ms in three segments | 0.5 to 2 s | 0 | 8.2 | 0 | 2.0 s |
| | 2 to 6 s | 0 | 27 | 0 | 2.0 s |
| | 8 to 16 s | 0 | 85 | 0 | 2.0 s |
| Hold everything until all buffers have run out | 0.5 to 2 s | 0 | 2.1 | 0.5 s | 5.8 s |
| | 2 to 6 s | 0 | 2.0 | 1.0 s | 5.8 s |
| | 8 to 16 s | 0 | 2.0 | 1.3 s | 5.8 s |
| **Hold each entry until it is safe, and date it by its arrival** | 0.5 to 2 s | 0 | 1.6 | 0 | 2.0 s |
| | 2 to 6 s | 0 | 3.6 | 0 | 2.0 s |
| Not held | 8 to 16 s | 44 | 3.0 | 0.05 s | 2.0 s |

The date is what makes the hold cheap: viewers that hear jump once for each segment that the encoder gains, and the saves follow them. Its price is up to one segment of their buffer for three saves.

The first version held for at most 1.8 s. A larger advance that arrived entry by entry then broke the expectation later, when more of the faults had begun: 70 late seeds against 26.

## What remains

A save that is over three segments early is not held. That takes a source that stays late for long enough to become the cadence, and then catches up at once.
For it the table leaves only bad choices. A hold of everything stalls every viewer and breaks the 5 s of `progress`. A hold of each entry lets the live point run at 1.5 times real time,
so a backlog of a minute would cost every viewer 30 jumps, and stay on one disk for two more minutes. Saving at once costs only the viewers that are cut off at that moment:
they play the rest of their buffer, at most 5.9 s, and jump when they hear.
