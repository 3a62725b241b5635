# The first edge to notice lossy shields sends its viewers away

- **Found by** a model, in [a fault campaign](lossy-edge.md#limits).
- **Cause.** Until a second edge has had slow transfers, steering gets the same reports as when the first edge's own link is faulty.
- **Why it stayed open.** Such an edge must lose its viewers within about half a second of its report, or they miss the 5 s. Waiting a segment for the other edges would trade needless moves for stalls.
  A fix needs earlier evidence, such as the shields' own retransmission counts. This is from reasoning; no fix was built.
- **Fix.** Steering [compares transfer times](shield-transfer-times.md).
- **Test.** `TestFaultOfAllShieldsMovesNoViewerAtItsStartOrAfterItsEnd`.
