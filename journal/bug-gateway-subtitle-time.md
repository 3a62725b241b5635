# hls.js behind the gateway misplaced cues after a change of rendition

- **Found by:** A model that tested the clients independently.
- **Symptom:** A cue appeared over a later picture in 12 of 13 playbacks.
- **Cause:** [The browser player's bug](bug-browser-subtitle-time.md), at the discontinuities that the gateway inserts.
- **Fix:** The gateway adds the same tick for requests from a browser. That left a cue that spans the discontinuity shown twice, so such a cue is now listed only before it, also over WebTransport.
- **Cost:** Those files differ from the encoder's.
- **Test:** `TestOnlyABrowserGetsAnAdjustedTimestampMap`, `TestBrowserGetsACueOnlyBeforeAChangeOfRendition`.
