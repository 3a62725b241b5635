# The tags of a skipped segment came after those of a later one

- **Found by:** A model that tested the fix independently.
- **Symptom:** Under heavy loss, clients got the tags of a skipped segment one segment late after 3 skips. An `EXT-X-CUE-OUT` could so follow its own `EXT-X-CUE-IN`.
- **Cause:** The edge sent those tags only after the viewer had asked, and the next segment could be complete before the answer.
- **Fix:** Every Announcement has the earlier tags that the viewer is not known to have passed. No segment plays without its Announcement.
- **Cost:** Up to 880 bytes in the first Announcements after a move, on a channel with tags. The format is unchanged.
- **Test:** `TestTagsOfSkippedSegmentsPrecedeThoseOfLaterOnes`. With 60 seeds, 57 of 2,231 skips were out of order before, and none of 2,271 after.
