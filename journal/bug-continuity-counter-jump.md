# A jump of a continuity counter lost two segments

- **Found by** a model that tested ingest independently.
- **Symptom.** At 59.94 frames/s, two intact segments were gaps.
- **Cause.** The next segment had to start at or after the previous end, which is rounded.
- **Fix.** The comparison allows 50 ms.
- **Cost.** None.
- **Test.** `TestJumpOfAContinuityCounterLosesNoSegment`.
