# One lost upload after an encoder's restart moved the dates back

- **Found by** a model that tested the clients independently.
- **Symptom.** An encoder crashed after segment 6, and restarted with equal paths and timestamps. When its new segment 6 was lost, the dates stepped back by 10 s.
- **Cause.** Segment 7 was the next number of the crashed session, but skipped one in its own.
- **Fix.** A skip counts as a continuation if the time since the session's last playlist explains it. The crashed session then loses as the superseded one.
- **Rejected.** Always avoiding a superseded session would give a returning primary's backlog to its standby.
- **Test.** `TestLostUploadDoesNotReturnARestartedEncoderToItsPredecessor`.
