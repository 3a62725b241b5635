# A standby that was never on air ended the stream, and the primary lost its backlog

- **Found by** a model that tested the core independently.
- **Symptom.** The standby's encoder stopped cleanly. The primary was cut off from the origin when that end became due, and viewers got an end in mid-stream. If the standby's encoder then started again, the primary discarded six spooled segments without a gap.
- **Cause.** Only the owner of the lease waited before an end, in `yieldLease`. A standby saved its end as soon as the owner's lease had expired. The origin reserves no gaps after an end.
- **Fix.** `mustDeferEnd` holds a standby's end unless the owner's probes say that its spool is empty. It waits 5 s after the submission or its own outage. If the channel has continued after the standby's last segment, that encoder's end says nothing about the owner's, so it waits until the channel's last segment is 1 minute old. The owner's backlog then covers the end. If the standby's encoder starts again first, `isEndSuperseded` discards the end, and the takeover reserves gaps.
- **Rejected on paper.** Discarding such an end outright: the publisher cannot tell it from an operator's, and the stream of a dead primary must end. Reserving gaps after an end: it needs a new version of the log, and puts gaps between unrelated streams.
- **Cost.** If the primary is dead or disconnected, an end at the standby takes 5 s longer, or comes up to 1 minute after the last segment if the standby's encoder stopped first.
- **Repaired regressions.** A model that tested the fix independently found these and the open cases below. If the standby's encoder restarted within half a segment of the channel's end, there was no gap to reserve, and the held end blocked live segments for 1 minute. An end with segments behind it now waits only 5 s, and the first of them up to 5 s more, as after any end beside a disconnected publisher. A standby that returned from a long outage also discarded its end after the minute had passed. It now saves it, so a primary that is still disconnected then loses its backlog, as before the fix.
- **Left open by that fix** (`standby-discards-end-of-stream`). If the standby's encoder stopped first, the primary is dead or disconnected, and the next stream starts within the minute, the first stream gets gaps instead of an end. That includes a clean stop of both encoders, and an operator's end that got status 200. The standby sees the same records and replies as when the primary has a backlog, so no narrower condition separates them. The fix stays because the old bug lost media.
- **Left open by that fix** (`standby-ends-stream-in-long-outage`). Both symptoms remain if the primary stays disconnected beyond the wait. It is only 5 s if the standby's encoder stopped with the channel's last segment or starts again right after it, if the standby restarts with the end in its spool, or if it was on air for its own last segment.
- **Left open by that fix** (`primary-restart-releases-standby-end`). A restarted primary reports an empty spool before its encoder's next segment, which releases the held end. No fix was attempted for this case or for a standby that was on air.
- **Settled** by [candidates](candidate-uploads.md), which replaced all of the above. An encoder's end has the time of its last frame, so a stopped standby's becomes obsolete like its segments, however long the outage. An operator's end is a session of its own, and no gaps replace it.
- **What no origin can do.** If the encoder with the latest media ends while another publisher is unreachable, that one may be dead or may hold more. The origin has the same input in both runs, so any timeout ends one stream early, and no timeout leaves the other open for ever. It waits 1 minute. Media that returns later is still saved.
  Likewise, an end in a disconnected spool looks like a backlog without one. When the next stream begins, the origin must append it, and cannot insert an end before it later. A discontinuity separates the two.
- **Failed attempts** for these two:

  | Attempt | Result |
  |---|---|
  | An end waits for an unreachable publisher without a timeout | It fixes `long-outage-ends-running-stream`. A stream whose other publisher never returns then never ends, which is every stream after a failover to another machine. |
  | A standby's earlier end stays held while the publisher on air is unreachable, and precedes the next stream | It fixes `disconnected-end-merges-streams`. A standby that restarts during that outage then ends a running stream (`TestRestartedStandbyContinuesTheStreamInPlaceOfItsEnd`), which stops every viewer. |

- **Test.** `internal/publisher/standby_end_test.go`.
