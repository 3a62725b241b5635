# A pause of the publisher or its disk replaced a healthy encoder

- **Found by** a model that tested ingest independently.
- **Symptom.** After a SIGSTOP of 8 s on busy cores, the standby went on air, and renditions had gaps although no upload had failed.
- **Cause.** A pause was detected only once the standby had sent two segments. And the 1 s of grace could pass while complete uploads of the encoder on air still waited for the channel's mutex behind slow syncs. Replaying 30 recorded channels showed both.
- **Fix.** A timer runs until the encoder is overdue, so its lateness shows any pause. A takeover waits for blocked uploads, for at most 10 s.
- **First attempt.** With only those changes, an encoder that had restarted during the pause lost its whole backlog if the old process's last segment was read after it. A takeover now orders a backlog by when its segments were due (`TestEncoderThatRestartsDuringAPauseKeepsItsBacklog`).
- **Related.** [A backlog that is itself out of order](bug-encoder-restart-in-pause.md).
- **Cost.** An overloaded publisher takes over up to 10 s later.
- **Test.** `TestPauseBeforeAStandbysSecondSegmentCausesNoTakeover`, `TestTakeoverWaitsForBlockedUploads`.

## A slow sync of the ingest state

- **Symptom.** Since [the origin selects](origin-selection.md), syncs of 5 s of the ingest state's directory moved the channel to the standby in 2 of 4 runs, and it repeated a segment.
- **Cause.** The spool reports an encoder's silence, and waited only if it was blocked itself. It could not see uploads that waited behind a sync of ingest.
- **Fix.** While several encoders run, ingest announces its syncs (`BeginSourceSync`). One that lasts over 0.5 s postpones the channel's idle records until 1 s after its end, and for at most 10 s of silence.
  Any encoder's next segment ends that, so a standby that the sync does not block still takes over in time. With one encoder, whose standby is on another publisher, nothing changes.
- **First attempt.** It announced only the writes of the state file, and changed nothing on real processes. An encoder that awaits a segment's response before it sends the playlist waits for the sync of that segment.
- **Result,** with two scripted encoders and `strace` delaying the directory's syncs by 5 s for 6 s, one run each:

  | Primary | Unchanged | Fix |
  |---|---|---|
  | Healthy | `a3 b3 a4`, 4 s without a save | `a3 a4`, 7 s without a save |
  | Dies after `a4` | `a3 b3 a4 b4`, 4 s without a save | `a3 a4 b4`, 7 s without a save |

- **Cost.** The repeated segment had covered part of the wait, so the pause between saves is longer. A standby on another publisher also waits if the blocked one has two encoders.
  After a primary's death, the pause was 3 s with and without the fix if each sync took 1 ms or 0.3 s. With 0.7 s it rose to 4 s.
- **Tests.** `TestTakeoverWaitsForBlockedUploads`, `TestChannelAnnouncesItsSyncsOnlyWithSeveralEncoders`, `TestSlowSyncOfTheSourcePostponesTheIdleRecord`.
