# Metadata at the first frame of the next stream was lost

- **Found by:** A model that tested the fix independently.
- **Symptom:** Viewers that had waited for the second half raised no `metadata` for an `emsg` box at its first frame.
- **Cause:** [The shared cue queue](bug-browser-cues.md) raises only what follows the previous engine's position, which after an end equals the new stream's first frame.
- **Fix:** After an end, the queue continues 0.25 s before that position.
- **Cost:** None.
- **Test:** `web/test/tracks.test.js`.
