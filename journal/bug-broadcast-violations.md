# The violations of `broadcast.yaml`

This bug is partly open.

- **Found by** the models that measured each version. One to four HLS viewers had a violation in most runs.
- **Method.** A temporary build logged every request and packet of the modelled players. The scenario ran with only its mobile HLS viewers: about 870 sessions in a run, against 150 in the whole scenario.

## Fixed causes

| Cause | Example | Fix | Test |
|---|---|---|---|
| An unmeasured link had a deadline only for 5 s after the join, and a slow connection to the edge outlasts that. | 1.2 MB as the first segment on a cold connection, in 3.1 s | The first edge applies it for as long as it counts an arrival as a join. | `TestUnmeasuredLongPathIsLimitedAfterASlowConnectionToTheFirstEdge` |
| A takeover restores a session's goodput but not its loss, so the link counted as measured and clean. | 5 Mbit/s after substitutes of 2.5, in 3.4 s | A session that had substitutes is measured again. | `TestRestoredSessionWithSubstitutesIsLimitedUntilItsPathIsMeasured` |
| A link with 1.5% loss stopped counting as a radio link. The likely reason is 600 packets without a counted loss; the edge's state was not logged. | 8 Mbit/s after two segments with one loss each, in 3.2 s | The run must be long enough for 12 losses at the path's own rate. | `TestRadioLinkWithLittleLossStaysLimitedThroughTwoCleanSegments` |
| The first playlist of a higher variant was not held, so its phase made the next reload wait with an entry pending. | 2.8 s without a download, and then one of 2.3 s | A step up is held like a reload. | `TestRadioLinksStepUpWaitsForTheNextEntryButAStepDownDoesNot` |
