# A takeover ignored the lag that an encoder gained after a discontinuity

- **Found by** a model that tested the core independently.
- **Symptom.** The primary's encoder fell behind from a discontinuity on, or through a restart of its publisher. The takeover lost three segments without a gap. A slow standby repeated four.
- **Cause.** All delay up to the next real-time interval counts as time that the source has skipped, also the delay that arises after the discontinuity.
- **Failed attempt.** Only the least delay since the discontinuity or pause counted as skipped, and the rest as lag. A model that tested the change independently showed the twin case: a standby's encoder misses 2 s of input four times from a discontinuity on, and is then live. The dropouts became permanent lag, and a takeover lost two segments without a gap. The change was reverted.
- **Still open** (`takeover-misjudges-encoder-delay`). Arrival times [do not separate](bug-takeover-misjudges-encoder-delay.md) a slow encoder from one that drops input. Without the discontinuity, the same dropouts count as lag, and a takeover loses three segments.
- **Test.** `TestEncoderThatFallsBehindAfterADiscontinuityKeepsItsLag` is expected to fail. `TestTakeoverByAStandbyWithInputDropouts` passes with the discontinuity, and is expected to fail without it.
