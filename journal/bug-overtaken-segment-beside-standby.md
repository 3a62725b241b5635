# An overtaken segment was lost beside a standby with equal bytes

- **Found by** a model that tested ingest independently.
- **Symptom.** After a pause of the publisher, renditions had gaps without any takeover or error. Both encoders used the same names and source file.
- **Cause.** In the backlog, the overtaken segment continued the standby's run and was held. The standby's own copy was then discarded as a repeat of it.
- **Fix.** A copy of a segment that the encoder on air has skipped is no repeat, and fills its gap.
- **Cost.** None known.
- **Test.** `TestOvertakenSegmentIsSavedBesideAStandbyWithEqualBytes`.
