# Viewers move after the shields have recovered

- **Found by** the fault campaign (`bystander`, seed 13008): one shield of a region was isolated and the other lossy for 37 s. An edge left with the cause `slow` from 8.5 to 10.3 s after their repair, and two UDP viewers moved without losing a segment.
- **Cause.** An edge reports a slow or stalled fetch for 10 s. The edge whose last one was the latest is briefly the only one that reports any, so steering blames its link. That is inferred from the times, because no log has the reports.
  Steering's rule is older than 07a74e9, 1a46414 and 2f82120. The first and the last do not touch the detection of slow fetches. 1a46414 only omits slow transfers, but may thus have changed which edge was the last.
- **Why it stayed open.** Steering needs the age of the last slow fetch to tell this edge from one that is still slow, which changes the load report. No fix was built.
- **Fix.** Steering [compares transfer times](shield-transfer-times.md).
- **Test.** `TestFaultOfAllShieldsMovesNoViewerAtItsStartOrAfterItsEnd`.
