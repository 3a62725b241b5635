# A seek to time 0 froze a replay in the browser player

**Found by** a model that tested the clients independently.

**Symptom.** With B-frames, `video.currentTime = 0` froze a replay for 3.2 to 3.6 s, until the watchdog reported a `failover` and joined again.

**Cause.** hls.js moves a playlist's segments to their presentation times, so with B-frames the first one started at 0.2 s. For a time before a playlist that has not ended,
hls.js chooses a segment as for a live start, and did not buffer the first one. The element's seekable range still begins at 0.

**Fix.** The engine moves a viewer's seek to an unbuffered time before such a playlist into its first segment, and reports a `jump` if that is over 1 s away.
The picture then continued without a freeze, on an edge with fMP4 and MPEG-TS, and on the CDN with fMP4.

**Cost.** Such a seek omits the first 0.08 s of the segment.

**Tests.** "a replay's seek to unbuffered time 0 continues at …" in `web/test/replay.test.js`.

**Cost.** A model that tested the fix independently found that a seek to an expired time just after a change of language freezes for 3 s or jumps to live: on 27 of 33 pages, and on 1 of 25 before (`replay_fails_at_expired_seek_with_language_change`).
It is not traced. The fix stays, because the old freeze, and the old jump at an expired time, needed no change of language.
