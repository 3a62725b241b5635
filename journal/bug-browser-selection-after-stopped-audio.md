# A viewer that left a stopped commentary stayed on HLS

- **Found by:** A model that tested the fix independently.
- **Symptom:** After its commentary had stopped, a viewer that selected another did not return to WebTransport until the next stream.
- **Cause:** Only a new source cleared [the flag for stopped audio](bug-browser-stopped-audio.md).
- **Fix:** A selection clears it too.
- **Cost:** None.
- **Test:** `web/test/tracks.test.js`.
