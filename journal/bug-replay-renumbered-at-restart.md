# A replay playlist renumbered its segments when the next stream began

**Found by** a model that tested the fix independently.

**Symptom.** A channel ended and started again between two reloads. hls.js stopped with the fatal error "media sequence mismatch", and video.js fetched one segment twice.

**Cause.** [A replay playlist omits earlier ends](bug-hls-replay-across-streams.md), and the segments before an end took its number, also for a player that had already loaded them.

**Fix.** Only an end before the join shifts the earlier segments. A later end shifts the segments after it, which no playlist has listed yet. An edge reads the join's live point from `live_end`, and for the CDN from the playlist's name, `replay-START-LIVE.m3u8`, which has two discontinuity numbers.

**Cost.** The numbers still change when such a later end expires. That needs a player that missed `EXT-X-ENDLIST` and then reloads the same URL for a whole retention. Avoiding it needs a count of ends in every stored entry.

**Test.** `TestReplayKeepsItsNumbersWhenTheNextStreamBegins`.
