# A disconnected publisher cannot fill the other's gaps

- **Found by** the model that wrote [reservations](bug-late-standby-discards-backlog.md).
- **Symptom.** A publisher that returns discards its segments of a time that the other has skipped. A short segment stopped the filling of reserved gaps.
- **Cause.** Another encoder's segments need a discontinuity on both sides, and saved entries cannot gain one. A reserved gap took only a segment of about its duration.
- **Fixed part.** A reserved gap takes a segment of any duration, and keeps its own in the playlist. With one segment of 1.2 s in a backlog of seven, real processes lost six before and none after.
  With one of 0.6 s they lose the last one, because the backlog has more segments than the time has gaps. hls.js, Shaka Player, video.js and Chromium's own player replayed that run without an error or a freeze after their start, in MPEG-TS and fMP4.
- **Attempt.** Gaps that are saved while another publisher is disconnected got both discontinuities in advance, and that publisher filled them by source time. Two runs with MPEG-TS on real processes filled all five gaps.
  It passed 300 seeds of `TestRandomTakeovers`, but is not part of the product, because those discontinuities also surround gaps that nobody fills.
  With a dead standby and a dropout of 4 s in MPEG-TS, live VLC played 14 of 36 s instead of 26, in both of two runs. GStreamer and mpv were not affected. It also covered neither the first gap of that dropout nor a restart of the encoder.
- **Fix.** With [candidates](candidate-uploads.md), the whole backlog is saved as missed media. It cannot enter the channel itself without stalling live viewers for the outage, or renumbering what they have played.
- **Test.** `TestBacklogWithShortSegmentsIsSavedWhole`, `TestSkipLeavesRoomForAnotherPublisher`.
