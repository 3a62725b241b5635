# A lagging rendition makes the publisher drop a restarted encoder's first segment

- **Found by** a model that traced the results of an independent ingest test.
- **Symptom.** One rendition lags by almost two segments, and the encoder restarts without a pause. The first segment of the new process gets status 200 and is lost in every rendition, without a gap.
- **Cause.** The last old file of the lagging rendition arrives after the first new file of the other, and advances `leadTime`. `takeOver` therefore classifies the new process as a backup that has run beside the old one, and omits what it has sent before `leadTime`.
- **Attempt.** None.
- **Test.** `TestLateRenditionNearEncoderRestart/lagging-rendition-drops-restarted-encoder-segment` is expected to fail. Its control has no lag.
- **Fix.** Each encoder process is [assembled alone](encoder-sessions.md).
