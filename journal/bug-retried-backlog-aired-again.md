# A restarted publisher broadcast its encoder's retries again

- **Found by** a model that tested the publisher independently.
- **Symptom.** The standby had saved nine segments and ended the stream. The primary then saved them again.
- **Cause.** A process's first segment counted as live, and so did the burst after it.
- **Fix.** The spool keeps the last source time. If ingest recognizes the encoder, the restart counts as a pause of that source.
- **Cost.** One optional field in the spool.
- **Test.** `TestBacklogThatAnEncoderRetriesAfterARestartIsCovered`.
