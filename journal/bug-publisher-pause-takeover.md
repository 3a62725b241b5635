# A pause of the publisher or its disk replaced a healthy encoder

- **Found by** a model that tested ingest independently.
- **Symptom.** After a SIGSTOP of 8 s on busy cores, the standby went on air, and renditions had gaps although no upload had failed.
- **Cause.** A pause was detected only once the standby had sent two segments. And the 1 s of grace could pass while complete uploads of the encoder on air still waited for the channel's mutex behind slow syncs. Replaying 30 recorded channels showed both.
- **Fix.** A timer runs until the encoder is overdue, so its lateness shows any pause. A takeover waits for blocked uploads, for at most 10 s.
- **First attempt.** With only those changes, an encoder that had restarted during the pause lost its whole backlog if the old process's last segment was read after it. A takeover now orders a backlog by when its segments were due (`TestEncoderThatRestartsDuringAPauseKeepsItsBacklog`).
- **Related.** [A backlog that is itself out of order](bug-encoder-restart-in-pause.md).
- **Cost.** An overloaded publisher takes over up to 10 s later.
- **Open since [the origin selects](origin-selection.md)** (`blocked-ingest-repeats-segment`). The spool reports an encoder's silence, and waits only if it is blocked itself. It cannot see uploads that wait behind a sync of the ingest state.
  On real processes, syncs of 5 s of that directory moved the channel to the standby in 2 of 4 runs, and it repeated a segment. A fix needs ingest to tell the spool of its blocked uploads. One attempt was undone, as described below.
- **Test.** `TestPauseBeforeAStandbysSecondSegmentCausesNoTakeover`, `TestTakeoverWaitsForBlockedUploads`.

## Undone: postponing idle records during slow syncs

- **Attempt.** While several encoders ran, ingest announced its syncs of the state file and of waiting uploads to the spool. One that lasted over 0.5 s postponed the channel's idle records until 1 s after its end, and for at most 10 s of silence.
  Announcing only the state file's syncs had changed nothing: an encoder that awaits a segment's response before it sends the playlist waits for the sync of that segment.
- **Gain.** With a healthy primary and syncs of 4 s, the channel had `a6 a7` instead of `a6 b6 a7`. Its longest pause rose from 5.2 to 7.2 s (one run each).
- **Regression,** found by a model that tested the fixes of ingest independently. Repeated slow syncs delayed the takeover from a dead primary, although standbys delivered. A standby's segment cancelled only the earlier syncs, and the next one postponed the idle record again.
- **Two repairs failed.** They stopped the postponement once another session had submitted a segment after the silent one's idle timeout, or after its next segment was due.

The table has the longest pause of a live playlist after the primary's death, in seconds. Segments last 2 s, and `strace` delays each of the publisher's syncs. Each repair had one run per row, on a loaded machine.

| Each sync | Encoders on the publisher | Without the attempt | Attempt | Stop after the idle timeout | Stop after the due time |
|---|---|---|---|---|---|
| 0.3 s | 3 | 3.5 to 3.8 | 6.5 to 6.6 | 6.6 | 3.5 |
| 0.7 s | 2 | 6.3 to 6.4 | 8.4 to 8.5 | 8.4 | 8.6 |
| 0.7 s | 3 | 5.7 to 5.9 | 10.6 to 10.7 | 7.8 | 7.8 |
| 0.7 s | 2, and one on another publisher | 3.1 | 3.9 | 3.6 | 3.6 |

- **Why it was undone.** An announced sync does not say whose upload waits, so a dead primary looks like a blocked one until a standby's segment has passed the same disk.
  The longer pause needs a dead primary and syncs of only 0.3 s, whereas the repeated segment loses no media.
- **Not tried.** Ingest could postpone only a session that has a request in progress, which a dead encoder lacks. It would have to map a request to its session without the channel's mutex, which a sync of the state holds.
