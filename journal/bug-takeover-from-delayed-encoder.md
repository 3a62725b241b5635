# A takeover from an encoder that had fallen behind lost the difference

- **Found by** a model that checked the publisher's fixes independently.
- **Symptom.** The primary encoder slipped by 5.4 s and then stopped. The standby had discarded two segments that nobody saved.
- **Cause.** One interval at a real-time pace made a late encoder count as live again, as if its source had skipped the delay.
- **Fix.** Only a discontinuity, or a pause that outlasts the lease, can skip time. Any other delay is the encoder's lag, which stays in its source times and in the spool. A change of under 0.3% is clock drift. A standby subtracts its own lag only as far as it arose while the channel kept its cadence. The first attempt kept that comparison in memory, and repeated four segments after a restart of the standby. The second took a pause of 1 s between tiny segments for lag, which failed `TestStandbyPublisherTakesOverWithDiscontinuity` at times.
- **Cost.** Arrival times cannot tell a delay that exists from an encoder's start, or from a long pause, from content that it has skipped. A standby that starts after short pauses of the source, with continuous timestamps, repeats their duration at a takeover.
- **Test.** `TestTakeoverBetweenEncodersThatDriftApart`, `TestSlowSourceClockIsNoLag`.
