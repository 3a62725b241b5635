# A backup's first audio silenced the stream

**Found by** a model that tested the fixes of takeovers independently, with scheduled uploads of ffmpeg's files. 0.5.0 has the bug too.

**Symptom.** Two encoders with equal file names and different timestamps started 0.1 s apart. Separate audio was gaps from the third file on, without an error.

**Cause.** Before the first video, every segment goes on air. The backup's audio replaced the primary's, and then kept it off air, although only the primary's video was carried.

**Fix.** At the first video, `removeRivalAudio` chooses between audio files of one track and number: by sender, and else by the nearer timestamps.
Demoting any audio whose timestamps are far from the video's was not built, because audio that has passed a splice first looks the same.

**Test.** `TestEncodersThatStartTogetherKeepTheirAudio`.
