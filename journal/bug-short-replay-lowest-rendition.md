# A replay from the newest segment stayed at the lowest rendition

- **Found by:** A model that checked its own record of clients' requests.
- **Symptom:** On an idle edge, 4 of 16 such viewers never left the lowest of four renditions.
- **Cause:** The replay played each segment 0 to 2 s after its save. The edge lowers the rendition of a viewer without a buffer, and no smaller segment could add any.
- **Fix:** A replay that starts or is stalled plays a segment no sooner than one target duration after it was due.
- **Cost:** Such a replay starts up to one target duration later.
- **Test:** `TestReplayFromTheNewestSegmentReachesTheHighestRendition`.
