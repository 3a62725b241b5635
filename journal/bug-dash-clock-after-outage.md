# A DASH viewer's clock ran ahead of the media after an outage

A model that tested stock players independently found two symptoms. Shaka Player that joined 30 s into an encoder's outage started `replay=20s` 50 s back, froze for 12.6 s, and stayed 24 s behind. After an outage of 40 s, the live button froze dash.js and Shaka Player for 33 s.

**Cause.** An outage adds one segment of media time, and the clock was fixed at the join. A join during one had the outage in its delay, which dash.js counts from the clock, and Shaka Player from the last segment.

**Fix.** For a script player on an edge, `availabilityStartTime` follows the media once that is two segments behind, and the delay omits the same time. DASH forbids that change, so other players, and the CDN's shared MPD, keep the fixed clock.
The joining Shaka Player then started 22 s back, did not freeze, and was 5 s behind. The live button of dash.js froze for 0 s.
`TestClockOfAScriptPlayerFollowsTheMediaThroughAnOutage` and `shaka_dash_join_in_outage_freezes_and_stays_behind` show it.

## The live button of Shaka Player stays open

By the source of 5.3.8, it fixes its start time and its delay at the first MPD. Only a duration limits its live edge afterwards.

| Option | Result |
|---|---|
| A moved clock | It still froze for 34 s. |
| A `mediaPresentationDuration` one segment beyond the newest | It froze for 0 s, but `isLive()` was false from then on. Every viewer's application would get that wrong answer after any outage, so it was rejected. |
| A later start of the next period for each viewer | Not built. An outage need not begin a period, a backlog looks like one, and viewers share the text of the periods. |
| `ServiceDescription` for the delay of dash.js | Not needed with the moved clock. Shaka Player would change its speed for it. |

## Two older bugs that the checks of this fix found

Both also show without the moved clock.

- dash.js repeated the last 5 to 6 s in 4 of 8 players when the end came 10 s after the last segment, and in none of 4 after 1 s. By its source, it seeks back by its delay if the playhead passes the window's end. The playhead stood at 40.0 s, the end of the period, and the media reached 40.08 s. Letting the clock run on after the end did not help. A live MPD's last period now lasts 0.25 s longer, and none of 8 players repeated (`dash_js_repeats_last_segments_at_late_end`). With `dvr` it stays open: viewers that are behind share that text, and their ends were not checked with a longer period.
- video.js skipped 4 s after an outage of 25 s, and with `dvr` did not resume. It is open, and its cause was not traced.
