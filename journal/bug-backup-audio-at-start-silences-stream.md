# A backup's first audio silenced the stream

**Found by** a model that tested the fixes of takeovers independently, with scheduled uploads of ffmpeg's files. 0.5.0 has the bug too.

**Symptom.** Two encoders with equal file names and different timestamps started 0.1 s apart. Separate audio was gaps from the third file on, without an error.

**Cause.** Before the first video, every segment goes on air. The backup's audio replaced the primary's, and then kept it off air, although only the primary's video was carried.

**Fix.** At the first video, `removeRivalAudio` chooses between audio files of one track and number: by sender, and else by the nearer timestamps.
Demoting any audio whose timestamps are far from the video's was not built, because audio that has passed a splice first looks the same.
A second tester showed the same loss if only the backup's audio precedes the video. A playlist's first audio from another sender, over 10 s from the first video, now leaves the air too.
That first lost audio whose own sender had merely started earlier, as a third tester showed, so a run that has reached the video's timestamps stays.

**Open.** That case remains with one sender or nearer timestamps. With timestamps 0.7 s apart, the backup's audio can accompany the primary's video.

**Tests.** `TestEncodersThatStartTogetherKeepTheirAudio`, `TestBackupAudioAloneBeforeTheFirstVideoLeavesTheAir`, `TestAudioOfAnotherSenderThatStartsFirstStaysOnAir`.
