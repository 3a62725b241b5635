# A blocked reader of the events stopped the broadcast

- **Found by** a model that read the fix for blocked logs.
- **Symptom.** `publish --events -` saved nothing while its pipe was full.
- **Cause.** Uploads wrote their events synchronously.
- **Fix.** Any output but a regular file has the log's queue.
- **Cost.** A crash can lose the newest events of a pipe.
- **Test.** `TestBroadcastPlaysAndStopsWithoutAReaderOfTheLog`.
