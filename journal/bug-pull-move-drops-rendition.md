# A short outage of a pull's primary lost the rendition that the backup lacks

- **Found by** a model that tested pulls from two servers. It was a regression from 293b9ee2, which waited for its only server.
- **Symptom.** The primary failed for 7 s. The pull moved to a backup with another encoder and without `high`, which was gaps until the return, although the primary listed those segments again.
- **Cause.** Only a move that would lose all sound or all pictures waited for the primary.
- **Fix.** Any move that would lose a track waits, for up to 10 s and while the backup lists the media. A track that has had no segment for 10 s is no reason to wait.
- **Cost.** If the primary stays down, such a move comes after up to 10 s instead of 3 s, so live viewers can stall. The backup's renditions lose no time.
  That includes a backup that lists `EXT-X-GAP` for a track: with real processes, the longest delay of a save rose from 3 to 5 s to 11 to 13 s. Moving at once would lose that track in every short outage
  (`TestShortOutageLosesNoTrackForWhichTheBackupListsGaps`), and nothing shows in advance how long an outage lasts.
- **Limit.** After a longer outage, the rendition is gaps while the pull is on the backup: an entry cannot have the media of two encoders.
- **Tests.** `TestPullSavesARenditionThatOnlyThePausedPrimaryHas`, which was an expected failure, and `TestPullLosesNoTimeInAMoveToABackupWithFewerRenditions`. The model's case "video only on the primary" allowed five lost segments, and now allows none.
