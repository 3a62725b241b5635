# A backup's first audio silenced the stream

**Found by** a model that tested the fixes of takeovers independently, with scheduled uploads of ffmpeg's files. 0.5.0 has the bug too.

**Symptom.** Two encoders with equal file names and different timestamps started 0.1 s apart. Separate audio was gaps from the third file on, without an error.

**Cause.** Before the first video, every segment goes on air. The backup's audio replaced the primary's, and then kept it off air, although only the primary's video was carried.

**Fix.** At the first video, `removeRivalAudio` chooses between audio files of one track and number: by sender, and else by the nearer timestamps.
Demoting any audio whose timestamps are far from the video's was not built, because audio that has passed a splice first looks the same.
A second test showed the same loss if only the backup's audio precedes the video. A playlist's first audio from another sender, over 10 s from the first video, now leaves the air too.
That first lost audio whose own sender had merely started earlier, as a third test showed, so a run that has reached the video's timestamps stays.
The loss remained with one sender, or if the backup's audio came between the first video and its audio. In a stream's first 10 s, `removeStandbyAudio` therefore
replaces audio that fits the standby's video by audio that fits the video on air. A playlist's first file does so only within a target duration of the first video,
because a restarted primary's otherwise displaced a file of the backup.

**Open** (`backup-audio-accompanies-primary-video`). The backup's audio can stay on air if timestamps are under 10 s apart with one sender, or under 3 s with two.
With timestamps 1.5 s apart, a primary that returns from a stall can likewise put its audio beside the backup's video.
Replacing audio by sender alone, at 0.7 s apart, repeated two files that entries had already carried.

**Tests.** `TestEncodersThatStartTogetherKeepTheirAudio`, `TestBackupAudioAloneBeforeTheFirstVideoLeavesTheAir`, `TestAudioOfAnotherSenderThatStartsFirstStaysOnAir`, `TestEncodersWithEqualNamesLoseNoAudio`, `TestRestartedPrimaryDoesNotDisplaceBackupAudio`.
