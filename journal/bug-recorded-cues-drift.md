# Recorded cues were early after a publisher's restart, and a day late after 13 hours

- **Found by** a model that tested the clients independently.
- **Symptom.** After a restart of 4 s, every cue of `watch --subtitles-output` was 4 s early. With an encoder that had run for 14 hours, the first cue was at 26:30:43.
- **Cause.** At a discontinuity the recorder closed the step of the timestamps for the cues, but the recorded MPEG-TS keeps it. And it reduced the difference of two timestamp maps to 33 bits, but not the cue's own time.
- **Fix.** In MPEG-TS, a forward step of at most the skipped time plus 10 s stays a hole for the cues too. Each cue gets the one of its 33-bit times that is nearest to the recording's length.
- **Cost.** None. Players differ at a hole of over 10 s, which ffmpeg closes. The cues then follow the file's timestamps, as after any skip.
- **Test.** `TestSubtitlesFollowTheTimestampsOfTheRecordedVideo`.
