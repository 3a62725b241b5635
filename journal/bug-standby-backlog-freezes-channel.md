# A standby's backlog froze the channel

- **Found by** a model that tested the origin independently.
- **Symptom.** The primary's encoder restarted while the standby's publisher drained a backlog of 80 s. Live viewers waited 47 s.
- **Cause.** A skip waited for the lease of any session that was behind, and every old segment renewed that lease.
- **Fix.** `getBacklogDeadline` ends the wait after 5 s and one target duration, and the backlog's segment becomes missed media. Viewers then waited 11.3 s, of which 4 s are the restart.
  A locked encoder with a constant delay is still awaited, because the takeover must be exact. While the waiting session uploads a backlog itself, the other gets up to 30 s more, since no viewer is live.
- **Test.** `TestBacklogOfAStandbyDelaysALiveEncoderBySeconds`.
