# Both publishers discarded the same segments

**Found by** a model that tested the origin independently.

**Symptom.** The primary's uplink narrowed, and the standby took over. Three of 24 segments were in no replay, and there was no gap.

**Cause.** A standby discarded all waiting records when the other publisher saved any entry, even one of older media.

**Fix.** It discards [by source time](bug-stale-backlog.md).

**Cost.** A standby's spool grows as far as the primary is behind.

**Test.** `TestTakeoverRepeatsAtMostOneSegmentAndLosesNone` and `TestLateSourceCoversOnlyItsOwnContent` in `internal/publisher`.
