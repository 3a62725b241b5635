# Two players lose tracks at a change of pathway

Both faults are in the player's own state, and no server that sends valid HLS can prevent them. Each script has `--plain-server`, which plays ffmpeg's files
from two static web servers with Content Steering, and `--guide`, which adds the lines of the HLS guide to the page. These are single runs.

| Script | Plain servers | With the guide's lines |
|---|---|---|
| `video_js_changes_language_when_edge_dies` | 3 of 6 players lose their tracks | 0 of 6 on plain servers, one with a freeze of 1.3 s; 0 of 4 on edges |
| `hls_js_loses_subtitles_at_edge_move` | 284 of 300 samples have no subtitle | 0 of 366 on edges |

Service addresses avoid both, because the pathway never changes. Our own player uses no video.js, and gives hls.js only one pathway (`splitPathways`).

## video.js 8.24

One failed request of a track calls `onError` in `media-groups.js`, without a retry. That selects the default audio, or disables the subtitles.
The request has gone to the dead machine, so no server sees it, and nothing in HLS selects a track of a running player.

| Option | Verdict |
|---|---|
| Change the steering manifest sooner | The control changes it at the instant of the death. The player still reloads a track before it reloads the manifest. |
| Make each language the default of its own group | Not built. The player offers no choice between groups, and subtitles have no such exception. |
| Serve the tracks from another host | Not built. The fault then follows that host's death. |
| **Restore the selection in the page** | A response hook runs before `onError`, and a microtask after it. |

## hls.js 1.7.5

At a change of group, `SubtitleTrackController` removes the track's element with its cues. `SubtitleStreamController` keeps its buffered ranges if `subtitleOptionsIdentical`, and never loads them again.
That function compares the number of tracks and, in order, `STABLE-RENDITION-ID` or else seven attributes. RFC 8216, section 4.3.4.1.1, requires the same members in each group, with those seven attributes equal.

| Option | Verdict |
|---|---|
| A `STABLE-RENDITION-ID` for each pathway | Built. hls.js kept its subtitles (1 of 389 samples had none). Shaka Player listed the track three times, and froze when its edge died: its `getTagKey` compares every attribute that hls.js does. No header of the join tells the two apart. |
| Another order of the tracks in each group | Not built. It does nothing for one track, and two have fewer orders than there are pathways. |
| A further track in some groups | Not built. It is invalid, and viewers would see it in the menu. |
| One group for all pathways | Not built. The subtitles would end with that group's edge. |
| Repeat the buffered cues in the first file after a move | Not built. The file would differ from the origin's, the edge does not know the buffer, and other players would show cues twice. |
| **Reset the ranges in the page** | The page repeats the event with no tracks, and then with the real ones. |
