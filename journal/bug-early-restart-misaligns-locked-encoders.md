# An early restart of the primary misaligned a delayed locked standby

- **Found by** a model that tested the core independently, on real processes. It showed in 6 of 48 locked channels of its campaigns.
- **Symptom.** The standby is 12 s behind. The primary stops cleanly after three segments, and runs again 8 s later. Those three played twice, and when the standby later crashed, the channel skipped 12 s.
- **Cause.** The standby's first segment had the input's first timestamps and followed an `EXT-X-ENDLIST`, so it [counted as a new input](shared-timestamp-rewind.md) at once.
  The restarted primary continued the old input, and the origin joins two inputs only after 30 s without a restart.
- **Fix.** From command version 8 on, such a session on another publisher waits until the primary's end is due, for at most 10 s. If the old input continues live after that, its session gets the offset on air at once, so a takeover is exact.
- **Cost.** A new input that begins on another publisher, with the first timestamps of one that has just ended after under 30 s, goes on air up to 10 s later.
- **Limit.** If the primary stays down for longer, the standby's first segments still repeat. Until then, the origin has the same log as for a second clip with the same timestamps.
- **Test.** `TestEarlyRestartOfThePrimaryKeepsItAlignedWithADelayedStandby`.
