# With a backup, a gap in one track of a pull lost later segments and delayed all tracks

- **Found by** a model that tested [the previous fix](bug-pull-counts-gaps-as-media.md) independently, with mock origins and real publishers. Both were regressions from it.
- **Symptoms.**
  - Both servers listed gaps for one track from the pull's start. In 8 of 20 channels, its first 1 to 3 real segments were gaps in the replay.
  - One gap in one track delayed the saves by 7 s instead of 2 s if the backup lagged. A backup with another encoder caused a move, and a segment of filler in the healthy tracks.
- **Causes.** While a backup was live, each gap waited 4 s for a move, even with media listed after it. The other tracks waited for that decision. A single gap was long enough to count as a stall,
  and so was the moment by which a backup was first to end a run of gaps.
- **Fix.** A gap that media follows does not wait. While the server delivers other video, no track waits for a gap, and the encoder changes only if the server's last two segments are gaps and the backup's are media.
  A move that keeps the encoder still fills the first gap, and gaps in all video still hold all tracks for the move.
- **What failed.** With only that, in 1 of 150 random schedules of gaps, a track that began with gaps after a move ran ahead, and four segments of another rendition were unplaced. A gap now waits until the other tracks know their backlogs.
- **Cost.** A gap that media follows by the time of its poll, as at a pull's start, is not filled from the backup. If one track lists gaps for good and the backup has another encoder, the first two stay gaps. Saving them would need the other tracks to wait at every single gap.
- **What remains.** If the primary fails and the backup lists only gaps for a track, the pull [waits for the primary](bug-pull-move-drops-rendition.md) as it does before any move that loses a track. The first segment from the backup is then saved 11 to 13 s after its listing.
- **Tests.** `pull_gaps_test.go`. `TestPullMovesInTimeToABackupThatListsGapsForATrack` is expected to fail.
