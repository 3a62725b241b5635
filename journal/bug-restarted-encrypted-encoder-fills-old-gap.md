# A restarted encoder's AES-128 segment fills a gap of an earlier downtime

- **Found by** a model that tested ingest independently.
- **Symptom.** The publisher is killed and down for 4 s, one rendition then lags by almost two segments, and the encoder restarts. A segment of the new process is saved in a gap of the downtime, before the last segments of the old process. Others of its first segments are lost.
- **Cause.** The lagging rendition delays the takeover until the old run of the other rendition is overdue. `belongsOnAir` then accepts any segment that finds a slot: its check for a restarted encoder covers only the first segment of a playlist. Encrypted segments have only the times of their playlist clock, and those of the new clock match the gaps.
- **Attempt.** None.
- **Test.** `TestLateRenditionNearEncoderRestart/restarted-encrypted-encoder-fills-old-gap` is expected to fail. Its control has no lag.
- **Fix.** Each encoder process is [assembled alone](encoder-sessions.md).
