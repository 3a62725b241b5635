# The live stream's end or outage disturbed Chromium's replay

**Found by** a model that tested the fix independently.

**Symptom.** When the stream ended, a replay 50 s behind jumped to the last 6 s. During an encoder's outage it stalled every 8 s, and skipped segments.

**Cause.** [The playlist that follows the clock](bug-chromium-replay-jumps-to-live.md) became complete at the end, and the player skips to the last three entries. Its reloads also waited for a new live entry, which they did not need.

**Fix.** A stream that ends after the join still follows the clock. A reload behind the live point waits for the playhead instead.

**Cost.** None known.

**Tests.** `TestReplayOfChromiumFollowsTheClockWhileTheLiveStreamIsLateOrHasEnded`.
