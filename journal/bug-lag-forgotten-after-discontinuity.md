# A takeover ignored the lag that an encoder gained after a discontinuity

- **Found by** a model that tested the core independently.
- **Symptom.** The primary's encoder fell behind from a discontinuity on, or through a restart of its publisher. The takeover lost three segments without a gap. A slow standby repeated four.
- **Cause.** All delay up to the next real-time interval counted as time that the source had skipped, also the delay that arose after the discontinuity.
- **Fix.** The source has skipped at most the least delay since the discontinuity or pause. The rest is lag.
- **Cost.** None. The delay of the segment with the discontinuity still counts as skipped time.
- **Test.** `TestEncoderThatFallsBehindAfterADiscontinuityKeepsItsLag`.
