# The browser player froze again after a dropout inside a GOP

- **Found by** a model that tested the clients independently. It is a regression of [keeping such a segment whole](bug-dropout-inside-gop.md).
- **Symptom.** After the source had returned from a dropout of 20 s, the live page played 1 s, froze for 4 s and left its healthy edge, or fell back from WebTransport to HLS.
- **Cause.** The long entry has a hole in its multiplexed audio. In MPEG-TS, hls.js fills a hole of under 10 s with silence, but removes a longer one, and appends the next segments' audio without a hole too.
  So the buffer ended at second 12 when the pictures were at second 32, and the jump to the live point found no sound.
- **Fix.** After a segment whose audio ends 10 s or more before its video, the engine resets the transmuxer of hls.js, which then places the next segment by its timestamps. That method is private, so a unit test calls it on the pinned version.
- **What was not enough.** Over WebTransport the jump then landed inside the hole, and the picture still froze for 3.9 s. A live jump now lands after it.
- **Caused by the fix,** and found by a model that tested it. The first threshold was 5 s. If only the audio dropped out for 7 s of an 8 s segment, the reset kept hls.js from filling that hole, and the page skipped 7.4 s of pictures.
- **Result.** The second freeze lasts 1.0 s over both transports, and 1.1 s in a replay, without a failover.
- **Cost.** The picture continues with about 2 s of buffer, and one page stalled for 0.3 s while it regained the rest. The frames between the dropout and the next keyframe are skipped, with a notice.
- **Limit.** After a dropout of 8 s, the page plays the rest of the hole as a held picture, as it plays filler. It froze for 5.2 s and then 3.2 s, which together is about the dropout's length.
- **Tests.** The last five of `web/test/filler.test.js`, and the script `page_freezes_after_dropout_inside_gop`.
