# A recording stayed on a lowest rendition without audio

- **Found by:** A model that tested the fix independently.
- **Symptom:** With video alone in the lowest rendition, `watch --output` recorded only that rendition, without sound, and exited with 0.
- **Cause:** `KeepsCodecs` required exactly the decoders of the lowest rendition, although MPEG-TS can gain a stream.
- **Fix:** The edge also allows the decoders of the first rendition that adds to the lowest one's, unless the output is an MP4 file.
- **Cost:** None.
- **Test:** `TestRecordingGainsAudioThatTheLowestRenditionLacks`.
