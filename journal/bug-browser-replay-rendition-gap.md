# A browser replay near the live point froze at a gap of one rendition

- **Found by:** A model that tested the browser player independently.
- **Symptom:** The picture stood for 3 s and skipped a segment that another rendition had, without a notice.
- **Cause:** hls.js trusts a playlist for its whole duration, so it used an outdated one that ended before the missing segment.
- **Fix:** The engine marks such playlists as expired.
- **Cost:** One playlist request before some changes of rendition.
- **Test:** `web/test/position.test.js`.
