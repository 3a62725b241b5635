# Returning to live left the browser in a wrong state

- **Found by:** A model that tested the browser player independently.
- **Symptom:** After a refused rewind the state stayed `refused`. In the replay of an ended stream, the replay played on under the state `ended`.
- **Cause:** `seekBehindLive(0)` always started a source, and kept the old picture until that had a segment.
- **Fix:** A source that is still live is kept. A replay is released once the live source reports the end.
- **Cost:** None measured.
- **Test:** `web/test/position.test.js`.
