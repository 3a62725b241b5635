# Every accepted sample and cue is saved or named

**Problem.** Each stage of ingest reported its own losses, so a path that forgot to was silent. A model that tested ingest independently found one:
a CMAF rendition that connected 1.5 to 6 s late lost 50 to 150 frames, because a late segment fills only the renditions with which its entry has left.

| Option | Result |
|---|---|
| Report that path too | The next one is silent again. |
| Sums of accepted and saved time for each track | Durations are stretched and truncated, so they need a tolerance. A difference does not say which file to keep. |
| A receipt for each accepted segment, with its track and its count of samples or cues | Chosen. Splits keep the count exactly. |

Encoding into a submission credits the receipt. An error, an omission or the proof of a repeat settles it. After each step, the audit lists what the stages still hold.
A receipt that is neither held nor balanced becomes an unplaced file, an error and an alert, before its copy leaves the waiting directory.
This replaced the separate report of tracks outside the ladder. It also keeps the waiting segments after a panic, and a segment that cannot be encoded.

The account begins with a segment, so the CMAF translator names its own discards. It ends at the spool.

**Tests.** `TestAuditKeepsAndNamesMediaThatAnyStageDrops`, `TestSegmentsOfALateRenditionAreSavedOrUnplaced`, `TestTrackOutsideTheLadderIsUnplacedOnceAndThenNamed`.
The audit found no difference in the package's earlier tests.
