# Restarting a replica beside a dead one

## Problem

A replica cannot tell an old disk from a current one, so it needed answers from both peers at every start. With one replica dead, a clean restart of a second froze
every live viewer until an operator acted. After a restart of all nodes without the third, no saved segment could be read.

## Options

| Option | Verdict |
|---|---|
| Trust the disk after a clean stop, by a marker file | Not built. A backup of a stopped replica contains the marker, and that is the usual kind of backup. |
| Let the peer remember the log position of the clean stop | Not built. It does nothing for a crash or an old disk, and the peer's memory must survive its own restart. |
| Remove the dead replica with Raft's membership change | Not built. The library applies a change when it is committed, restores it from snapshots, and we already use it to reset a follower's progress. |
| **Commit a suspension, and ignore that replica's responses (chosen)** | Dropping messages cannot break Raft, so only recovery needs a new argument. It is in [the package comment](../internal/origin/replica/doc.go). |

The two directions are not symmetric. A suspension must bind a leader as soon as it is in the log, and a readmission only once it is committed. Otherwise the readmission could
be committed by the returning replica and one survivor, and the other survivor's log would still say that it may recover alone.

**Files.** Log matching puts all earlier entries on both survivors, but not their files: a follower takes committed entries without them. If the dead replica held the second
copy, a survivor with an old disk could never finish its repair. The leader therefore waits until both survivors have had every file up to the last index that the absent replica can have acknowledged.

**The delay.** Suspending a dead process costs nothing, since it needs both peers to start anyway. Suspending a replica that is only cut off costs an outage if a survivor
dies before the partition heals. The two look the same, so we wait 20 s, and not at all when a survivor is about to stop cleanly. We did not tune that value.

**Voting before the files are copied** would make the pause independent of the disk's age. We kept the rule that a replica catches up first, so an empty disk pauses publishing for as
long as the copy takes.

## Results

`go test ./internal/origin -run '^$' -bench BesideDead -benchtime 1x`, on 4 cores of a shared machine, one run. The figure is the longer of the two survivors' times from the start of the
process to the next acknowledgement, with one full-size channel.

| Disk | Pause |
|---|---|
| Intact | 0.79 s |
| One minute old | 1.34 s |
| Empty, with about 80 s of stream to copy | 2.15 s |

Of that, 0.5 s is a deliberate wait for the suspended replica. If it does run, its answer protects even against the loss of both other disks.

## Does each rule matter?

Each row removes one rule, and runs the package's tests with 150 seeds.

| Rule removed | Failing seeds | Failing scripted tests |
|---|---|---|
| Logs are compared by lineage | 67 | 4 |
| The lineage includes each leader | 0 | 1 |
| A suspended replica does not count | 0 | 2 |
| A suspension binds from its append, and a readmission from its commit | 0 | 2 |
| Both survivors have all files | 0 | 1 |
| A replica trusts its own suspension only if its log is the more recent | 0 | 0 |

The last rule is enforced twice: a replica that is behind copies its peer's log first, and then finds the readmission. Random faults catch none of the suspension rules in 150 seeds, because
a violation needs three faults in order. The scripted tests carry that weight.

## What the simulation found

The first 4,000 seeds had 8,774 suspensions, 1,702 recoveries without the third replica and 2,872 archived disks. Two seeds failed.

- **Two votes in one term.** This is older than suspension; the longer outages merely reached it. A candidate sent its requests before its own term was synced, and crashed. A voter
  then lost its disk, and none of the three remembered the term. The first vote could never have counted, so we could have excused it in the checker. We made the candidate sync first, which keeps
  the argument simple and adds one sync to an election. The campaign timeout now doubles once more, so that disks as slow as before still elect a leader.
- **No progress under a permanent one-way partition.** The test began the partition 30 ms after the last replica had recovered, while a suspension was still in the logs, uncommitted. That is the known
  price of the design, and not a fault of the code. The status now names a replica as suspended from the moment at which it is ignored, and the test waits for the readmission before that phase.

After both changes, 10,000 seeds passed, with 21,891 suspensions, 4,388 recoveries without the third replica and 7,248 archived disks.
