# One real-time interval made an encoder's backlog count as live

- **Found by** a model that tested the core independently.
- **Symptom.** After a stall, an encoder sent its backlog at twice real time, with one interval of a segment's duration. As a standby it repeated six segments at a takeover. As the primary, it made the takeover lose four without a gap.
- **Cause.** The first interval within 5% of real time discards the whole delay.
- **Failed attempt.** Such an interval did not count if the one before it was faster, and the encoder had caught up by half a target duration. A model that tested the change independently paused the common source for 8 s, and let the standby's encoder resume 3 s late at uneven intervals. The 8 s remained backlog, and a takeover lost three segments without a gap. The change was reverted.
- **Still open** ([`takeover-misjudges-encoder-delay`](bug-takeover-misjudges-encoder-delay.md)).
- **Test.** `TestOneRealTimeIntervalDoesNotEndABacklog` is expected to fail. `TestTakeoverKeepsAnUnevenBurstAfterASourceOutage` passes, and fails with the attempt.
