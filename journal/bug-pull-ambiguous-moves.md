# Three moves and restarts of a pull have no right answer (open)

- **Found by** models that tested pulls from two servers independently.

Each attempt below was built, and run against the pull's tests in simulated time, with segments of 2 s.

## A backup without dates that lags (`undated-pull-repeats-lag-of-backup`)

- **Symptom.** The move repeats the backup's lag.
- **Failed attempt.** Trusting equal timestamps for a lag of up to 60 s instead of 10 s removed the repeat of a backup that was 11 s late.
  It lost 6 of 20 segments of every track, without a gap or an error, if the backup's encoder had started 11 s later, as two ffmpegs ordinarily do (`TestMoveToAnEncoderThatHasStartedLaterOmitsNothing`).
- **Why no fix exists.** Both backups send equal playlists and timestamps at equal times. Only their pictures differ. A repeat is the lesser harm, because it discards nothing. `EXT-X-PROGRAM-DATE-TIME` or equal bytes decide the case.

## A rendition that has stalled long before the move (`pull-loses-backlog-behind-leading-rendition`)

- **Symptom.** One rendition fails while the backup is down, and the others continue. After the move, it lacks 4 segments that the backup lists. Viewers have the other renditions for that time.
- **Failed attempt.** Beginning at the stalled rendition's position saved those 4 segments, and played the same 8 s twice in the other rendition and the audio.
- **Not built.** The backup's segments cannot fill the gaps, because they have other timestamps and would play with the primary's audio. Holding the other tracks until a backup returns would stop the channel for one rendition.

## A restart with equal bytes (`undated-pull-misses-restart-with-equal-bytes`)

- **Symptom.** An origin without dates plays the same file again, and is unreachable until its playlists are full. The pull waits until that run passes the old position.
- **Failed attempt.** Taking any advancing playlist that is over three segments behind for a restart aired 1,700 of 1,750 samples instead of 1,000. A server that only lags then repeated 20 s of a live event (`TestPullWaitsForAServerThatLags`).
- **Why no fix exists.** Both send the same bytes under the same names. The timeline already has every frame that the pull omits.
