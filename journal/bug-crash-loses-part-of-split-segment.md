# A crash silently lost the second part of a split segment (partly open)

- **Found by** a model that tested the fixes of ingest independently.
- **Symptom.** ffmpeg pushed video with separate audio, and one segment had 2.6 s. The publisher was killed after the first part's save, while the second waited for audio.
  The replay had 385 of 400 frames, without a gap, a warning or an unplaced file. The release 293b9ee2 has the bug too. Since [segments of 2.52 s are split](bug-segment-one-frame-too-long.md), they lose 13 frames too.
- **Cause.** An upload left the waiting directory with its first part's submission.
- **Fix.** A video upload and its playlist stay there until its last part is submitted. The progress still has its digest, so the next process airs no part twice.
  That process keeps a restored file as unplaced if the progress has its digest, and its listed duration is too long for one entry. No format changes.
- **Result.** With segments of 2.52 and 2.6 s in MPEG-TS and 2.96 s in fMP4, the whole file is kept and an error names it, in one run each. SIGTERM still saves all 400 frames and names nothing.
- **Cost.** Such a segment is written and synced once more. A crash between the last part's submission and the file's removal names a segment that is complete, so the error says that the end *can* be missing.
- **Test.** `TestCrashBetweenPartsOfSplitSegmentKeepsItsFile`.

## What remains

- The later parts are not played (`crash-leaves-split-segment-unplaced`). Submitting them was rejected without an attempt: a restart begins with a discontinuity, and they usually have no keyframe.
  Holding the first part until the last is complete would delay it at every split, also without a crash.
- From reading the code, the loss is still silent for a split audio file, and for a segment that is split only for its size. Neither was reproduced.
