# Encrypted segments that differed only in their query got false gaps

- **Found by** a model that tested the write path independently.
- **Symptom.** A stream of 20 s had 42 s of gaps.
- **Cause.** `findClock` matched the one listing of their path with the oldest segment.
- **Fix.** It matches the newest.
- **Cost.** None.
- **Test.** `TestEncryptedSegmentsThatDifferOnlyInTheirQueryAreCarried`.
