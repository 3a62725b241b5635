# The loss of the oldest spool file left no gap

**Found by** a model that tested the fix independently.

**Symptom.** The oldest file of a backlog was deleted during a restart, as `fsck` does with a corrupt inode. The replay was one segment short, without a gap.

**Cause.** Before the first intact record, only damaged files counted as lost.

**Fix.** If the spool knows the last saved index, every index between that and the first intact record becomes a gap.

**Cost.** None. Nothing in the spool shows that its newest file was deleted, or its oldest one before the first save.

**Test.** `TestDeletedRecordBecomesGap` in `internal/publisher`.
