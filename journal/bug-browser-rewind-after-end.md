# After a stream's end, a seek on the video element started no replay

- **Found by:** A model that tested the clients independently.
- **Symptom:** Over HLS the player jumped forward again, and over WebTransport the picture froze.
- **Cause:** The wait for the next stream counted as a request of the viewer, during which the element's seeks are ignored.
- **Fix:** A seek replaces that wait.
- **Cost:** None.
- **Test:** web/test/position.test.js.
