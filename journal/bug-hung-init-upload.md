# A backup's hung upload stopped the encoder on air

- **Found by** a model that tested the write path independently.
- **Symptom.** No entry left for 39 s, and 5 segments were lost.
- **Cause.** An open upload of an initialization section held every segment that names it.
- **Fix.** It holds only a playlist's first segment, or one after a discontinuity.
- **Cost.** None.
- **Test.** `TestHungUploadOfAnInitSectionStopsNoOtherEncoder`.
