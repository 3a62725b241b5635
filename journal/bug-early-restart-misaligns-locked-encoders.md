# An early restart of the primary misaligned a delayed locked standby

- **Found by** a model that tested the core independently, on real processes. It showed in 6 of 48 locked channels of its campaigns.
- **Symptom.** The standby is 12 s behind. The primary stops cleanly after three segments, and runs again 8 s later. Those three played twice, and when the standby later crashed, the channel skipped 12 s.
- **Cause.** The standby's first segment had the input's first timestamps and followed an `EXT-X-ENDLIST`, so it [counted as a new input](shared-timestamp-rewind.md) at once.
  The restarted primary continued the old input, and the origin joins two inputs only after 30 s without a restart.
- **Fix of the skip.** From command version 8 on, if the old input continues live, its session gets the offset on air at once, so a takeover is exact.
- **Failed fix of the repeat.** Such a session on another publisher waited until the primary's end was due, for at most 10 s. That [discarded a second clip](bug-second-locked-clip-is-discarded.md), and was undone.
- **Second failed fix.** The same wait, which only pictures that continue the old timestamps end. It removed the repeat if the primary returned before its end was due, and not otherwise.
  `TestRandomClipsWithEqualTimestampsAreAllAppended` again failed in 153 of 1,000 seeds, 145 of them with a loss, so what ends the wait is not the only cause of those.
- **What remains.** The standby's first segments repeat. Until the primary returns, the origin has the same log as for a second clip with the same timestamps.
  Another model that tested the core found that a crash is enough if both encoders share a publisher, and that a second stream with reset timestamps is hit too: with a standby 3 or 6 s behind, its first two segments played twice in 12 of 12 channels.
  A delay of 1 s, or separate publishers, were exact. That variant has no test of its own. The lasting misalignment that the same model found [had another cause, and is fixed](bug-common-publisher-misaligns-locked-standby.md).
- **Tests.** `TestEarlyRestartOfThePrimaryKeepsItAlignedWithADelayedStandby`. `TestDelayedStandbyRepeatsNoSegmentAtAnEarlyRestartOfThePrimary` is an expected failure.
