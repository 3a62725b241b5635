# A restored origin gave a used number to a held candidate

- **Found by** a model that tested the origin independently.
- **Symptom.** After a restore of all replicas without a running shield, `8.ts` had other bytes than when it was played, although the publisher's spool knew that number.
- **Cause.** The backups held a standby's undecided candidate. A step of the clock appended it when the primary's lease ended, before any upload had brought the spool's status.
- **Fix.** A leader that has just started, and has heard of no log from any shield, says so in its first command. Each channel with undecided candidates and a running encoder on air then waits for an upload.
  After 1 minute without one they become missed media, which uses no number of the channel.
- **Cost.** After a power failure of all nodes, a channel whose publishers stay away for 1 minute raises the alarm for its standby's last segment.
- **What the first version broke.** It also waited after the encoder had ended, and then dropped the held end, so the stream never ended. A model that tested the fix found that. `TestHeldEndOutlastsARestartOfAllNodes` shows it.
- **Rejected.** A jump in the origin's time would also show a restore, but not if the clock was set back.
- **Test.** `TestRestoredLogNumbersNoHeldCandidateBeforeAnUpload`.
