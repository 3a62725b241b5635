# A paused replay on the CDN lost segments

**Found by** a model that tested the fix independently.

**Symptom.** After a pause of 20 s, VLC and mpv skipped about 10 s. On an edge they did not.

**Cause.** Their playlist was a window of six entries that advanced with the clock.

**Fix.** Its name holds the time of the join. The first entry stays, and after 30 s the edge redirects to the playlist that all viewers share.

**Cost.** One more round trip to the CDN for each reload. Chromium's own player [still skips](bug-chromium-skips-pause.md), and failed at the resumption in 2 of 6 runs.

**Tests.** `TestReplayOfAPinnedPlayerOnTheCDNKeepsItsEntriesDuringAPause`.
