# A disconnected publisher cannot fill the other's gaps

- **Found by** the model that wrote [reservations](bug-late-standby-discards-backlog.md).
- **Symptom.** A publisher that returns discards its segments of a time that the other has skipped. A short segment stops the filling of reserved gaps.
- **Cause.** Another encoder's segments need a discontinuity on both sides, and saved entries cannot gain one. A reserved gap takes only a segment of about its duration.
- **Attempt.** Gaps that are saved while another publisher is disconnected got both discontinuities in advance, and that publisher filled them by source time. Two runs with MPEG-TS on real processes filled all five gaps.
  It needs a new version of the log, and has not been run with stock players, so it is not part of the product.
- **Test.** `TestSegmentsOfAPublisherThatIsDisconnectedDuringASkip` and `TestBacklogWithAShortSegmentFillsReservedGaps` are expected to fail.
