# The browser's picture froze while the selected audio had stopped

- **Found by:** A model that tested the clients independently.
- **Symptom:** There was no picture for as long as one commentary was missing.
- **Cause:** The element waits for audio, and the source reported `late`.
- **Fix:** After two missing segments, live playback continues with another track or without sound, and later returns to the selected one.
- **Cost:** Two decoder restarts. A WebTransport viewer changes to HLS until the track is back. A first version counted that as a failure of WebTransport, which kept it on HLS for 5 minutes.
- **Test:** `web/test/tracks.test.js`.
