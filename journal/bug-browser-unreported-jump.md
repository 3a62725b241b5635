# A jump after a pause over WebTransport had no notice

- **Found by:** A model that tested the browser player independently.
- **Symptom:** 45 s were skipped, and 21 s reported.
- **Cause:** The source knew the numbers of only six segments, so the paused picture had no position.
- **Fix:** Older numbers are counted back from the oldest kept segment.
- **Cost:** None measured.
- **Test:** `web/test/viewer-source.test.js`.
