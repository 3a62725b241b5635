# The stricter campaign reported four kinds of false violation

- **Found by** a model that tested the fixes independently.
- **How it showed.** Seed 502 failed `continuity` for two mobile viewers, `live_lag` for a page, and `bystander` for two steered HLS players. The record shows that all behaved as documented.
- **Cause.** A skip with the reason `end` counted as a gap only in the mobile callback, not in the playlist. A segment that left the playlist during a background counted as lost. A frozen page's jump was ignored, because it has no target. The HLS model gave up a held playlist after 10 s, where hls.js waits 20 s.
- **Fix.** `end` is checked like a gap, so it must have no media. That segment counts as missed. A page's jump counts by its distance. The model has both timeouts of hls.js.
- **Cost.** None.
- **Test.** `TestMobile`, `TestJumpOfAFrozenPageCountsByItsDistance`
