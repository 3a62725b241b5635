# One lost upload ended the recording of a ladder with two codecs

- **Found by:** A model that tested the fix independently.
- **Symptom:** With H.264 low and H.265 high, one missing segment of the low rendition made `watch --output` fail with "the channel's codecs have changed".
- **Cause:** The edge applied `KeepsCodecs` only on its way down the ladder, and not to the substitute for a missing segment. A gap also has only the codecs that the encoder declares, which can be none.
- **Fix:** The edge checks the rendition that it is about to send. For a gap, a recent segment of the same ladder supplies the codecs.
- **Cost:** Such a viewer gets a marked gap for that segment, also in a replay.
- **Test:** `TestGapInTheLowestRenditionIsFilledOnlyWithItsCodecs`.
