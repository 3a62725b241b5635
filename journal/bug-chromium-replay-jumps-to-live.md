# Chromium's own player left a replay for the live point

**Found by** a model that tested [the earlier fix](bug-hls-replay-start.md) independently, on the CDN, and by its fixer on an edge.

**Symptom.** On the CDN the replay started at the live point. On an edge it started correctly, and jumped there after 6 s.

**Cause.** Chromium skips to the last three entries of a live playlist at its start, and again whenever it has requested every entry that it knew. The earlier test checked only the first picture.

**Fix.** Its playlist ends three or four entries after a playhead that advances with the clock. On the CDN the playlist's name holds that clock's origin, and it is a window of six entries.

**Cost.** A replay on the CDN can start one segment off, and cannot seek. Each second of start time is another small playlist to pull. After a pause, the replay continues where it would have been without one.

**Tests.** `TestReplayOfChromiumBeginsWithAShortPlaylist`, `TestReplayOfChromiumOnTheCDNIsALiveWindowAtItsPlayhead`.
