# Chromium's own player failed at a gap in MPEG-TS

**Found by** a model that tested the CDN independently, at two consecutive gaps. Another, which checked a fix for video.js, found that one gap on an edge suffices.

**Symptom.** With multiplexed audio, playback ended with `DEMUXER_ERROR_COULD_NOT_PARSE` when the playhead reached the gap, live and in a replay.
With separate audio, the sound stayed ahead of the picture by the gap's length. A join failed at once if the playlist began with a gap.

**Cause,** inferred from those playbacks and the player's source. It removes a gap from the audio's timeline, but from that of MPEG-TS video only when a new discontinuity number resets its parser.
At a join it detects the container from the first listed file, whose body was empty.

**Fix.** Its playlists, also those on the CDN, have an `EXT-X-DISCONTINUITY` after a gap in both video and audio. An edge answers its request for any MPEG-TS gap with null packets.
Of 36 joins at all phases of a gap every 10 segments, 20 failed within 10 s before, and none after. With separate audio it was 8 and 2.

**Failed attempts.** A tag after every gap put the picture ahead of the sound if only the video had a gap. Looking for the audio's gap only in the same entry missed single gaps, which ingest lists one entry later.

A single tag caused a regression, which a model that tested the fix found. If it left the playlist as an encoder's tag or another gap's arrived, the number did not change, and the player failed.
The number of tags now depends on the sequence number. It is equal for gaps 13 entries apart, which a playlist of six entries never exchanges in one reload.

**Cost.** The tag is not counted once it has left the playlist, which RFC 8216 forbids, so no other player gets it. A consistent number would need the count of all earlier gaps.
The player skips the gap's time, so that its buffer shrinks. After 6 s of gaps at 10 frames per second, it then froze for up to 1 s at many segments.

**Remaining.**

- On the CDN and in fMP4, a gap is empty, so its playlists now omit leading gaps. With separate audio, a join just after a gap can fail too.
- A gap in only the audio, or in fMP4 in only the video, shifts the sound (`chromium_shifts_sound_at_audio_gap`). No fix was tried. Listing the other track as a gap too would lose its media.

**Tests.** `TestChromiumGetsADiscontinuityAfterAGapInMPEGTS`, `TestChromiumSeesANewDiscontinuityNumberWhenAnEarlierGapLeaves`, `TestChromiumGetsNullPacketsForEveryGapInMPEGTS`.
