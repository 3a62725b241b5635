# Live stock players after a pause

## Problem

After a publisher's pause, the origin saves a backlog within about 100 ms. A stock player plays all of it, and stays that far behind.
In `peak-failures-broadcast.yaml`, a pause of 7 s gave about 1,100 violations each of `live_lag` and `silent_stall`.
A frozen player is beyond the lag limit from the backlog's fourth save, so it has 500 ms to move. It polls once per second.

## How a player passes the backlog

| Option | Outcome |
|---|---|
| Leave it out, with contiguous numbers from the origin | Not built. Each track of each entry would need a second number and discontinuity number, and an edge of 0.5.1 would number the same URL differently. The timestamps jump all the same. |
| **Begin the playlist after it** | Chosen for hls.js, Shaka Player and video.js. Media3 throws `BehindLiveWindowException`. |
| **Mark it with `EXT-X-GAP`** | Chosen for unknown players. Numbers and URIs stay, so a player that ignores the tag behaves as before. |

In the source of Media3 1.11.2, `HlsMediaChunk` loads nothing for a gap, and `DefaultAudioSink` moves its clock to a sample that is over 200 ms ahead. That was read, not run.
Its `DefaultHttpDataSource` did run on a JVM against an edge: the guide's listener got `Spillway-Age` every 0.5 s of a held reload. The benchmark's models gained only that notice.

We also shortened the playlists of the pinned players. `interruption_matrix.py`, one run each:

| Player | Pause, MPEG-TS with multiplexed audio | Dropout of 6 s, either container |
|---|---|---|
| Chromium | Fails | Waits out the hole in MPEG-TS, and jumps in fMP4 |
| VLC | Waits out the hole | The same |
| mpv | Returns, but loses 2 s more of media, and freezes twice | The same |
| GStreamer | Freezes for good | Freezes as long as before |

They therefore keep the backlog, and so does AVPlayer, which we cannot run.

## When it learns of it

The rule reads only `SavedAt`, so all edges agree. It also skips the filler of a dropout, which can only be saved after that.
The table has 300 viewers of that scenario's links on six cores, with twice its rate of joins. It counts the violations around the pause, in one run for each of two phases.

| Change | `live_lag` | `silent_stall` |
|---|---|---|
| Gaps, held reloads and the notice | Only viewers that joined in the pause were seen | 0 |
| Such a viewer starts 1 s before the end, and a built-in one is offered blocking reload | 2 and 2 | 0 |
| It starts 0.4 s before the end, and all resume one segment earlier in the second phase | 0 and 4, all hls.js on the start pathway | 0 |
| No start pathway, and blocking reload of video for hls.js | 2 in the second phase, which waited for their audio | 0 |
| **Blocking reload of audio too** | 0 in the second phase | 0 |

Resuming at the newest segment always keeps the lag limit, but left HLS viewers a stall ratio of 0.011 in the next 20 s. One segment earlier it was 0.0055, mostly of one lossy viewer.
That leaves under 1 s for the first download, so the edge halves the rendition index there.

Holding a joiner's first playlist was not built. A monitor or a viewer would see nothing in a long outage.

## Shaka Player needs an overlap

If a playlist shares no segment with the previous one, Shaka Player records wrong start times for its sequence numbers (`createSegments_`). The dates hide that until a discontinuity.
It then anchors new segments at one from before the tag, takes the difference for a step in the dates, and its timeline stops growing. That froze one in a rolling upgrade campaign.
We repeated that upgrade of the publisher with ten players, each of which changed its rendition at another time: 3 s cut off from the origin, and then 1.5 s down.

| Playlist after the pause | Still playing 20 s later |
|---|---|
| Begins after the backlog | 0 of 10, in two runs |
| **Lists it once, and begins after it from the next reload on** | 10 of 10, in one run |

The player then seeks by itself: after a pause of 7 s, three were 5.1 to 6.4 s behind the capture, and 5.1 to 5.9 s before it.

## Recorders

ffmpeg with its own `-user_agent` counted as an unknown player. It ignores `EXT-X-GAP`, so it lost no frame in a pause of 9 s, also if it joined in the pause. But the halved rendition index put
smaller pictures into its MPEG-TS recording, with corrupt packets at the change. With an `Origin` header it counted as a script, whose playlist lacks the backlog.
It is now recognized by `Icy-MetaData: 1`, which libavformat sends by default. Another recorder that obeys the tag must use a replay URL.

## What video.js loses

A playlist that shares no segment with the previous one makes video.js place its first segment at the playhead (`calculateBaseTime_`). At the next change of rendition it
then requests a segment that is too late by the skipped time, and froze for 7 to 11 s in nine of nine playbacks. It did so with the earlier rule too, and never without a pause.

## One rule for all three

hls.js needed a playlist without the backlog, and the other two one with it, and no request tells video.js from hls.js. But hls.js and video.js need less than that:
a playlist that begins after their playhead *while they are stalled*. So every player now gets the backlog once. If its reload was held, that playlist offers blocking reload,
which makes hls.js ask again at once, and the backlog's video is withheld for 1.4 target durations, in which video.js reloads and seeks.

| Option | Outcome |
|---|---|
| A `CAN-SKIP-UNTIL` so short that only hls.js omits `_HLS_skip` | Not built. It is invalid, and video.js would play the backlog and stay behind. |
| Time the reload that follows a short hold | Not built. One more unchanged playlist can make hls.js repeat a segment. |
| **Overlap for all, and withhold the video** | video.js froze for 0 s at the change instead of 4.2 and 6.2 s. All three were back within 0.1 s of their delay, or nearer the live point. |

hls.js pays one round trip, and the connection of the request that it aborts. With 300 modelled viewers, 90% of those on HLS with hls.js, and a pause of 7 s, two seeds had one `live_lag` violation at the pause
before and after, each of a viewer that had joined as it began. The stall ratio of the next 16 s was 0.0008 in both versions for the first seed.

The playlist reaches back beyond its window if the backlog is longer. The CDN's is shared, so it keeps the backlog, and its viewers stay behind as on any server.
After a backlog of over ten entries nothing is skipped, and the window slides as an ordinary one does. Behind a plain server, Shaka Player survived that and a later discontinuity in one run.

## The pinned players' limit

`plain_server_pauses.py` pauses a regular stream for 10 s, and then lists the missed segments. VLC, mpv and GStreamer stayed 4.6, 5.9 and 5.2 s further behind, and Chromium's picture stopped.
HLS has no tag that moves a running player, and the first table shows what a shortened playlist does to them.
