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
- **A gap at a splice** still lost the cadence, because a splice dates its record by its submission. On real processes, one to three segments since the splice became surplus gaps, and delayed the next segment by up to 7.7 s instead of 2.1 s.
  Such a gap, and those after it, now keep the cadence, and the first media after them begins the new one. Of 3,000 seeds, 1 failed before and none after. Restarts with the current disk gave the same replays as before.
- **Rejected for that case.** Keeping the cadence for that media too: it would seem as old as the splice's start, and a standby's earlier segments could cover it.
- **Tests.** `TestRandomRestartsFromAnOldDisk`, `TestRestartFromADiskFromBeforeTheFirstEntryAndASplice`, `TestUndatedGapsKeepTheCadenceThroughASplice`.
