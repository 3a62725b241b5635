# With irregular keyframes the browser slowed down until it was over 8 s behind

- **Found by:** A model that compared two versions with real players.
- **Symptom:** It played 40 s in 44, although most segments lasted 2 s.
- **Cause:** A first segment of 3.8 s gives a target duration of 4 s, and the player aimed at a lag of 2.6 target durations.
- **Fix:** Over HLS it aims at 2.6 times the median of the listed durations, and at least at the longest plus the median. The jump limit is unchanged, and so is the viewer protocol, which counts target durations.
- **Cost:** Less buffer on such streams.
- **Test:** web/test/timeline.test.js.
