# After a publisher's restart from an old disk, gaps repeated saved time

- **Found by** [a fault campaign](audit-release.md#the-final-round), once: two entries of filler had the timestamps of the two before them.
- **Symptom.** `TestRandomRestartsFromAnOldDisk` then showed it in 6 of 600 seeds, with up to 12 s of surplus gaps. In 34 more, the timestamps stepped without a discontinuity.
- **Causes.** Ingest's state is as old as the spool, so it submits gaps for all segments since. The origin takes a gap for a repeat by its index, which is the time of its submission.
  Ingest dates such gaps only if it can continue its saved position, and so not if the copy precedes the first entry or a splice.
  And the first gap carries the restart's discontinuity, which was dropped with it. The other gaps have estimated durations, and need not join the saved media.
- **Fix.** A gap for a time before the publisher's start gets its index from the session's cadence. From command version 8 on, a dropped gap gives the session's next candidate a discontinuity.
- **Failed attempt.** Changing the gap's time of submission too. That moved the estimates of the next segments, and seed 9286 of `TestRandomEncoders` then skipped a standby's second of media.
- **Rejected.** Comparing the filler's timestamps at the origin: gaps without filler have none. Comparing the records' ordinals: a spool that has lost its state begins them again, and all its gaps would be dropped.
- **Limit.** If the durations of the saved segments varied, the gaps can still be longer than the missing time by less than one segment. A discontinuity marks that.
  In seed 1121, a gap after a splice loses the cadence, and one surplus gap remains (`old-disk-adds-gap-after-splice`).
- **Test.** `TestRandomRestartsFromAnOldDisk`.
