# Subtitles were shown at the wrong time after a discontinuity

- **Found by:** A model that tested the browser player independently.
- **Symptom:** Over WebTransport, the text of second 16 appeared at second 32.
- **Cause:** If the offset from `X-TIMESTAMP-MAP` is exactly 0, hls.js adds the time of the discontinuity, and does not wait for the video's timestamp.
- **Fix:** The engine adds one tick of 90 kHz to the map.
- **Cost:** Subtitles are 11 microseconds later.
- **Test:** `web/test/tracks.test.js`.
