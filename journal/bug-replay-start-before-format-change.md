# A replay started early if its playlist ended before the live point

**Found by** a model that tested the fix independently.

**Symptom.** An MPEG-TS stream of about 32 s followed an fMP4 match. A replay of the match started 31.9 s early in hls.js, and 33.9 s early in video.js on the CDN.

**Cause.** [The playlist ends at such a change](bug-hls-replay-across-streams.md). Players count a negative `EXT-X-START` from the playlist's end, but the multivariant playlist and the CDN's `start` counted from the live point.

**Fix.** Both count from the playlist's end.

**Cost.** A replay join on a channel with a later discontinuity makes up to 8 shared lookups of 4,096 entries, and sees no change beyond those.

**Tests.** `TestReplayStartCountsFromTheEndOfItsPlaylist`, `TestReplayJoinFindsAContainerChangeBeyondOnePage`.
