# A lost segment was reported as expired, or not at all

**Found by** a model that read the origin's code, and a model that tested the operator's tools independently.

**Symptom.** A replay skipped a lost segment as expired. Among the last 16 entries of a stopped channel it waited forever.

**Cause.** The feed had no answer for a lost file, and the origin expected a repeated upload however long the publisher had been silent.

**Fix.** The feed answers `lost` once the entry has left the live window or the lease has ended. An edge then sends a lower rendition, or a gap.

**Cost.** A node of the previous release retries that answer.

**Tests.** `TestSegmentWithoutAnyCopyIsReportedAsLost`, `TestReplayGetsALowerRenditionOrAGapForALostSegment`.
