# Telling a foreign log from a recent one

## Problem

Rehearse with a few restarts, keep one replica's directory, wipe all three, save 30 segments, and start again with that directory in place. At commit 088b3df both
good replicas adopted the rehearsal's log, because its term was higher, and deleted all 30 segments as orphans. Recovery ordered logs by term and index, and that
order means something only within one history. The simulation had never found this, because every disk that it put back came from the same run.

## Options

| Option | Verdict |
|---|---|
| A deployment ID in the configuration or the certificates | Not built. A rehearsal uses the same configuration and secrets. |
| The ID of the log's first command, which the timeline already had | Necessary, but not enough. After all three replicas are restored from a backup, a disk of the abandoned future has the same first command. |
| A hash chain over all entries | Not built. Two logs can be compared only at an index for which both still have the hash, and snapshots discard those. |
| **The first command's ID, and a random ID for each of the last 256 leaders (chosen)** | Histories can only diverge at an election, so this is exact. It costs one entry per election, and is sent only to a replica that is polling. |

We first meant to take the first command of any kind in each term. Replicas that convert version 1 have their snapshots at different indexes, and would
have disagreed on which command that is. An explicit command avoids it.

## What to do with the foreign disk

Refusing to start is simple, but leaves the origin with two copies until somebody acts. Overwriting is wrong when the majority is the mistake, for example with two
old disks and one current one. So the replica archives its directory with hard links, which takes no space and no copying, and then continues as an empty one.
The file table needed no change: the old files become orphans and are unlinked from `segments/` as usual.

With two conflicting logs and an empty third, nothing decides, and all three wait.

## A wrong guess

A foreign log can also have a higher term and no committed lineage. We wanted to call any log foreign that is "more recent" and yet ends before another's commit
index. That happens legitimately (figure 8 of the Raft paper): a deposed leader has a short log of a middle term, while a follower is catching up on committed entries of
an older one. Archiving on that evidence would have discarded an intact disk. Such a log is now merely *behind*, which is always true, since it lacks a committed entry.

## Readiness

The same review found a replica that stayed ready after its directory was moved away. Readiness was a flag that the tick set, and a replica that cannot write
drops its ticks, so the flag froze at its last value. It is now computed for each request. A test write every second finds a failed disk without an upload; before, a failure was
forgotten after 3 s, and the replica offered itself again.
