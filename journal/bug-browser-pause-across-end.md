# A live browser that paused across a stream's end did not jump

- **Found by:** A model that tested the browser player independently.
- **Symptom:** It played up to 10.9 s of the old stream as live, and then skipped without a notice.
- **Cause:** The lag limit was not applied to an ended playlist, and nothing looked for the next stream until the element ended.
- **Fix:** The limit applies after the end too, and `play` starts a source that waits for the next stream and reports the jump.
- **Cost:** None measured.
- **Test:** `web/test/position.test.js`.
