# Due time: compute it once, at the origin

## Problem

[Early saves](early-saves.md) made the edge estimate each encoder's cadence. The viewer estimated the live point again, and steering needed the same number
to send a first part. Three estimators that start from different histories disagree, and a viewer that moves between them jumps.

## Where to compute it

| Option | Verdict |
|---|---|
| In the publisher, on its monotonic clock | It cannot see the time from its upload to the commit. Hung disks, which caused most early saves, delay exactly that. |
| In the replicated state, from the command's wall-clock time | We wrote this down first. The time is taken before the commit, so it has the same blind spot, and a step of any replica's clock would look like lateness. |
| In the replicated state, from the log's clock | That clock stops while there is no leader, which is when saves are late. |
| **In each replica's feed window, from the time at which it applies the entry** | Chosen. It is the clock that already gives the saved time, the feed carries both as ages, and the log's format is not involved. |

Replicas can differ by their apply delays, as their saved times already do. A replica that restarts begins with the 16 entries of its window.

## The model

The old rule had six constants, two counters and a flag. The new one is a sliding minimum of "save time minus media time". A minimum follows an early save at once,
ignores a late one, and tracks clock drift without an allowance. Leaving bursts out of the samples also covers a channel that starts with its history, which had needed the flag.

The origin knows one thing that the edge's rule did not use: a discontinuity. An encoder that restarts 7 s late has no backlog, so its first save sets the new cadence.
Before, that segment reached viewers with a jump to its end.

That rule was wrong for most discontinuities. A publisher's restart is one too, and its first entry is the beginning of ffmpeg's backlog. In two campaigns of publisher and replica faults,
109 of 1,028 saves were over 0.6 s early, in 19 bursts. Each of the 14 that we read followed such an entry, and a replay without the rule left none.
Ingest now marks the first entry of an encoder that it saw restart or take over, and only that entry sets a cadence. With that and [the hold](early-saves.md#holding-a-save-that-nobody-expects), the same seeds had none in 1,401 saves.

We guessed that this would make the rule for two steady late saves unnecessary, and removed it. It had to come back when the edge's own estimator was deleted, because a source
can also become late for good without a discontinuity, and the sliding minimum alone then costs a second segment.

## A replica that catches up

Viewers of whole segments jumped by about 100 ms in `origin-faults.yaml`, and we had [blamed the leader's region](playhead.md#the-margin-below-the-limit). The history of a run showed otherwise:
44 of 60 live viewers jumped at 13 to 16 s, while saves were slower than any that they had joined by, and none when saves became fast again. The first replica had restarted at 8 s.
It dates the entries that it missed by the proposer's wall clock, which is read before the commit. Its samples were early by the commit's duration, and a minimum keeps an early sample.
An election does the same on all three replicas.

| Option | Verdict |
|---|---|
| Take no sample from such an entry | Not built. After a restart of all three replicas, their backlog would set the cadence. |
| **Add 400 ms to the proposer's time** | Chosen. A late sample loses to the next measured one, and this one is not late enough to break the lag limit. |

`spillway bench scenarios/origin-faults.yaml --whole-segments --fixed-speed` then had no jump and a stall ratio of 0 on seeds 1 and 2, on 6 vCPUs. The run before had 0.0007, and was invalid for lack of CPU time.
So were three more runs after, with 0.00002, 0.0008 and 0.23. In such runs the saves themselves vary: a viewer that joins during eight slow ones still jumps when they become 100 ms faster.
