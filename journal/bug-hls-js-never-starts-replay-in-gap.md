# hls.js never starts a replay inside a gap

**Found by** a model that tested the fixes of gaps independently. 0.5.0 has the bug too.

**Symptom.** Default and configured hls.js stay at the start position with no frame for the 30 s measured.

**Probable cause,** from reading: `EXT-X-START` points into the gap, and hls.js skips gaps only once it plays.

**Open; no fix was tried.** The start could move to the next entry with media. `Multivariant.getStartOffset` has no list of the window's gaps, and the CDN takes the offset from the same place.

**Test.** `hls_js_never_starts_replay_in_gap`, expected to fail.

**Superseded** by [a later change](presentation-model.md), which fixes what is called open above.
