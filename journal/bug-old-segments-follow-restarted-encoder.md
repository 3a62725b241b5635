# A late rendition's old segments are saved after those of the restarted encoder

- **Found by** a model that tested ingest independently.
- **Symptom.** The publisher is killed and down for 4 s, and the encoder restarts soon after. The first files of one rendition since the downtime are from the old encoder process, and arrive once the new one is on air. The replay has them after segments of the new process, and other segments of that process become gaps.
- **Cause.** The rendition has no run that ties the files to the old period, so `assignPeriod` gives them the new one. `belongsOnAir` accepts the first file of a listed rendition at any timestamp after the last slot. The aligner bridges the jump with gaps, and the new files of that rendition are held like those of a standby.
- **Attempt.** Limiting that jump to the elapsed time plus the encoder timeout restored the order in the test and in two schedules against real processes. The old files were then lost, and `TestTimeline` failed for a leading rendition that returns after a restart.
- **Test.** `TestLateRenditionNearEncoderRestart/old-segments-follow-restarted-encoder` is expected to fail. Its control has no downtime.
- **Fix.** Each encoder process is [assembled alone](encoder-sessions.md).
