# A backlog was dated by its arrival

- **Found by** a model that checked the ingest fixes independently.
- **Symptom.** If ffmpeg without dates restarted during a pause of the publisher, all its dates were 9 s ahead. With AES-128, they were 16 s ahead after a crash and an upgrade from 0.5.0.
- **Cause.** Only the parts of one split upload were dated back from their arrival.
- **Fix.** So are all entries that are created at once, but not to before the previous entry's end.
- **Cost.** None known.
- **Test.** `TestEncoderThatRestartsDuringAPauseIsDatedFromItsStart`.
