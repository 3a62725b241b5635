# The browser raised cues early, twice or never

- **Found by:** A model that tested the browser player independently.
- **Symptom:** Cues came during a pause, repeated at a change of transport, and were lost in a jump. `emsg` boxes without ID3 raised nothing.
- **Cause:** Each engine had its own queue, which read only the current playlist. hls.js reports only ID3 schemes.
- **Fix:** One queue keeps tags by the origin's numbers. Over HLS it reads the tags of unlisted segments from the replay playlist. The engine parses `emsg` itself. Tags of segments that an edge skips over WebTransport are still lost.
- **Cost:** One replay playlist after an outage that outlasts the live playlist.
- **Test:** `web/test/tracks.test.js`.
