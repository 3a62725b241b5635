# A returning publisher broadcast its stale backlog

**Found by** two models that tested the origin and ingest independently.

**Symptom.** The primary's uplink failed, the standby took over and ended the stream, and the uplink returned. The replay had 37 segments instead of 20, of which 16 followed the end.

**Cause.** A publisher discarded records only while another held the lease. After any other refusal it renumbered them, whatever had been saved meanwhile.

**Fix.** Each upload states its age, and the origin reports the newest entry's age with the channel's lease. Before it numbers any record, a publisher discards those that its source had produced by then.
A late segment keeps its source's cadence, so that a burst after a pause counts as old, and a late primary covers only what it has saved.

**Failed attempts.** Discarding as much media as the other publisher has added was rejected on paper: each repeated segment would lose one, and a standby that starts late would leave its delay to be repeated.
The first version took the median of estimates from the publisher's and the replicas' wall clocks, which tolerates only one wrong clock. The replicas now measure each other's clock offsets.
It also dated a burst backwards from its newest segment. A publisher that was paused until after the end then repeated 7 segments.

**Cost.** Added fields in the spool, uploads, the snapshot and peer messages, which older programs ignore. Encoders whose delays differ by more than one segment repeat or lose that difference.

**Test.** `TestTakeoverRepeatsAtMostOneSegmentAndLosesNone`, `TestStoppedStandbyDoesNotRestartAnEndedStream` and `TestBurstAfterAPauseIsCovered` in `internal/publisher`.
