# A takeover lost a short segment

- **Found by** a model that tested the publisher independently.
- **Symptom.** The primary was 1.3 s late, and crashed before a segment of 0.8 s.
- **Cause.** The standby had produced that segment by the saved source time.
- **Fix.** If the saved entry is longer, a short segment counts as ending when one of its predecessor's duration would.
- **Cost.** Two short segments in a row can both be repeated.
- **Test.** `TestTakeoverBeforeAShortSegmentKeepsIt`.
