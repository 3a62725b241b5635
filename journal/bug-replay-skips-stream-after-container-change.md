# The browser player's replay skipped a stream after a change of the container

**Found by** a model that tested the clients independently.

**Symptom.** After an encoder's restart from fMP4 to MPEG-TS, a replay of the first half started in the second. A running one went there at a change of language. Neither raised a notice.

**Cause.** The player requests `replay.m3u8` without a position, to get the origin's sequence numbers. That playlist belongs to the newest stream, and cannot list fMP4 before MPEG-TS.
The player limited the requested time to the playlist's start before it computed the skipped time. An expired position took the same path.

**Fix.** The omitted media is reported as a `jump`. A request for more than the channel has ever had, and the entry that ends a stream, do not count.

**Open.** The earlier stream still does not play (`replay_skips_first_half_after_container_change`). No fix was implemented. By reading, neither existing URL serves: with `live_end` the playlist has other
sequence numbers than the player's positions, and without it the position moves during a pause. It needs a new parameter and CDN file name that select a stream and keep the origin's numbers.

**Tests.** "a replay reports the media that its playlist omits…" and the two after it in `web/test/replay.test.js`.

**Superseded** by [a later change](browser-routing.md), which fixes what is called open above.
