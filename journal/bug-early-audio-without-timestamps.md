# Early audio without timestamps became gaps (partly open)

**Found by** a model that tested the fixes of takeovers independently.

**Symptom.** ADTS files that preceded their video were all gaps if the video began at 100 s, and out of sync if it began at 1.4 s. A restart of the encoder or publisher lost or shifted such audio too.

**Cause.** Such a file begins with the video that waits for it. With none waiting, it began at 0 or at the previous encoder's end, and each later file continued from there.

**Fix.** At a publisher's first video, `alignPackedAudio` parses early audio again with that video's times, if all of it is over 10 s behind and one file has the video's number.
That covers large timestamps and a restarted publisher. Files with an ID3 timestamp keep it.

**Failed attempt.** Aligning the oldest early file with every encoder's first video broke streams that had been right, as a second model showed.
Audio was 1.7 s late if the source began between keyframes, late by the lost time if the first video uploads failed, and 2 s early if a restarted encoder repeated its bytes.

**Open** (`audio-without-timestamps-is-early`). Audio that precedes a video with a first timestamp under 10 s is early by that timestamp: 1.4 s with ffmpeg's default `-muxdelay`.
By its timestamps, that is the same as video that starts later. An encoder's restart can lose or shift such audio, and a splice with a timestamp jump can lose all that follows.

**Tests.** Those in `untimed_audio_test.go`. `TestEarlyAudioWithoutTimestampsBeginsWithItsVideo` is an expected failure.
