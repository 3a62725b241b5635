# When the origin loses entries

## Problem

`spillway recover` was added beside the protocol, and the simulation never ran it. At commit 4d16799:

| Steps | Result |
|---|---|
| Suspend C, lose B's disk, recover without B | Both survivors were ready with 560 of 600 segments on one disk. |
| Suspend B, recover without C, later stop B, wipe A and start C | C's disk still held B's suspension, so A and C continued without the only current log. |
| Stop C for 70 s, lose A and B, recover with an empty A | No warning. 35 sequence numbers got a second segment, and viewers froze for 69 s. |
| Restore all three disks | Numbers were used again. |

## Who can know that numbers were used?

No replica can: a restored disk is a correct earlier state. Something outside the origin has to remember.

| Option | Verdict |
|---|---|
| Skip numbers by the wall clock after every start of all replicas | Not built. Each power loss would leave gaps, and a backlog is saved faster than the clock runs. |
| A new timeline ID | Not built. Edges then end every session, the numbers still repeat, and a restore is still not detected. |
| The publisher's spool keeps the last end of each channel, and every upload carries it | Chosen. It is exact, and costs one small synced file after each acknowledgement: the median upload took 36.0, 32.8 and 32.8 ms against 32.2, 32.3 and 29.8, alternately on 4 cores. It fails if the publisher is lost with the replicas. |
| Shields push their ends to a replica without a quorum | Not built. The first upload could precede the push. |
| A starting replica asks the shields, and uploads wait for that | Built too, and later replaced: see [the lost takeover](#a-lost-takeover). |

The log has one new rule: entries up to a known end which it lacks become gaps. An end has the media time and the count of
discontinuities too, so playheads continue.

**A spool from elsewhere.** The first form believed every spool. A standby whose spool came from a rehearsal, or from before a wipe, then took the lease of a running channel and filled it with gaps.
If it was more than the retention ahead, it also expired the whole replay window. The end now names its timeline, and that of another timeline applies only to a channel without entries.
That alone failed 1 of 2,100 seeds, in which a backup from before a wipe was restored. A channel therefore keeps the ID of the timeline that it continues.

**A second cause of the freeze.** The feed's position was the log index, and relays keep the highest that they have seen. After a loss they would pass on nothing until the index had caught up,
even if only clock steps were lost. The position is now the index plus the latest save time. Sending the whole window on every connection would have needed no clock, at 16 entries per channel each time.

**The lease.** In the first end-to-end run a viewer had its next segment 4.99 s after the command: 0.9 s for the command, 2 s for a new synthetic publisher's first segment, and 2 s for the lease
of a publisher whose later entries were lost. A loss now ends the lease: 3.2 s (`TestViewersPlayAgainAfterLossyRecovery`, one run each on a busy machine).
Under the race detector on saturated cores that became 5.3 s. The synthetic publisher now counts its wait for the origin towards those 2 s, as an encoder would.

## The command

We first designed generations, in which the survivors' log always wins. That can lose segments that the returning replica helps to save *after* the command, although no disk was lost.
The chosen form stays plain Raft whenever both disks are intact. It only waives one answer, and raises the term to the wall clock in milliseconds, because an earlier incarnation
may have voted in a term that only the absent replica knows. If a disk was not intact, the absent replica is on another branch; the survivors tell it so, and it restarts and archives its log.

The revived suspension looks, to A and C, exactly like a case that had a test: both members of a pair restart, one with an empty disk. One of the two had to go. Two restarted replicas now continue
alone only if both disks hold the suspension. Trusting only a running partner would also exclude an old backup of A together with C's abandoned disk, which are two lost disks. But then
every power loss beside a dead replica would need an operator.

## Why a suspended replica cannot replace a failed one

`TestRandomFaults` once required progress under a permanent fault from the moment at which all three replicas had recovered. It was later changed to wait for the readmission. With the old condition,
8 of the first 2,100 seeds fail, and no protocol can pass them. Suppose that C is suspended, B is cut off, and A and C continue. Let A then return with an old disk while C is cut off. A and B see exactly
what they would see had C never come back, and in that case they must continue, or a restart beside a dead replica is an outage. One lost disk would lose saved segments.

The test starts the fault at the old moment again. If a suspension is in force then, and publishing stops, the operator's command must restore it without `--accept-loss` and without a loss. That seed then also runs the unaided phase.

## What the simulation found

The operator runs the command at random moments, with late or lost requests, and restores all disks. The checker allows a gap only for a number that was saved before an accepted loss with a lost disk, or before a restore.
A replica that runs while it is given up with a loss is cut off from publishers and shields until it has a quorum; the manual requires stopping it.

| Seeds | Finding | Change |
|---|---|---|
| 7 of about 900 | A suspended survivor won the election, the abandoned replica returned, and nobody readmitted the leader. | A leader readmits itself. |
| 1 of 10,000 | All three restarted before one survivor knew that the new branch was committed, and waited on a conflict. | Its uncommitted entries count for that branch. |
| 3 | The checker expected files that only lost disks held, and dated an entry by a later replica. | Errors of the new checks |
| 1 of 2,100 | The checker missed an entry that only cut-off replicas had published, and rejected its later acknowledgement. | It checks those entries when the replica has a quorum again. |

## A standby's end inside the lost entries

Seed 55 gave one number two segments. A trace of every append showed why:

1. Replica 2 led term 4 with the channel at 54. The others saved up to 62 in term 5, and were lost.
2. Replica 2 still led its term, and appended the standby's 62, whose known end was 61. Its answer from the shields dated from its start.
3. The lossy recovery committed that tail. The upload turned 57 to 61 into gaps, which ended the lease, and took 62.

The wrong assumption was that an upload ahead of the log proves a loss and states its end. The replica may only be stale, and a standby's end is a lower bound.

| Option | Verdict |
|---|---|
| Hold back uploads that are pending at the command, or drop proposals of earlier terms | Both built. The seed still failed, because the upload was already in the log. |
| Refuse the upload that reveals a loss | Not built. The tail held it three times, and the second copy would be saved. |
| Keep the lease after a loss | Not built. It costs the 2 s above, and the lease may be the wrong publisher's. |
| Discard the uncommitted tail at the command | Not built. A follower's tail can hold acknowledged segments, so intact disks would lose them. |
| An upload ahead of the log waits for a read index, and then for the shields' ends, which are fetched once per term | Built, and last in 0427d1a. It left the next case open. |

`TestStandbyUploadTakesNoLostSequenceNumber` has that case, an upload pending at a follower, and a survivor that missed the command. With that rule 9,999 of 10,000 seeds passed.

## A lost takeover

Cut off the leader, and let it append the primary's upload of 2. Let the standby take over and save its own 2 at the others. Lose both, and recover: the primary's 2 was committed.
That upload was never ahead of its log. No seed found it. With the fix disabled, cutting off a random publisher together with a replica found it in 0 of 400 seeds.
A fault that cuts off the leader with the lease's holder, and then loses the others, finds it in 2 of 300.

The wrong model was to check *uploads*. It needed three queries of the shields (at a start, at the command, and when an upload was ahead), and could not see an upload that was already in the log.
What needs the check is the *log*, once, when it gets a leader. Every loss passes through the start of a replica that has lost its disk, and no quorum forms without such a replica.

| Option | Verdict |
|---|---|
| The recovering replica appends the gaps itself, in a new term | Not built. It would be a leader without an election, and could overwrite what the other two commit meanwhile. |
| The winner of the election truncates its tail, and campaigns again | Not built. It takes up to three elections, and a voter may know more of the tail to be committed. |
| Every tail becomes gaps after `--accept-loss` | Not built. It needs no shield, but loses acknowledged segments although both disks are intact. |
| Every leader asks the shields | Not built. One dead shield would add 1 s to each failover. |
| A replica asks once before it votes, the vote carries the answer, and the first entry of the term applies it | Chosen |

A shield reports the save time of its newest entry, which tells two uploads of one number apart. If the log holds that entry, nothing changes. The answer predates the election, so the
entry of an intact log is always found, and the rule cannot lose a segment by mistake. The answer has the feed's position too, which thus rises even if the lost replicas' clocks were hours ahead.

Each part has a test that fails without it:

| Part | Test |
|---|---|
| Inherited entries that became gaps are neither published nor acknowledged. | `TestLostTakeoverReusesNoSequenceNumber` |
| The vote carries the answer. | `TestStandbyUploadTakesNoLostSequenceNumber` |
| A follower applies nothing inherited until it has synced the term's first entry. | `TestFollowerAppliesInheritedEntriesOnlyWithTheFirstEntryOfTheTerm` |
| A replica ends the term unless both peers had recovered. | `TestPausedLeaderReusesNoSequenceNumberAfterTwoLostDisks` |

The first form turned the whole tail into gaps. Seed 3670 rejected that, because the last of them was a number that had never been saved. The gaps now end where the shields do.
Seed 4506 found that a follower with a slow disk still published the tail, because Raft hands over committed entries only as far as they are synced. We had assumed that the commit index was enough.
Seeds 1 to 10,000 then passed, but 11235, 12573 and 14342 did not. A gap counted as the shield's entry, and a spool's end later in the same tail had made that gap. A gap no longer counts.
Entries are now revised in place instead of being removed, so that a second check of the same loss can free no number.

The cost: a shield that does not answer delays a restarted replica's vote by 1 s. Before, it delayed only the uploads to that replica.

## Why a witness is necessary

We looked for a model without shields and spools: numbers reserved ahead, a bound by elapsed time, or a recovery epoch in the number.

**Proof.** Take backups when the channel ends at n. In run P, the power then fails, and returns at time t. In run R(k), k more segments are saved, the backups are restored at t, and every
shield and spool that saw those segments is lost or silent. From t on, the replicas have the same disks, clocks and messages in both runs. In P they must continue, say at number m, because a dead shield
or publisher must not stop the origin. So they continue at m in R(m - n) too, where m is already used. `--accept-loss` with one stale and one empty disk is the same: the stale disk is the backup.

The only way out is to make R(m - n) impossible, with a jump after *every* start of all replicas:

| Bound | Why not |
|---|---|
| Numbers reserved ahead | Two replicas must continue without the third for ever, so they renew the reservation, and the stale disk or backup does not know it. |
| Elapsed time over the shortest duration | Clocks step by hours, and a history or backlog is saved hundreds of times faster than real time. |
| An epoch, such as a multiple of 2^32 | Two restores of one backup choose the same epoch, unless it comes from a clock, or is random and so not ascending. An HLS playlist numbers its segments by position, so it cannot span the jump: each power failure would take the replay window from stock players. |

So the promise is as strong as it can be for shields: one that answers is enough. A spool speaks only when its publisher uploads, and the origin cannot wait for a publisher that may be dead.

## Seed 2857

At 0427d1a it reported "archived an intact disk". A lossy recovery gives up B, and A and C start a branch without segments. A restarts before it has synced that commit index.
A second `--accept-loss` gives up C, and A adopts the longer log of B. C returns and archives its branch.

A model that wrote neither the code nor the check judged the check wrong, and a second one accepted the correction. Two branches were committed, so one disk has to be archived, and the operator had given up C's. The check allowed that only
if a survivor had lost its disk. B's disk lacked committed entries, which is what "lost" means, and the fault injector already counted it so. The alternative, to wait, would turn a recovery of every segment into an outage.
The check now allows the archive in that case. It still allows no lost segment there, and no archive after a command whose survivors were both current.

## Seed 19480

It is the only failure of seeds 1 to 25,000. While B is suspended and cut off, a file of C is corrupted. A is wiped 0.3 s later, before any read has found the damage. A recovers without that file,
and B is wiped too. The fault injector does not count a corrupt file as a lost disk, so it exceeded one disk at a time. We changed neither the injector nor the check.
A [now stays not ready](bug-ready-without-a-segment.md) until B returns.

## Why two restarted replicas wait if one is empty

`TestBothRemainingReplicasRestartTogether` once required X to continue with an empty Y, when X's disk holds the suspension of a silent Z. That is unsafe. Let X crash with that same disk, let Z return, and
run `recover --without X`, which needs no `--accept-loss`. Y and Z save more segments. Then Z stops with an intact disk, Y is wiped, and X starts. X and Y have the same disks and messages as in the test,
so they would continue, and Z, with the only copy of acknowledged segments, would be outvoted. The command cannot write to X, and a lease on the suspension would need a clock that survives a power failure.
So one of the two runs must wait, and it cannot be known which. `TestAbandonedDiskDoesNotOutvoteTheCurrentLog` is the second run. With both disks intact, the test still needs no operator.

## Seeds 27178 and 27250

These were the two failures among seeds 20,001 to 30,000 with candidates.

- **27250 was the system's.** After `recover --accept-loss`, one survivor restarted with the new branch on its disk, but without its commit index. The other survivor was silent, and the abandoned replica returned.
  Both disks still named the silent one as suspended, so they recovered without it, and the longer old log overwrote the new branch. Segments that the survivors had acknowledged could have been lost.
  A log with a later term that lacks the other's committed entries now counts as a branch, and the third replica must answer.
- **27178 was the checker's.** A restore made a held candidate missed media, and forgot its session. Its publisher had lost the reply, and repeated the upload after 14 s, with a retention of 5 s.
  The second copy was never retained beside the first. The checker now allows that case alone: missed media, after a loss, whose earlier entry has expired.
  A second model reviewed this. The exemption also covered candidates from after the loss, whose sessions are known, so it now requires an earlier one.
  It found `hasBranchedFrom` sound: it is the case that `isBehind` decides against the later term, and it only makes a replica wait for one more answer.
