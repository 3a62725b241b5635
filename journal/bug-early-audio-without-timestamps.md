# Early audio without timestamps became gaps

**Found by** a model that tested the fixes of takeovers independently.

**Symptom.** ADTS files that preceded their video were all gaps if the video began at 100 s, and out of sync if it began at 1.4 s. A restart of the encoder or publisher lost or shifted such audio too.

**Cause.** Such a file begins with the video that waits for it. With none waiting, it began at 0 or at the previous encoder's end, and each later file continued from there.

**Fix.** At an encoder's first video, `alignPackedAudio` parses its early audio again with that video's times. Files with an ID3 timestamp keep it.

**Cost.** A publisher that joins a running stream assumes that the first such file begins with the first video, as it already did when the video came first.

**Tests.** The three in `untimed_audio_test.go`. On real processes, 9 of 9 audio files were gaps before the fix, and none after it.
