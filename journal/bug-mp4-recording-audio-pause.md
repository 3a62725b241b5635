# An MP4 recording that began during an audio pause failed when the audio returned

- **Found by:** A model that tested the client fixes independently.
- **Symptom:** With VP9 and mono AAC, `watch --output` exited with 1 at the first segment with sound.
- **Cause:** A gap has no initialization section, so the client declares 48 kHz stereo, and an MP4 file has only one such section.
- **Fix:** A file that begins without sound gets a padded header, which is overwritten at the first audio. In a pipe and behind the gateway, the samples describe themselves: AAC gets ADTS headers, and FLAC and mono or stereo Opus need nothing.
- **Cost:** 4 KiB per such file. ADTS in MP4 is not standard; it was tested only with libavcodec. A pipe still fails, with an error, for surround Opus or an undeclared codec, whose configuration exists only in the header that has been sent.
- **Why that is a limit:** Before an encoder's first audio, two streams can be equal although their Opus mappings or undeclared codecs will differ. The header precedes the first picture, and players ignore a second one,
  so one of them gets a wrong header. The alternatives are to withhold the video for an unbounded time, to drop the audio, or to transcode.
- **Test:** `TestRecordingThatBeginsInAnAudioPauseGainsTheAudio`. `TestPipeThatBeginsInAPauseOfSurroundOpus` is expected to fail.
