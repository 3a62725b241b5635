# A DASH viewer's clock ran ahead of the media after an outage

A model that tested stock players independently found two symptoms. Shaka Player that joined 30 s into an encoder's outage started `replay=20s` 50 s back, froze for 12.6 s, and stayed 24 s behind. After an outage of 40 s, the live button froze dash.js and Shaka Player for 33 s.

**Cause.** An outage adds one segment of media time, and the clock was fixed at the join. A join during one had the outage in its delay, which dash.js counts from the clock, and Shaka Player from the last segment.

**Fix.** For a script player on an edge, `availabilityStartTime` follows the media once that is two segments behind, and the delay omits the same time. DASH forbids that change, so other players keep the fixed clock.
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

- dash.js repeated the last 5 to 6 s in 4 of 8 players when the end came 10 s after the last segment, and in none of 4 after 1 s. By its source, it seeks back by its delay if the playhead passes the window's end. The playhead stood at 40.0 s, the end of the period, and the media reached 40.08 s. Letting the clock run on after the end did not help. A live MPD's last period now lasts 0.25 s longer, and none of 8 players repeated (`dash_js_repeats_last_segments_at_late_end`). Every dynamic MPD now has that margin (`dash_js_with_dvr_repeats_last_segments_at_late_end`). dash.js and Shaka Player each ended without a repetition with `dvr` at the live point and 18 s behind it, and in replays 7 and 24 s behind.
- video.js skipped 4 s after an outage of 25 s, and with `dvr` did not resume. See below.

## A join during an outage on the CDN

The CDN's MPD kept the clock of the join, and its delay had the stream's lateness. That lateness serves one case: after a backlog, the clock must lie within the MPD, or dash.js waits until it does.
A replay lists its whole stream, and `dvr` its window, so their clocks now omit it (`TestPulledMPDWithAReplayWindowOmitsAnOutageFromItsDelay`).
The live window has six segments, and a join cannot know whether a backlog will follow, so there either Shaka Player after an outage or dash.js after a backlog would be wrong.
A script player's MPD now [has the moving clock on the CDN too](bug-dash-clock-behind-backlog.md) (`TestPulledMPDOfAJoinInAnOutageHasTheUsualDelay`).
The live Shaka Player there then froze for 0 s instead of 13.4 s, and was 6 s behind instead of 24 s. video.js was 5 s behind instead of 11 s, and dash.js was unchanged, in one run each.

## The moving clock stays open

A fixed clock needs a presentation time that includes each outage, and so a new period after a hole. ffmpeg and VLC stop at a new period, so they would need other periods than a browser, also on the CDN.
It was not built. Without the move, both symptoms above return. `TestAvailabilityStartTimeOfAScriptPlayerNeverChanges` is expected to fail.

## video.js after an outage

Its log shows the cause. About 4 s into the stall it excludes its rendition as "no longer updating", and loads the last segment again from another. Its search for the next one then fails with
"No sync info found while using media sequence sync", and the video loader requests nothing more, while the audio continues. Without `dvr`, it recovers when its playhead leaves the live window.

By its source, only a changed list of segment URIs avoids that exclusion. An MPD that changed them with each reload would defeat every cache, and DASH forbids it. It stays open, and was not compared with a plain web server.
