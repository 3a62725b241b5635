# The spool lost segments without a gap

**Found by** a model that tested the origin independently, and models that audited the documents.

**Symptom.** After one flipped bit in a file's header, the timeline was 2 s short under contiguous numbers. A full or failing spool had the same effect, and could lose the end of a stream.

**Cause.** The record was dropped, and its successors were renumbered.

**Fix.** A missing index or damaged file becomes a gap with its neighbour's tracks. A submission that cannot be written waits in memory as a gap, and the next record counts such gaps for a restart. An end may exceed the limit by 1 MiB.

**Cost.** A damaged last file always becomes a gap, even if it held a late rendition or the end. Gaps that no record followed [did not survive a restart](bug-spool-gaps-lost-in-restart.md).

**Test.** `TestRecordWithDamagedHeaderBecomesGap`, `TestSubmissionThatIsNotSpooledBecomesGap` and `TestStreamEndsWhileSpoolDiskFails` in `internal/publisher`.
