# An early restart filled a gap of the previous process

- **Found by** the model that wrote ingest, which had recorded it as a limit.
- **Symptom.** If the first entry lacked a rendition, an encoder that restarted within 10 s put its own first segment there.
- **Cause.** A part matched slots of earlier periods, and the old listing of its name.
- **Fix.** It matches only its own period. A late first file waits 250 ms for a playlist that begins anew.
- **Cost.** None.
- **Test.** `TestEarlyRestartFillsNoGapOfThePreviousProcess`.
