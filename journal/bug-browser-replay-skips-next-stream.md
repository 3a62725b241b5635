# A browser replay skipped the start of the next stream

- **Found by:** A model that tested the browser player independently.
- **Symptom:** At the end of the first stream, a replay went to the live point without a notice.
- **Cause:** hls.js stops reloading at `EXT-X-ENDLIST`, and the player answered every end of the element with `returnToLive()`.
- **Fix:** The next source starts at the sequence number after the last segment. A replay turns live only if nothing follows.
- **Cost:** The decoder restarts between two streams.
- **Test:** `web/test/position.test.js`.
