# The tags of a gap or a skipped segment reached no native client

- **Found by:** A model that tested the clients independently.
- **Symptom:** After one lost upload, `watch` and the gateway had `EXT-X-CUE-OUT` without its `EXT-X-CUE-IN`.
- **Cause:** Tags travelled only within a segment's bytes.
- **Fix:** An Announcement carries the recent tags if it is that of a gap with tags, or if the viewer asks after a skip. They are added to the next delivered segment, also in the browser and for a slow reader.
- **Cost:** A new flag in Announcement and in Feedback, which older programs ignore. One datagram holds 880 bytes, so longer lists [come in pages](bug-long-tags-of-skipped-segments.md).
- **Test:** `TestTagsOfSkippedSegmentsComeWithALaterOne`, `TestSlowReaderGetsTheTagsOfSkippedSegments`.
