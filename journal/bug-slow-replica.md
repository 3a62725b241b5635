# One slow replica stalled the broadcast

**Found by** three models that tested the origin, delivery and a record of viewers independently.

**Symptom.** With one replica's link at 20 Mbit/s for a channel of 17 Mbit/s, saves were up to 17 s late, and 6 viewers lost 36 segments. A replica that was short of CPU time made viewers wait 6.4 s.

**Cause.** The publisher, the followers and the shields all judged a replica by small messages, which still passed. Every file also passes through the leader.

**Fix.** Each of them now compares real transfers.

- The publisher repeats an upload at another replica after half of its media duration, and stays with the faster one. The second attempt also completes the first, so it counts as faster if it takes half the time, even if it answers later.
- A leader hands over if it copies a file four times as slowly as its peer does from the same source.
- A shield avoids a replica for 30 s once its fetches have been overtaken twice.

With the leader's link at 3 to 20 Mbit/s, one save was 1.6 to 2.1 s late, the others at most 0.2 s, and no viewer froze (five runs).

**Failed attempts.** With only the publisher's change, the slow replica stayed leader. Saves were up to 7.2 s late, and 6 viewers froze for 40.5 s in total.
At first, a publisher's first uploads were repeated too. On a narrow uplink, its standby could then go on air before it. An upload that keeps up with real time at a steady pace is now repeated only once a minute.

**Cost.** If the publisher's own uplink is narrow, a second attempt wastes bytes. It runs one at a time, and backs off for up to 32 times the upload's duration. Peer reports have one more field; a leader does not compare itself with a peer that omits it.

**Test.** `TestUploadsLeaveASlowReplica` and `TestHedgeWinsIfItCompletesTheFirstAttempt` in `internal/publisher`, `TestLeaderThatCopiesSlowlyHandsOver` in `internal/origin/replica`,
and `TestShieldAvoidsSlowReplicaThatPassesHealthChecks` in `internal/distribution/relay`.
