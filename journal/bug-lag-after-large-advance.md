# A viewer that is cut off trails a large advance untold

**Found by** a model that simulated early saves. **It is open.**

**Symptom.** If the live point gains over three segments at once while a viewer's edge is silent, the viewer plays the rest of its buffer, up to 5.9 s, before it hears of the jump.

**Cause.** Only the origin knows of the advance. To keep the lag limit it would have to hold the save until every buffer has run out, which takes longer than the 5 s within which every viewer must get a segment.
[Early saves](early-saves.md#what-remains) has the measured options. None keeps both promises.

**Test.** `TestViewerPlaysNothingOldIfEncoderGetsFarAheadWhileEdgeIsSilent` in `internal/viewer` is expected to fail.
