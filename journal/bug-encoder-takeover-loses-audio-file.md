# A takeover between encoders loses an audio file (partly open)

**Found by** a model that tested the fixes of takeovers independently, and by 1,580 simulated schedules of two encoders.

**Symptom.** With equal file names, a takeover lost one audio file of each track.

**Causes and fixes.**

1. If the primary failed between a video and its audio, its audio timed out before its video. The backup's next audio went on air, and the takeover discarded that run's held files. This is open.
2. The primary's audio that was ahead of its video counted as the backup's, and displaced a file with those timestamps. It no longer does if the backup's held run contradicts that (`conflictsWithHeld`).
3. Such audio was kept for the primary's return only if the encoders had different directories. It is now kept whenever the backup does not use it.

In two schedules, encoders with equal timestamps that both stall in their second segment lose a video segment (`early-stall-of-equal-encoders-loses-video`), which is not traced.

**Attempts.** Holding a standby's audio while the video is overdue removed the first cause, and was undone. A second model showed that with segments longer than the target duration, the backup's audio then never replaced a track that had stopped.
Comparing only file numbers in the second fix missed a backup that had not reached that number, and lost audio if playlists have no `EXT-X-MEDIA-SEQUENCE`. Comparing with all held files lost audio that an outdated run contradicted.

**Open** (`encoder-takeover-loses-audio-file`). A file is still lost at a failure between a video and its audio, and at a failure or stall within the first two segments, also with different directories.
So it is if timestamps are under half a segment apart and the backup's video continues the primary's run, so that no takeover passes the backup's held audio.

**Tests.** `TestEncodersWithEqualNamesLoseNoAudio`, `TestBackupAudioReplacesStoppedAudio`, and `TestRedundantEncodersWithCloseTimestamps`, which is expected to fail.
