# hls.js moved the browser's position

- **Found by:** A model that tested the browser player independently.
- **Symptom:** One failed key request moved a replay to the live point. A picture that was paused during an outage moved when the link returned.
- **Cause:** In both cases hls.js goes to `EXT-X-START` or to its `liveSyncPosition`.
- **Fix:** The engine supplies `liveSyncPosition` and removes `EXT-X-START`. The first change alone did not fix the replay.
- **Cost:** It depends on how hls.js uses that property.
- **Test:** `web/test/position.test.js`.
