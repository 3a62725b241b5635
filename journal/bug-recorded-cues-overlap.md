# Recorded subtitles started again from 0 after an encoder's restart

- **Found by:** A model that tested the clients independently.
- **Symptom:** `watch --subtitles-output` put the cues of seconds 12 to 23 at 0 to 11 s.
- **Cause:** The recorder ignored discontinuities.
- **Fix:** At each one, WebVTT cues are delayed by the difference between the end of the previous segment and the start of the next. AES-128 hides those timestamps, and subtitles in fMP4 are copied, so neither is shifted.
- **Cost:** None measured.
- **Test:** `TestSubtitlesHaveTheTimesOfTheRecording`.
