# The primary's gaps replaced segments that the standby had

- **Found by** a model that tested the publisher independently, and again by one that tested the fix.
- **Symptom.** With segments of 1 s, a quick restart of the primary left a gap, and the standby discarded its copy. So did a primary encoder that skipped three segments to catch up.
- **Cause.** A gap renews the lease and covers its time. Only the gaps of a full spool waited for a standby.
- **Failed attempt.** Before a gap, the publisher let its lease expire if a replica had been polled by a standby within 30 s. A model that tested this independently cut the primary's uplink while the standby's encoder was down. The standby took over at the live point, and the primary discarded five segments without a gap. That is worse, so it was undone. A fix must know that the standby holds the gap's time.
- **Fix.** Each poll states the times that the standby holds, and a publisher [waits before a gap](bug-late-standby-discards-backlog.md) only if they overlap it.
- **Cost.** A gap takes one more request, of up to 100 ms. In its place, viewers get a takeover.
- **Test.** `TestStandbySavesItsSegmentsInPlaceOfGaps`, `TestGapWithoutAStandbyIsSavedAtOnce` and `TestRandomTakeovers`. The first one used to count the end as a segment, so no fix could have passed it.
