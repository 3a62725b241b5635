# The origin waits for an operator after two crashes (a limit)

- **Found by** the origin's random fault test.
- **Symptom.** Replicas A and B crash together, and only A returns. A and C save nothing until `spillway recover`.
- **Cause.** A cannot vouch for its own disk, and B may hold the only other copy of a saved segment.
- **Why no fix keeps the other promises.** Compare two runs in which C hears nothing from time t on. In the first, A and B crash at t.
  In the second, C is cut off at t, A and B save segment n, and A restarts with its disk from t while the partition moves to B.
  A and C then have the same disks, clocks and messages in both. If they continue in the first, they give n another segment in the second, where only one disk was lost.

| Way out | Why not |
|---|---|
| A and B need C's consent to save without it | One dead replica would stop the origin. |
| They first record that they continue without C | That record is only on A and B, and the old disk lacks it. |
| A proves its disk current by an inode number, a change time or a marker | A snapshot of the volume restores those too. |
| A shield or the spool vouches for the end | The one that saw n can be on B's side of the partition. If it answers, it shows the loss but cannot undo it. |

- **Test.** `TestOneOfTwoCrashedReplicasWaitsForAnOperator` is the first run. It requires the wait, and that `spillway recover` then loses nothing. `TestOldDiskWaitsForTheOnlyOtherCopy` is the second.
  `TestPublishingResumesWhenOneOfTwoCrashedReplicasReturns` is an expected failure.
