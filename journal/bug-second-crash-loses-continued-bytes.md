# A second crash lost all bytes of a continued response

- **Found by** a model that tested the fixes of the bill independently, on real processes.
- **Symptom.** An edge crashes 11 and 45 s into slow downloads, with records every 10 s. Those that span both crashes were billed 35 to 68% of the IP bytes that arrived.
- **Cause.** The next process does not admit a session whose last request is older than its idle timeout. The rest of its response had one record, at the connection's end.
- **Fix.** The connection offers its unclaimed bytes at each reconciliation, and `UnadmittedResponse` accepts them once in each interval, under one `record_id`.
  Bytes that are in no record yet still go to the viewer's session if a later request is admitted.
- **Result.** The same downloads were billed 90 to 97%, which lacks under one interval for each crash. With one crash, eight downloads were billed 97 to 100%, against 96 to 99%. A restart before or after a crash billed no byte twice.
- **Cost.** One line in each interval for such a response. The bytes of the interval in which it finishes wait for the connection's next request or its end.
- **Tests.** `TestContinuedResponseWithoutASessionIsReportedBeforeItsEnd` and `TestUnadmittedResponseHasOneRecordInEachInterval`.
