# Segments that were skipped during downtime left no gaps

- **Found by** a model that tested ingest independently.
- **Symptom.** An encoder dropped its uploads while the publisher was down for 10 s. The timeline had a discontinuity, no gaps, and none of their tags.
- **Cause.** A new process did not know where the previous one had stopped.
- **Fix.** It continues from the saved position, and reserves slots as it does for a lost upload. Each gap states its age, so the publisher discards it if a standby has saved that time.
- **Cost.** An older copy of the spool yields gaps for time that is saved, which the publisher must discard as well.
- **Failed attempt.** Gaps that were submitted without slots could take neither a late file nor a waiting cue.
- **Test.** `TestSegmentsSkippedDuringDowntimeBecomeGaps`, `TestEncoderThatRestartsDuringDowntimeGetsNoGaps`, `TestOlderCopyOfTheSpoolAddsNoGapsForSavedTime`.
