# One presentation and one renderer

## Problem

Two renderers and four places that assembled playlists each read `media.Entry`, a storage record, by themselves. `MediaPlaylist` had six switches, which its cache key copied by hand.
Three faults followed from that:

- A playlist was cut at entries. With audio 1.5 s late, Chromium's three audio files began 2 s before its three video files, and it failed.
- One replay URL had `EXT-X-ENDLIST`, and later continued into the next stream. One edge hid that with the session's memory; other edges and the CDN did not.
- `EXT-X-START` was computed for each reload, which section 6.2.1 of RFC 8216 does not allow.

## The model

| Option | Outcome |
|---|---|
| A mutable index of segments for each channel, updated by the feed | Not built. It needs locks, and rules for revisions, restores and expiry, which the slices of entries already have. |
| **A view of the immutable entries** | A request selects a stream by one binary search for each period. Segments are listed only when the text is not cached. |

A file belongs to the side of a cut on which most of it lies. `chromium_fails_replay_after_restart_with_late_audio`, whose cause had not been traced, passed with that rule alone.

CPU time of the edge's handler with 3,600 entries, without sockets and with the test's recorder, in three alternating runs of 1,000 requests on one core of a busy machine:

| Request | 0.5.1 | Now |
|---|---|---|
| Live playlist | 39 to 45 µs | 38 to 42 µs |
| Segment of one byte | 29 to 33 µs | 30 to 36 µs |
| Replay playlist, cached | 285 to 297 µs | 74 to 79 µs |
| The same after a new entry (50 requests) | 8.3 to 8.9 ms | 6.0 to 6.5 ms |

## The stream in a replay's URL

| Option | Outcome |
|---|---|
| A new path element or parameter | Not built. A second form would have to be served beside that of 0.5.1, and the CDN can pull a new name from an old edge. |
| **Count the position from the end of the replay's own stream** | `live_end`, and the CDN's second number, already named the stream with the origin's numbers. They now also name the last one. Old and new edges number both forms alike. |

A URL of 0.5.1 therefore still spans the streams up to the one of its join. It loses those before its start, and those that began after its join.

A change from fMP4 to another container ends a stream without an entry that nodes keep. Once all of it had expired, its URL listed the next stream.
Each later entry now carries that change. A parameter in the URL would not have reached the CDN's names, or survived a change back to fMP4.

The cost: a stock player no longer runs from the first half into the second.

## `EXT-X-START`

| Option | Outcome |
|---|---|
| Fix it at the join, in the URL | Not built. A save between the join and the first playlist would move the start by a segment, past the audio that the start pathway has put inside its playlist. Scripts also expect that a plain variant's URL ends in `live.m3u8`. |
| The same in the ticket | Not built. Its optional fields are positional, so 0.5.1 would read an absent session end as a past one. |
| A positive offset, from the first segment | It changes as soon as entries expire. |
| **Each node keeps the tag of a session's first playlist** | Starts are exactly as before. Another edge has another value, which a player that has started ignores. |

## Filler's URI

Late media replaces filler in a replay, and a URI must keep its bytes. hls.js rejects a reload in which a listed file name has changed, so filler differs in its query, as the CDN's versions do.

## A backlog after a pause

Default hls.js continues where it froze, unless its position has left the playlist.

| Option | Outcome |
|---|---|
| Filler during the pause | Not built. It would take the time of a backlog that may still come. |
| Leave the backlog out, with contiguous numbers | Not built. It would move every player, but each entry would need a second number for each track, which only the origin can keep. |
| **Begin a script player's playlist at the backlog's last two entries** | After a pause of 8 s, hls.js played 3.9 s behind the playlist's end, instead of over 6.5 s. After one of 10 s, hls.js, Shaka Player and video.js were 3.1, 0.1 and 1.7 s nearer to live than before it. |

On an overloaded machine, one of three runs still ended 6.9 s behind. We infer that its held reload had ended in the middle of the backlog, so a hold now lasts until no entry has followed for a quarter of a target duration.
One of five more runs, at a load average above 200, ended 8.0 s behind, and nine traced runs did not repeat that. By reading, one slow save ended the backlog, so it can now have several bursts.

Two filler entries and the restarted encoder's first one also arrive in a burst. With subtitles, a discontinuity separates them, at which the dates jump.
The table has default Shaka Player in the 16 s of media after an outage of 20 s, in one run each unless stated.

