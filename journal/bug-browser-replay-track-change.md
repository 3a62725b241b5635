# A browser replay dropped its last seconds before a change of tracks

- **Found by:** A model that tested the browser player independently.
- **Symptom:** The last picture before an encoder restart with multiplexed audio was second 19.1 of 24.
- **Cause:** hls.js failed when it buffered the new media, and the retry passed every discontinuity within the buffer.
- **Fix:** `ReplayBoundary` ends the playlists where tracks can change. The next source continues there, with the multivariant playlist of that position.
- **Cost:** A decoder restart and one request to steering at such a discontinuity. Without an answer, the previous playlist is used.
- **Test:** `web/test/position.test.js`.
