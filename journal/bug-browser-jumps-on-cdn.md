# On the CDN the browser player jumped every 12 s, and repeated a segment before the end

- **Found by:** The test of a whole match.
- **Symptom:** Three of three live pages on the CDN reported a jump of 0.8 s every 12 s. While the stream was late, one reported a frozen picture, joined again and repeated the last segment.
- **Cause:** A CDN's playlist has no `Spillway-Age`, so the player took every segment for just saved, slowed down to the lag limit, and never found the stream late. A first fix wrongly assumed a cached header. A position at the end of a playlist was moved to the start of its last segment.
- **Fix:** The player estimates the save time from the arrivals of the last 8 segments. A live source whose position has no media yet waits in the state `late`.
- **Cost:** None measured.
- **Test:** web/test/source.test.js.
