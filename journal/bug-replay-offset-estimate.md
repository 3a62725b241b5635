# A replay by offset was refused, or started elsewhere

**Found by** models that tested the clients and delivery independently.

**Symptom.** With segments longer than the target duration, offsets inside the window ended with `ErrOutsideWindow`. With shorter ones, a replay started 10% late.

**Cause.** The edge divided by the target duration, took an expired estimate for the answer, and stopped after 8 estimates. The limit for a resuming viewer's lead made the same assumption.

**Fix.** The relay tries one estimate, and otherwise searches backward. The lead uses the mean duration of the recent entries.

**Rejected or wrong.** The origin's `FindEntry` needs a quorum, so replay by offset would have stopped without one.

**Cost.** With irregular durations, a few shared lookups that together can span the window.

**Tests.** `TestReplayStartsAtOffsetWithSegmentsLongerThanTheTarget`, `TestPositionIsFoundWithIrregularDurations`, `TestResumeWithinTheLeadIsAcceptedWithShortSegments`.
