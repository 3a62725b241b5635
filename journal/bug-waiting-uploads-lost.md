# A publisher's restart lost uploads that it had answered

- **Found by** a model that tested ingest independently.
- **Symptom.** SIGTERM lost an audio file and a cue that waited for their video. A crash also lost the newest segment.
- **Cause.** Waiting uploads were only in memory.
- **Fix.** `waiting.go` syncs each before the answer, and restores it for the encoder's next playlist. A shutdown waits up to 700 ms for the other renditions of a segment; 1 of 2,000 random broadcasts had split one over two entries.
- **Cost.** Most segments are written and synced twice. A restored file that no playlist lists again is discarded with an error.
- **Test.** `TestWaitingAudioAndCuesSurviveARestart`, `TestRestoredSegmentStatesItsAge`, `TestShutdownWaitsForTheOtherRenditionsOfASegment`, `TestRandomBroadcasts`.
