# A reported loss erased the replay window

**Found by** three models that tested the origin, its guards and the operator's tools independently.

**Symptom.** A rehearsal's spool or shield, a restore, or one false `known` made all replicas delete saved segments: 20 of 20, 32 of 33, 3 of 3 and 40 of 40.

**Cause.** Entries had to be contiguous, so a loss of more than a retention of gaps expired everything before it. A shield's end named no log, and a channel that continued a rehearsal's numbering believed all of that rehearsal's spools. A replica also kept the shields' answer for later elections.

**Fix.** A loss is stored as its two ends, its first gap and its last 16. The other gaps are computed, so nothing has to be removed. Each end names the log that reported it, and another log's end applies only to a channel without entries. A replica drops the shields' answer at its first quorum.

**Not built.** Comparing durations instead of counts would still delete on a false claim. Refusing the publisher until the old entries expire would keep a channel off air for two hours after the restore of an old backup.

**Cost.** Command version 3 and log format 4; older programs refuse the directory. Older commands keep their rules, and replicas use those while a peer runs the previous release. A replay playlist begins after a very long loss, although earlier segments can still be requested.

**Tests.** `TestLossOfAnyLengthRemovesNoSegment`, `TestEndOfAnotherLogChangesNoChannelWithEntries`, `TestLaterElectionIgnoresTheShieldsEndFromAReplicasStart`, and the stale and foreign ends of `TestRandomFaults`.
