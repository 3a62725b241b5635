# A crash after an initial burst stranded accepted segments

- **Found by** a model that tested the origin independently.
- **Symptom.** After a burst of 12 segments with a playlist of 5 and a crash, the first 7 were unplaced.
- **Cause.** Only the newest playlist was stored beside the waiting segments.
- **Fix.** The last version that has listed each is stored too, if it has at most 32 KiB.
- **Cost.** No further write: those versions are only deleted later.
- **Test.** `TestCrashAfterAnInitialBurstLosesNoSegment`.
