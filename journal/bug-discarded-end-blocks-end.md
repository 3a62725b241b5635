# A discarded end made a publisher ignore the operator's

- **Found by** a model that tested the publisher independently.
- **Symptom.** The primary's encoder stopped cleanly, the standby continued and then failed. `EXT-X-ENDLIST` at the primary got status 200, and ended nothing.
- **Cause.** Ingest and the spool dropped an end that followed an end, even one that was never saved.
- **Fix.** The publisher drops it only if its own end was not discarded, or the origin says that the stream has ended.
- **Cost.** A repeated end after a restart has a `refused` event.
- **Test.** `TestRepeatedEndIsSavedOnlyIfTheStreamContinues`.
