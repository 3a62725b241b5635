# A long gap in the lowest rendition ended the recording of a ladder with two codecs

- **Found by:** A model that tested an earlier fix independently.
- **Symptom:** After 16 missing H.264 segments the edge sent H.265, and `watch --output` failed with "the channel's codecs have changed".
- **Cause:** The edge compared codecs only with its 16 recent entries, and accepted any rendition if none of them had the lowest.
- **Fix:** A session remembers its last segment with the lowest rendition. Without one, as after a failover, the codecs that the gap itself lists decide; subtitles and unselected audio in that list are ignored.
- **Cost:** One pointer per session.
- **Test:** `TestLongGapInTheLowestRenditionIsFilledOnlyWithItsCodecs`.
