# Recorded cues started again from 0 beside AES-128 video (partly open)

- **Found by** the model that fixed [this for clear video](bug-recorded-cues-overlap.md).
- **Symptom.** After an encoder's restart, `watch --subtitles-output` wrote cues at times that the file had already used.
- **Cause.** The step at a discontinuity came from the video's timestamps, which AES-128 hides.
- **Fix.** `cueClock` estimates each segment's start from its cues and the durations. The first cue after such a discontinuity sets the delay, unless it continues the earlier times.
- **Cost.** The estimate is exact if cue times count from the first of equal segments and the cues are punctual. Otherwise it can be a segment off, plus a cue's lateness.
- **Still open.** The times count from the first encoder's start, not from the recording's. No exact shift is possible: a cue at 60.5 s fits a segment of 2 s that begins at 59 s as well as one that begins at 60 s.
  An estimate would also replace the first encoder's exact timestamp map, which is written before any cue is known. TTML documents state their own times, and are still copied; rewriting them was not attempted.
- **Tests.** `TestSubtitlesContinueAcrossDiscontinuitiesOfEncryptedVideo`, `TestFMP4SubtitlesContinueAcrossRestartsOfEncryptedVideo`, and the expected failure `recorded-cues-restart-with-aes-128`.
