# The start pathway listed another codec

**Found by** a model that tested stock HLS players and the CDN independently.

**Symptom.** For a built-in player, an H.264 variant listed the lowest rendition's HEVC segment.

**Cause.** The join checked the substitution only for script players, but the playlist made it for all.

**Fix.** The playlist first checked both the player and the renditions. It now [makes no substitution](bug-start-pathway-numbering.md).

**Cost.** None known.

**Tests.** `TestStartPathwayHasTheNumbersAndSegmentsOfAnEdge`.
