# A segment overlapped its predecessor by one frame

- **Found by** a long fault campaign, once, as an overlap of 100 ms at 10 frames/s. Its record no longer exists, so this cause fits it without being proved for it.
- **Symptom.** Two entries of 2 s lasted 2.1 and 2 s.
- **Cause.** If ffmpeg cannot begin an upload, it discards that keyframe and continues the segment. Ingest cut that segment at the frame after the missing one.
  If another rendition had lost its upload instead, its next segment began at the keyframe, one frame before that cut.
- **Fix.** The time of a discarded keyframe belongs to the gap after it. Four cases in `channel_test.go` now expect 2, 2 and 2 s instead of 2.1, 2 and 1.9 s.
- **Wrong guess.** Over 70 clean restarts of the campaign's encoders gave no overlap.
- **Cost.** None.
- **Test.** `TestIntactRenditionDoesNotOverlapTheSegmentBeforeADiscardedKeyframe`.