| Variant | Freezes after the first new picture | Without subtitles |
|---|---|---|
| 0.5.1 | Six of 1 s | 7.9 s |
| A jump to the last filler (two runs) | 18 s, after which it skipped 18 s | Not comparable |
| The same with the shortest filler | 8.7 s | None |
| The same without the discontinuity | None | All |
| **No jump to filler alone, or to just before a discontinuity** (three runs) | None, after 4 s of filler instead of 2 s | 4 s |

Without subtitles, the dates jump without a discontinuity. After an outage of 22 s, a jump to the last filler froze hls.js for 30 s in all, and it skipped 5 s of media.
Without the jump it froze for 24 s, and Shaka Player and video.js for up to 2 s longer than with it (one run for each container). With 0.5.1, which has no filler, hls.js froze for 19 s.

Media3 fails when its position leaves the playlist, and ffmpeg would lose media from a recording, so they kept the backlog. [A later rule](live-after-pause.md) replaced this one.

## What an edge infers of a replay

- A player sends nothing while an ended replay's buffer is full. It now counts as cut off only once the delivered segments must have played.
- The download limit delayed each segment by 1.6 s, beyond the guide's 1.5 s for a header. Pacing the whole body would make the player measure 1.25 times its bitrate, so only the part above 1.2 s follows the header.
  **Failed attempt:** flushing the header alone left 14 timeouts in 25 s. With the body's first byte there were none.

## Shaka Player's replay that never ends

ffmpeg's audio begins 21 ms before its video, and is that much longer. Shaka Player cuts both to the shorter duration, then delays the video by the difference of the first dates, and waits for the audio that it has cut.

| Option | Outcome |
|---|---|
| Omit a last audio file of one frame | **Wrong guess.** It changed nothing in a stream of 20 s. |
| Give both the same first date | Not built. A player that starts there would shift the sound. |
| **Give both the same duration, in the audio's last `EXTINF`** | The player ends. Only a script player's ended replay has it, so such players got a replay playlist of their own on the CDN. |

## The grant at the segment request

A lowered viewer's live playlist lists `../1/123.ts`, which only its edge remembers. Another edge lists `123.ts`. Choosing the rendition at the segment request would make the playlist the same everywhere.
The commit "Try the grant at the segment request" has both ways to do that, for MPEG-TS.
The table has about 100 HLS viewers among 150, on two edges with a third of their demand, for three seeds of 24 s. The variants ran side by side on a busy machine.

| Grant | Stall ratio | Bitrate ratio | Overhead | Edge cores | `live_lag` |
|---|---|---|---|---|---|
| **In the playlist** | 0.0038, 0.0014, 0 | 0.863, 0.868, 0.844 | 0.094, 0.085, 0.084 | 0.255, 0.289, 0.281 | 3, 2, 1 |
| Redirect | 0.0067, 0.0001, 0 | 0.843, 0.856, 0.841 | 0.107, 0.091, 0.088 | 0.267, 0.311, 0.301 | 3, 0, 0 |
| Other bytes | 0.0065, 0.0007, 0.0002 | 0.848, 0.869, 0.813 | 0.091, 0.082, 0.081 | 0.252, 0.295, 0.284 | 7, 0, 1 |

The stalls differ only by noise. The redirect costs 5 to 8% of the edges' CPU time, and each way has an obstacle.

| Option | Obstacle |
|---|---|
| Answer with the lower rendition's bytes | One URI would have two contents. Media3 resumes an interrupted segment with `Range` at the same URL, on whichever edge answers, and would join both. |
| Redirect to the lower rendition | The resumed request can get another redirect. Each lowered segment costs another request and round trip, exactly when the edge is full. In fMP4 it needs its initialization section in front, and so does the first segment after it, which is again one edge's memory. |

The substitutes therefore stay in the playlist. Every listed URI keeps its bytes on every edge, and the file name, which hls.js compares, is the same.

## The player's kind

The join classifies the player, and the ticket's URL carries the result in the first byte of its expiry. A query would not reach segments, whose URIs are relative.
An edge of 0.5.1 reads that byte as a distant expiry, and so accepts the ticket during an upgrade.

The rules for gaps remain, as one `Profile`, because AES-128 and a restore still leave gaps. None applies to filler.
The held reloads remain too: they cover the time in which a backlog may still come, for which there is never filler.

The structures of `presentation`, `hlsformat`, `edge/hls`, `localhls` and the gateway had 38 boolean fields after this change, against 59 in 0.5.1.
DASH (9), delta updates, clips and rewind playlists (8), session checkpoints (5) and other later work (5) have since raised that to 65.
