# dash.js that joined with `dvr` during a pause could not reach the live point (partly open)

- **Found by** a model that tested [the fix of joins during an outage](bug-dash-clock-after-outage.md#a-join-during-an-outage-on-the-cdn) independently.
- **Symptom.** The origin paused for 35 s, and the player joined after 30 s. After the backlog, its window ended 29 to 34 s before the live point, and a seek left it 35 to 40 s behind.
- **Cause.** The clock of such a join omits the stream's lateness, and an edge corrected only a clock that was ahead of the media.
- **Fix.** For a script player with `dvr` or in a replay, an edge also advances a clock that is two segments behind the media, and keeps it so at the stream's end. The seek left both players 5 s behind.
- **On the CDN.** A pull does not show the player, so the clock stayed fixed there. Steering now marks a script player in the MPD's name, and the CDN's MPD of that name follows the same rule as an edge's.
  A new suffix would get status 404 from edges of the previous release, so the mark is 1 ms in the delay, which is otherwise a multiple of 100 ms. The window then ended at the live point instead of 29 s before it, and the seek left
  both players 5 s behind instead of 36 s, in one run each. The cost is that `availabilityStartTime` now moves on the CDN too.
- **Open.** Shaka Player keeps the clock of its first MPD, so on an edge too it stays behind after such a backlog: 39 s in 4 of 4 players with this fix, and in 2 of 4 without it, where the others started after the backlog and were 8 s behind. With the lateness in the clock it was 68 s.
- **Tests.** `TestClockOfAScriptPlayerFollowsTheMediaThroughABacklog` and `TestClockOfAPulledMPDReachesTheLivePointAfterABacklog`. `shaka_stays_behind_backlog_on_dash` is expected to fail.
