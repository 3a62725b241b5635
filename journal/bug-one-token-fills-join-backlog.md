# One token's repeated joins got other viewers refused

- **Found by** a model that audited the access checks.
- **How it showed.** In a test of the ledger, one subject opened and closed sessions until an edge without viewers refused another.
- **Cause.** Each join adds two segments to the edge's backlog, and its limit was first come, first served.
- **Fix.** The ledger knows which part of the backlog is due to subjects with over 4 recent joins. Other subjects may exceed the limit by that part, up to half. A lower limit for the repeating subject was rejected, because one token may stand for a whole audience. So was a refund at the close, which a party avoids by keeping its sessions.
- **Cost.** The backlog can reach 0.75 segment durations instead of 0.5. The ledger keeps up to 65,536 counts.
- **Test.** `TestRepeatedJoinsOfOneSubjectLeaveRoomForAnotherViewer`, `TestRepeatedJoinsRaiseTheBacklogLimitByAtMostHalf`
