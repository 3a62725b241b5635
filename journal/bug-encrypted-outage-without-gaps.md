# A long outage of an encrypted stream left no gaps

- **Found by** a model that tested ingest independently.
- **Symptom.** 80 s of missing video gave a discontinuity and 0 s of gaps.
- **Cause.** A playlist that skipped over 32 numbers began a new clock.
- **Fix.** It may also skip as many as the elapsed time explains.
- **Cost.** None.
- **Test.** `TestLongOutageOfAnEncryptedStreamBecomesGaps`.
