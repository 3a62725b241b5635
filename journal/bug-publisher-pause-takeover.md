# A pause of the publisher or its disk replaced a healthy encoder

- **Found by** a model that tested ingest independently.
- **Symptom.** After a SIGSTOP of 8 s on busy cores, the standby went on air, and renditions had gaps although no upload had failed.
- **Cause.** A pause was detected only once the standby had sent two segments. And the 1 s of grace could pass while complete uploads of the encoder on air still waited for the channel's mutex behind slow syncs. Replaying 30 recorded channels showed both.
- **Fix.** A timer runs until the encoder is overdue, so its lateness shows any pause. A takeover waits for blocked uploads, for at most 10 s.
- **First attempt.** With only those changes, an encoder that had restarted during the pause lost its whole backlog if the old process's last segment was read after it. A takeover now orders a backlog by when its segments were due (`TestEncoderThatRestartsDuringAPauseKeepsItsBacklog`).
- **Related.** [A backlog that is itself out of order](bug-encoder-restart-in-pause.md).
- **Cost.** An overloaded publisher takes over up to 10 s later.
- **Open since [the origin selects](origin-selection.md)** (`blocked-ingest-repeats-segment`). The spool reports an encoder's silence, and waits only if it is blocked itself. It cannot see uploads that wait behind a sync of the ingest state.
  On real processes, syncs of 5 s of that directory moved the channel to the standby in 2 of 4 runs, and it repeated a segment. A fix needs ingest to tell the spool of its blocked uploads, and was not built.
- **Test.** `TestPauseBeforeAStandbysSecondSegmentCausesNoTakeover`, `TestTakeoverWaitsForBlockedUploads`.
