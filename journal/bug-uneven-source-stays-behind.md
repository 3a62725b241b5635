# A takeover lost or repeated as much as the source had once paused

**Found by** a model that tested the fix independently.

**Symptom.** The source of two encoders paused for 12 s. If the standby's encoder delivered every second segment 0.5 s late, a later takeover lost 5 segments. If the primary's did, it repeated 7. The previous release lost none and repeated one.

**Cause.** A late segment [keeps its source's cadence](bug-stale-backlog.md) until one interval is within 5% of the segment's duration. No interval of such an encoder is, so its segments counted as 12 s old for good.

**Fix.** The pace also counts as real time if two consecutive delays repeat those of up to 16 segments before. The least delay of that period is then time that the source has skipped.

**Cost.** The error lasts until one period and two segments have followed the pause.

**Test.** `TestUnevenSourceThatSkipsTimeLosesNothingInATakeover` in `internal/publisher`.
