# A pull's move left a gap in a healthy rendition

- **Found by** a model that ran its own tests against [the selection of a pull's server](bug-pull-server-selection.md).
- **Symptom.** The audio had stopped on the primary, and the backup returned 18 s later. One of two healthy renditions then lacked a segment, in 17 of 40 seeds.
- **Cause.** A backup shows that it is live when it lists a segment, which is also when the tracks poll theirs. The move fell between two renditions, and its boundary follows all media that any track has passed on.
- **Fix.** A move to another encoder waits while a delivering track lacks the segment that another has just passed on. That counts for a quarter of a target duration, so a track that always lags cannot prevent the move.
- **Cost.** Such a move is up to that much later.
- **Test.** `TestMoveOfAPullWaitsUntilItsTracksHaveTheSameSegment`.
