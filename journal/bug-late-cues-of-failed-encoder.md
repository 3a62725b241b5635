# Late cues of a failed encoder were lost

- **Found by** a model that tested ingest independently. 0.5.0 has the bug too.
- **Symptom.** The last subtitle file arrived 1 s after its video, and the encoder crashed. After a backup's takeover or an operator's end, the replay lacked its cues, and `not_carried` was empty. After a restart, they appeared among the successor's.
- **Cause.** `hasLeftoverCue` was false without a next entry, so no remainder entry carried them. At a takeover, only the arrival time told the old encoder's cues from the new one's.
- **Fix.** A cue belongs to the failed encoder if its playlist began before the last entry, no marked discontinuity separates them, and its time is near that entry's. The remainder entry carries exactly those. At a restart, those beyond the last video are discarded with a notice.
- **Failed attempt.** Comparing with the end of the remainder also added one at some clean restarts of ffmpeg, for a cue that began exactly at the end of the video.
- **Cost.** One more entry of 1 ms, which is a gap in each rendition, and only if such a cue exists.
- **Tests.** `TestLateCuesOfAFailedEncoderFollowItsLastVideo`, `TestCuesWithoutVideoAreNotShownAfterARestart`, `TestCueThatBeginsAtTheEndOfTheVideoNeedsNoRemainder`.
