# Over WebTransport the tags of skipped segments raised no cue

- **Found by:** The model that fixed the cues over HLS, by reading.
- **Symptom:** An application could miss the end of an advertisement after a skip.
- **Cause:** The viewer receives nothing of a skipped segment, and the cue queue looked for missing numbers only before a playlist, not within it.
- **Fix:** The queue finds any missing number, and the source reads the replay playlist over HLS.
- **Cost:** A skip costs one playlist, and the first also an HLS join. If no edge admits it within 5 s, the cue is still lost.
- **Test:** web/test/webtransport.test.js.
