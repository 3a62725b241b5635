# A new viewer of parts freezes at a late segment

**Found by** a model that simulated late saves. **It is open.**

**Symptom.** A save that is over 1.6 s late freezes the viewers that have just joined with the youngest first segment.

**Cause.** [Playback from the first part](parts.md) begins at a segment's start, which leaves 1.7 to 3.9 s of buffer, by the moment of the join.

**Failed attempt.** A `PartStartAge` of 1 instead of 0.85 passes the test, whose save is 1.9 s late. But it adds only 0.3 s of buffer, so a slightly later save has the same effect. It was not kept.
The full buffer needs a start inside an older segment, and so gives up the start from the first part. A viewer of whole segments does that.

**Test.** `TestNewViewerOfPartsPlaysThroughALateSave` is expected to fail.
