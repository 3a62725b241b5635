# An edge skipped a file that had been copied back

- **Found by** a model that checked the origin's fixes independently.
- **Symptom.** A replay 15 s after the repair still skipped the segment.
- **Cause.** The edge cached "lost" for as long as a segment.
- **Fix.** It does so for 1 s and 16 times the duration of the request. A fixed short time could expire while a viewer still waits for the next lower rendition.
- **Cost.** Up to one request per second for a lost file that viewers ask for.
- **Test.** `TestLostSegmentIsSentSoonAfterItsFileIsRestored`.
