# A replay in video.js did not pass a gap

**Found by** a model that tested the players independently.

**Symptom.** It froze for good at the gaps of a publisher's restart.

**Cause.** It ignores `EXT-X-GAP`, and takes a gap's empty body for an error ("Empty HLS response"). It then requests that segment on one pathway after another.

**Fix.** An edge answers a script player with two MPEG-TS null packets, for a gap in all renditions or in an audio track. video.js treats them as a segment without frames, also in fMP4, and seeks over the hole.
A gap in only some renditions stays empty, so that it changes to one with media. At 4 s of gaps, one replay each froze for under 1 s in MPEG-TS and 3.6 s in fMP4.

**Remaining.** A pull of the CDN does not show the player, so gaps there are still empty.
With AES-128 the replay still freezes on an edge. We infer that video.js decrypts the packets, because the previous segment's key applies to the gap (`video-js-decrypts-gap-padding`). `METHOD=NONE` before a gap was not tried.

**Test.** `TestScriptPlayerGetsNullPacketsForAGapInAllRenditions`.
