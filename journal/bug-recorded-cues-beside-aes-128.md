# Recorded cues started again from 0 beside AES-128 video

- **Found by** the model that fixed [this for clear video](bug-recorded-cues-overlap.md).
- **Symptom.** After an encoder's restart, `watch --subtitles-output` wrote cues at times that the file had already used.
- **Cause.** The step at a discontinuity came from the video's timestamps, which AES-128 hides.
- **Fix.** `cueClock` estimates each segment's start from its cues and the durations. The first cue after such a discontinuity sets the delay, unless it continues the earlier times.
- **Cost.** The estimate is exact if cue times count from the first of equal segments and the cues are punctual. Otherwise it can be a segment off, plus a cue's lateness.
  A step back of one segment looks like a late cue and is not corrected, so a cue with its predecessor's times and text is then written once.
- **Limit.** The times count from the first encoder's start, not from the recording's. No exact shift is possible: a cue at 60.5 s fits a segment of 2 s that begins at 59 s as well as one that begins at 60 s.
  An estimate would also replace the first encoder's exact timestamp map, which is written before any cue is known.
- **Rejected:** to store the clock offset at the publisher. It computes that offset from the video's timestamps, and has no key either. The sum of a session's durations equals the cues' clock
  only if that starts at 0 and the publisher has seen the first segment, and nothing shows whether it does.
- **TTML** is shifted as at the publisher. A first version rewrote only the clock times of paragraphs, and copied a document in frames or ticks. Now the outermost `begin` absorbs the shift, in any unit. Only a malformed document is copied.
- **Tests.** `TestSubtitlesContinueAcrossDiscontinuitiesOfEncryptedVideo`, `TestFMP4SubtitlesContinueAcrossRestartsOfEncryptedVideo` and `TestRecordedTTMLIsDelayed`. `TestSubtitlesBesideEncryptedVideoHaveTheTimesOfTheRecording` is expected to fail.
