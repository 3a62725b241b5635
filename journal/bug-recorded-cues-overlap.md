# Recorded subtitles started again from 0 after an encoder's restart

- **Found by:** A model that tested the clients independently.
- **Symptom:** `watch --subtitles-output` put the cues of seconds 12 to 23 at 0 to 11 s.
- **Cause:** The recorder ignored discontinuities.
- **Fix:** At each one, WebVTT cues, also in fMP4, are delayed by the difference between the end of the previous segment and the start of the next. TTML documents are still copied. AES-128 allows only [an estimated shift](bug-recorded-cues-beside-aes-128.md): only the ciphertext has the video's timestamps, and neither a node nor `watch` has the key.
- **Cost:** None measured.
- **Test:** `TestSubtitlesHaveTheTimesOfTheRecording`.
