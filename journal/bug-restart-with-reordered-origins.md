# A restart with reordered origins left a replica without a quorum

- **Found by** a model that tested the operator's tools independently.
- **How it showed.** The first replica restarted with a running peer's ID and never became ready.
- **Cause.** The reload refused the change and advised a restart, and the stop handler checked only that the file loads.
- **Fix.** Both share `checkRestartable`, which refuses a changed order and says to restore it. A restart by signal is not checked.
- **Cost.** None.
- **Test.** `TestReloadAndStopRefuseAChangeThatBreaksTheNode`
