# A silent edge of another region stalled Shaka Player's join

**Found by** a model that tested stock HLS players independently.

**Symptom.** With its reserve paused, Shaka Player showed its first frame after 21 s, or 8 s if configured.

**Cause.** It plays nothing before its first steering manifest, which came from the reserve.

**Fix.** A script player asks the node of its join. That node answers Shaka Player itself if the primary passes a probe, and otherwise redirects to the reserve.

**Cost.** hls.js and video.js get their first manifest one round trip later, because a join does not show which player it is. If that node fails between the two requests, they have no manifest until it returns.

**Tests.** `TestFirstManifestOfShakaPlayerNeedsOnlyItsPrimary`.
