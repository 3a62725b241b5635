# A change of language stopped a replay of the first half

**Found by** a model that tested the clients independently.

**Symptom.** A replay had begun in the break. After the second half's start, a change of language froze stock hls.js for all 30 s observed, and the browser player for 3.5 s.

**Cause.** The video's playlist had `EXT-X-ENDLIST`, so hls.js never reloaded it. The other language's playlist was loaded later, and continued into the second half.
hls.js does not use an audio playlist with a later discontinuity than the video's, and waits for a reload.

**Fix.** An edge remembers per session whether the replay's latest playlist of a rendition ended with a stream, and ends the tracks' playlists there. The browser player's `ReplayBoundary` becomes final at `EXT-X-ENDLIST`.
Neither froze in the finder's scripts afterwards.

**Open.** The CDN's playlists are shared, so hls.js still stops there (`hls_js_stops_at_language_change_on_cdn`). No fix was implemented for it. The playlist's name would have to hold the end,
which edges of the previous release cannot parse, and which cannot cover a replay that began before the break.

**Tests.** `TestReplayOfATrackEndsWithTheViewersRenditionPlaylist`, and "a track that a replay loads after the next stream's start…" in `web/test/replay.test.js`.

**Superseded** by [a later change](presentation-model.md), which fixes what is called open above.
