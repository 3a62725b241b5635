# A pause of the publisher caused takeovers between healthy encoders

- **Found by** a model that tested ingest independently.
- **Symptom.** Three pauses of 8 s left 83 gaps in 10 channels.
- **Cause.** The pause counted as the silence of the encoder on air.
- **Fix.** After a time without any upload, or a late timer, that encoder has 1 s to appear in the backlog.
- **Cost.** A true takeover directly after a pause is 1 s later.
- **Test.** `TestPauseOfThePublisherCausesNoTakeover`.
