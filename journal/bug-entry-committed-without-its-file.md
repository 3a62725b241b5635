# An entry was published without its file

**Found by** a model that read the replica's code.

**Symptom.** If an upload's only copy was corrupted before a peer had fetched it, viewers saw an entry that nobody could serve.

**Cause.** Raft cannot remove an appended entry, so it was committed to unblock the log.

**Fix.** The leader removes it as it does [with full disks](bug-full-disks-stop-expiry.md). An entry that a peer holds, or that is found in a log after all replicas have restarted, may have been acknowledged. It is still committed, and its file is [reported as lost](bug-lost-segment-reported-as-expired.md).

**Cost.** One election.

**Tests.** `TestCorruptOnlyCopyOfUncommittedEntryDoesNotBlockTheLog`, `TestCorruptOnlyCopyInARecoveredLogDoesNotBlockIt`.
