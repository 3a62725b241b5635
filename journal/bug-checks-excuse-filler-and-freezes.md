# Checks that excused filler, frozen players and lost machines

A model that reviewed 0.6.0 found these, partly by running the checks on invented records.

| Check | It passed | Now | Test |
|---|---|---|---|
| Campaign, `absence` | A replay that got filler, or a skip, 59 s after the late media's acknowledgement | A violation if the replay began 5 s or more after it. An earlier replay keeps what it was listed. | `TestReplayGetsTheMediaThatHasReplacedFiller` |
| Campaign, `durability` | Filler in the replay playlist in place of saved media | Like a gap | None; it is one condition of the readback. |
| Campaign, `ingest` | Any amount of filler at a session's start, without a fault | It needs a publisher's fault since the previous encoder's last entry, and may not outlast that time. | `TestFillerAtASessionStartNeedsAFaultAndAPause` |
| Campaign, `progress` and `failover` | A pinned player without a segment for 31 s, if its edge lost packets, CPU time or its feed | Only a lost region, or an edge that has lost its viewers but not its voters, excuses it. | `TestPinnedPlayerIsExcusedOnlyByAFaultOfItsOwnEdge` |
| Benchmark, `failover` and `silent_stall` | A built-in player's wait after the loss of one machine with service addresses | It counts. | `TestOnlyAnUnsteeredPlayerMayWaitForItsLostRegion` |
| Benchmark, `stall_ratio` | Filler, for HLS viewers | It counts as skipped, as it does for native ones. | `TestFillerIsReportedAsAGap` |
| Benchmark, `silent_stall` | HLS viewers that only an application's code could have told of a late stream | Also reported, as `stock_silent_stall_count` | `TestHLSSilenceIsAlsoCountedWithoutNotices` |

The last is no violation: while the encoder sends nothing, HLS has no answer that a stock player would show.
