# A replay in video.js did not pass a gap

**Found by** a model that tested the players independently.

**Symptom.** It froze for good at the gaps of a publisher's restart.

**Cause.** It ignores `EXT-X-GAP`, and takes a gap's empty body for an error ("Empty HLS response"). It then requests that segment on one pathway after another.

**Fix.** An edge answers a script player with two MPEG-TS null packets, for a gap in all renditions or in an audio track. video.js treats them as a segment without frames, also in fMP4, and seeks over the hole.
A gap in only some renditions stays empty, so that it changes to one with media. At 4 s of gaps, one replay each froze for under 1 s in MPEG-TS and 3.6 s in fMP4.

With AES-128 video.js still froze, because the previous segment's key applied to the packets. `METHOD=NONE` now precedes a gap, and the next segment repeats its key and IV.
In one replay per container, with rotating keys and an IV per segment, video.js then passed gaps of 2 and 4 s. hls.js, Shaka Player, ffmpeg, GStreamer and Chromium's own player behaved as before.

**Remaining.** A pull of the CDN does not show the player, so gaps there are still empty.

**Tests.** `TestScriptPlayerGetsNullPacketsForAGapInAllRenditions`, `TestGapPaddingIsListedWithoutAKey`.
