# A crash just after the spool's write broadcast a segment twice

- **Found by** a model that tested the core independently.
- **Symptom.** The replay had the encoder's files `2 3 3 4` in all tracks.
- **Cause.** The record, the ingest state and the waiting directory are written in turn. After a crash between the first two, the file was both spooled and waiting.
- **Fix.** Each record has the progress that it completes, and the spool keeps the newest after the record's removal. The next process uses it if the state file has not been written since.
- **Cost.** About 2.5 KB per track in each record and in the channel's `known` file. No further sync.
- **Test.** `TestCrashDirectlyAfterASubmissionRepeatsNoSegment`, `TestSourceStateOutlastsItsRecord`.
