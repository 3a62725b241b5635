# A standby saved a gap for a segment that the primary had saved

- **Found by** a model that tested the core independently.
- **Symptom.** The standby was down for one segment, and the primary's encoder crashed after that segment. The replay had all content, and also a gap of 2 s.
- **Cause.** A standby keeps a record that ends just after the channel's end, because a repeat is better than a loss. It also did so for a gap.
- **Fix.** `countCoveredRecords` counts a gap without any media as covered if the channel holds more than half of its time.
- **Cost.** If the standby's encoder is more than half a segment ahead, a segment that both lack at a takeover leaves only a discontinuity.
- **Test.** `TestStandbySavesAGapOnlyForUnsavedTime`.
