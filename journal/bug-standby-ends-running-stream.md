# A standby that was never on air ended the stream, and the primary lost its backlog

- **Found by** a model that tested the core independently.
- **Symptom.** The standby's encoder stopped cleanly. The primary was cut off from the origin when that end became due, and viewers got an end in mid-stream. If the standby's encoder then started again, the primary discarded six spooled segments without a gap.
- **Cause.** Only the owner of the lease waited before an end, in `yieldLease`. A standby saved its end as soon as the owner's lease had expired. The origin reserves no gaps after an end.
- **Fix.** `mustDeferEnd` holds a standby's end unless the owner's probes say that its spool is empty. It waits 5 s after the submission or its own outage. If the channel has continued after the standby's last segment, that encoder's end says nothing about the owner's, so it waits until the channel's last segment is 1 minute old. The owner's backlog then covers the end. If the standby's encoder starts again first, `isEndSuperseded` discards the end, and the takeover reserves gaps.
- **Rejected on paper.** Discarding such an end outright: the publisher cannot tell it from an operator's, and the stream of a dead primary must end. Reserving gaps after an end: it needs a new version of the log, and puts gaps between unrelated streams.
- **Cost.** If the primary is dead, an end at the standby takes 5 s longer, or comes up to 1 minute after the last segment if the standby's encoder stopped first. A stream that starts there within that minute continues the old one after gaps.
- **Still open** (`standby-ends-stream-in-long-outage`). Both symptoms remain if the primary stays disconnected beyond the wait. It is only 5 s if the standby's encoder stopped with the channel's last segment, or if the standby restarts with the end in its spool.
- **Test.** `TestStoppedStandbyDoesNotEndARunningStream`, `TestRestartedStandbyReservesGapsInPlaceOfItsEnd` and `TestStandbyEndsTheStreamOfAFailedPrimary`.
