# Over WebTransport the tags of skipped segments raised no cue

- **Found by:** The model that fixed the cues over HLS, by reading.
- **Symptom:** An application could miss the end of an advertisement after a skip.
- **Cause:** The viewer received nothing of a skipped segment, and its source had no history.
- **Fix:** The viewer [gets those tags from its edge](bug-tags-of-skipped-segments.md). For segments from before its window, the source reads the replay playlist over HLS. A first fix did that for every skip, which adds load to an edge that is already slow.
- **Cost:** That playlist needs an HLS join. If no edge admits it within 5 s, those cues are lost.
- **Test:** web/test/webtransport.test.js.
