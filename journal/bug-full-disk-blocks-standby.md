# A publisher with a full disk broadcast gaps instead of its standby's segments

**Found by** a model that tested the fix independently.

**Symptom.** Another program filled the disk of the primary's spool. All 10 later segments became gaps, and the standby discarded its copies. The previous release lost none.

**Cause.** [The gaps that mark a spool's losses](bug-spool-loss-unmarked.md) renewed the primary's lease, so the standby never took over.

**Fix.** A record that the disk does not take is uploaded from memory, up to 256 MiB in all. Ingest reports each one as an error.

**Failed attempts.** Holding the gaps back until the disk recovers was rejected on paper: a publisher without a standby would go silent, and a restart would leave its loss unmarked.

**Cost.** Up to 256 MiB of memory. A restart loses the records that the origin has not saved yet. A late rendition that the disk does not take stays a gap.

**Test.** `TestPrimaryWithFailedDiskLosesNoSegment` and `TestSegmentsBeyondTheMemoryLimitBecomeGaps` in `internal/publisher`.
