# A rehearsal reported lag for another segment duration

- **Found by** a model that tested the fix independently.
- **How it showed.** ffmpeg made segments of 1.92 s, and the scenario said 2 s. All 30 viewers of an idle deployment violated `live_lag`. So did those of a 2 s stream with a scenario of 4 s.
- **Cause.** The [new check](bug-rehearsal-ignores-lag.md) converts sequence numbers to media time with the scenario's duration.
- **Fix.** If a delivered segment differs from that by over 2%, the report says so, and gives no verdict on lag.
- **Cost.** A rehearsal of a stream with irregular segments does not judge lag, and its stall ratio is still computed with the scenario's duration.
- **Test.** `TestRehearsalWithAnotherSegmentDurationJudgesNoLag`
