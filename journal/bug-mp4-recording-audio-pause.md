# An MP4 recording that began during an audio pause failed when the audio returned

- **Found by:** A model that tested the client fixes independently.
- **Symptom:** With VP9 and mono AAC, `watch --output` exited with 1 at the first segment with sound.
- **Cause:** A gap has no initialization section, so the client declares 48 kHz stereo, and an MP4 file has only one such section.
- **Fix:** A file that begins without sound gets a padded header, which is overwritten at the first audio. In a pipe and behind the gateway, the samples describe themselves: AAC gets ADTS headers, and FLAC and mono or stereo Opus need nothing.
- **Cost:** 4 KiB per such file. ADTS in MP4 is not standard; it was tested only with libavcodec. A pipe still fails, with an error, for surround Opus or an undeclared codec, whose configuration exists only in the header that has been sent.
- **Test:** `TestRecordingThatBeginsInAnAudioPauseGainsTheAudio`.
