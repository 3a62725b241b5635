# The primary's gaps replaced segments that the standby had

- **Found by** a model that tested the publisher independently, and again by one that tested the fix.
- **Symptom.** With segments of 1 s, a quick restart of the primary left a gap, and the standby discarded its copy. So did a primary encoder that skipped three segments to catch up.
- **Cause.** A gap renews the lease and covers its time. Only the gaps of a full spool waited for a standby.
- **Fix.** A replica remembers for 30 s that another publisher has polled a channel. Before its first gap, a publisher asks all replicas, and lets its lease expire if one reports a standby. Waiting without that question would freeze the viewers of a single publisher.
- **Cost.** The question delays a first gap by a round trip, at most 0.5 s. With a standby, the gap waits up to 1.5 segments and 2.5 s, at most once a minute. A replica of an older version reports no standby.
- **Test.** `TestStandbySavesItsSegmentsInPlaceOfGaps`, `TestGapIsNotDelayedAfterTheStandbyHasStopped`.
