# A pinned player's replay depended on its session and on two machines' clocks

Models that tested the core and the operator's tools independently found these. All showed on 0.6.0 too.

A pinned player ignores `EXT-X-START`, so its first playlist ends three entries after the replay's position. The edge lengthened it once the session had requested a segment, or the ticket was 30 s old.

| How it showed | Cause | Fix | Afterwards |
|---|---|---|---|
| ffmpeg froze for up to 24 s if its edge lost the session within 30 s of the join. | The player was past the three entries, so it requested none. | A reload of the same playlist, half a target duration later, ends the clipping. | 0.2 to 1.2 s in 10 replays |
| `spillway restart` froze 4 of 6 replays with separate audio for 22 s. | A checkpoint did not say that a track had been requested. | A saved segment request implies it. | 0.1 s at most |
| With steering's clock 40 s behind, or a placed URL that was opened late, ffmpeg started at the live point. | The ticket seemed 30 s old. | The join's age is checked against the timeline. | The requested segment |
| With steering's clock 60 s ahead, Chromium froze after 8 s. | Its playhead was the position plus the ticket's age. | The same | 30 s in 30 s |
| A restart made a paused Chromium skip its whole pause, 23 to 28 s. | The next process dropped an idle session's checkpoint, with its playhead. | It keeps the playhead. | 6 and 8 s, as without a restart |

A model that tested these fixes found an older one: at a round trip of 300 ms or more, Chromium's separate audio jumped 2 s ahead. The player started 6 s after its join, and skipped to the last three files of a reload.
The playhead now counts from the request for the replay's first segment. At 400 ms the sound then stayed in step (one run). At 600 ms it still shifted, [for another reason](bug-chromium-replay-shifts-sound-on-long-path.md).

## The join's age

The URL has the live end that steering saw, so the join lies between the saves of two entries. The edge keeps the ticket's age if it is within 4 s of that interval, and otherwise takes the later save.
With equal clocks nothing changes. With other clocks, a successor's playhead is up to one segment early.

| Rejected on paper | Reason |
|---|---|
| The origin's clock for all tickets | One replica with a wrong clock would then shift every ticket at each election, which is harmless today. |
| An offset for each steering node, from its replies | A ticket names no issuer, and another region's node sends this edge no reply. |
| Only the media time since the join | A backlog would advance Chromium's playhead by its length. |

## What remains

A live join has no such evidence. After a wipe of all replicas, an edge refuses the tickets of a steering node whose clock is behind, for as long as the difference (`clock-offset-refuses-joins-after-wipe`).
Only a timeline's ID in the ticket would end that. For the same time after its start, an edge marks a new built-in player's older entries as skipped.
A player that repeats its first playlist after a second, because the response failed, starts at the live point.

## Tests

`internal/edge/hls/replay_start_test.go`. Four of its tests fail without the fixes.
