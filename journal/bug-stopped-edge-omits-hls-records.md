# A stopping edge logged no HLS sessions

- **Found by** a model that tested the operator's tools independently.
- **How it showed.** 0 of 5 HLS sessions had a record after SIGTERM.
- **Cause.** Nothing ended those sessions before the last records were written.
- **Fix.** `Handler.CloseSessions` ends them as unavailable.
- **Cost.** None.
- **Test.** `TestCloseSessionsRecordsEachSessionOnce`
