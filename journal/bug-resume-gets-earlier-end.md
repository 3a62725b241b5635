# A return from the background in the second half ended live playback

- **Found by:** A model that tested the clients independently.
- **Symptom:** A mobile player that went to the background between the last segment and the saved end got that end, and `EXT-X-ENDLIST`, when it returned in the next stream. A replay through the gateway also stopped at half time.
- **Cause:** The playhead delivered an end without looking at the live point, before the lag limit could skip it. The gateway stopped at every end.
- **Fix:** A live viewer on its way to a later stream skips the end. Any other end with successors has `HasRestarted`, and the gateway marks it as a skip with the reason `end`. A first attempt reported it as a gap, which the test of random operations rejected.
- **Cost:** None.
- **Test:** `TestEndOfAnEarlierStream`, `TestPlaybackContinuesIntoALaterStream`.
