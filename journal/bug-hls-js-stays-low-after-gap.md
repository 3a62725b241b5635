# One late upload held hls.js at a low rendition

**Found by** a model that tested stock HLS players independently.

**Symptom.** After one late segment of the higher renditions, hls.js played the lowest for the remaining 70 s.

**Cause.** It takes `EXT-X-GAP` for an error of that variant, and by default never forgets one.

**Fix.** An edge lists a lower rendition's segment in place of the gap, if a script player can decode it. On the CDN, script players have a live playlist of their own for that. The guide's settings also let the penalty expire.

**Cost.** Playlists of the start pathway and of replays still have the gap, as has a rendition without a lower one of the same codecs.

**Tests.** `TestScriptPlayerGetsALowerRenditionInPlaceOfAGap`, `TestScriptPlayerOnTheCDNGetsALowerRenditionInPlaceOfAGap`. `default_hls_js_avoids_rendition_after_listed_gap` plays a replay, and is expected to fail.
