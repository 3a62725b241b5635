# A pull's move left a gap in a healthy rendition

- **Found by** a model that ran its own tests against [the selection of a pull's server](bug-pull-server-selection.md).
- **Symptom.** The audio had stopped on the primary, and the backup returned 18 s later. One of two healthy renditions then lacked a segment, in 17 of 40 seeds.
- **Cause.** A backup shows that it is live when it lists a segment, which is also when the tracks poll theirs. The move fell between two renditions, and its boundary follows all media that any track has passed on.
- **Fix.** A move to another encoder waits while a delivering track lacks the segment that another has just passed on. That counts for a quarter of a target duration, so a track that always lags cannot prevent the move.
- **Cost.** Such a move is up to that much later.
- **Test.** `TestMoveOfAPullWaitsUntilItsTracksHaveTheSameSegment`.

## After an outage of both servers

- **Found by** a model that tested the pull independently.
- **Symptom.** Both servers failed for 12 s, and then listed everything. Those 12 s were lost in all tracks, without a gap.
- **Cause.** One track retried first and passed on its backlog. The others still counted as stalled, so the pull moved, and began after that track. Audio alone did that too, although ingest drops it without video.
- **Fix.** A move to another encoder also waits for 1 s after a track's first segment that follows a stall. The others retry within that time. The boundary follows only the video.
- **Open.** If one rendition continues alone, the other tracks have filler for that time. An earlier boundary would repeat it in that rendition, which was [the bug before](bug-pull-server-selection.md). `TestPullSavesARenditionThatFailedBeforeTheBackupReturned` is an expected failure.
- **Tests.** `TestMoveOfAPullBeginsAfterItsLastPictures`, and `TestPullLosesNothingInAnOutageOfBothServers`, of which at least 4 of 40 seeds failed before, and none of 100 after.
