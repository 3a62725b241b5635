# The browser player showed an advertisement 2 s early

- **Found by** a model that tested the fix independently.
- **Symptom.** With subtitles 1 s late, the picture went to the advertisement, back to the program and forward again, and the sound was then 2 s off.
- **Cause.** The gap of the [remainder entry](bug-late-audio-before-splice.md) made hls.js try a rendition whose playlist it had last loaded at the start. Without an overlap, hls.js estimates the new version's start from the mean segment duration, which any short segment lowers. After a discontinuity no timestamp corrects that. Stock hls.js did not show it in 8 sessions.
- **Fix.** The player discards a playlist that no longer overlaps the current one, so hls.js aligns the next by program time.
- **Cost.** None known.
- **Test.** "another rendition's playlist is discarded once it does not overlap the current one" in `web/test/position.test.js`.
