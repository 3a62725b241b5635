# Playlists and MPDs took back what they had listed

**Found by** two models that tested the stock players and the leads of earlier tests independently.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| While an encoder caught up with a segment every 1.3 s, 4 of 24 segments that Media3 had been listed became `EXT-X-GAP`. | A reload waits at most 1 s for the rest of a backlog, but an entry is skipped if the next follows within 1.5 s. | The session keeps each entry as it was first listed, for all tracks. | `TestSlowBacklogChangesNoEntryThatABuiltInPlayerWasListed` |
| The ended MPD of a `dvr` viewer turned into the next stream. | Its name had no stream. | The name has the period of the join, in a field that earlier edges accept and ignore. | `TestRewindMPDStaysEndedWhenTheChannelStartsAgain` |
| A `dvr` playlist followed a change from fMP4 to MPEG-TS, and players froze or jumped. | Only replays counted that change as the end of a stream. | Replays, `dvr` playlists and MPDs share `listStreamEnds`. | `TestRewindPlaylistEndsAtAChangeOfContainer` |

Withholding an undecided entry needs no session, and all edges would agree. It was not built: in the same case a viewer would get only gaps for about 12 s more, while media was there. With the session's record, another edge can still mark an entry differently, under its own URL.

**The finder's script for the `dvr` MPD** waited for `mediaPresentationDuration` in a session that requests no segment. [A dynamic MPD now has that only after the request for its last segment](dash.md), so its set-up timed out.
`dash_dvr_mpd_moves_to_next_stream` also accepts the last period's `duration` as the end, and is otherwise the same. It shows the bug on 0.6.0, and passes now.
Stating the duration to every session without a segment's request was rejected: a rewound Shaka Player has such a session after a failover, and would freeze.
