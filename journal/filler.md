# Filler, and one clock across restarts

## Problem

Stock players failed at the encoder's holes and restarts. Behind a plain web server, all 15 failing combinations played once they had filler and continuous timestamps.
`internal/publisher/continuity` makes both, between ingest and the spool.

The figures below come from hls.js, Shaka Player, video.js, Chromium, VLC, mpv, ffmpeg and GStreamer, which watched a live ffmpeg at 29.97 frames/s. Pictures and tones encoded their own times.
Each case ran once, on a busy machine.

## The held picture

| Option | Outcome |
|---|---|
| One sample of 2 s, or 5 keyframes | Script players stalled for 8 to 14 s at the former in MPEG-TS. VLC dropped pictures at the latter. |
| 50 copies of the keyframe | It plays, but has 3.8 MB at 1080p. It remains for codecs without skip frames. |
| **The keyframe and skip frames** | 81 KB. They need only the parameter sets, and so no content key. |

The intra frame of an open H.264 GOP gets the slice headers of an IDR picture. An H.265 CRA picture becomes a BLA picture, because a repeated CRA has a duplicate order count. In `cbcs` audio, ffmpeg refuses subsamples, so a silent frame of under 16 bytes has none.

## Late media

| Option | Outcome |
|---|---|
| Wait 10 s before saving filler | Not built. Live viewers would still get the gap. |
| Filler on schedule while the encoder is silent | Not built. It would take the time of a backlog. Its absence costs live players about 2 s beyond a dropout of 6 s. |
| **Filler at once, which late media replaces in replays** | The entry keeps both descriptions, so no URI changes its bytes. |

## The pause of a restart

Filler can only follow the pause, when a live player has already stalled. The table has the frozen time beyond the missing 8 and 21 s, in the six players that showed pictures in real time.

| Filler | Extra freeze | Shaka Player's cues |
|---|---|---|
| All of the pause | 2 to 9 s, and up to 13 s | Right |
| Two segments, and a discontinuity | Up to 2 s, but 5 s in VLC | 45% missing |
| Two segments, and a jump in the dates | Up to 1.1 s, for 11 s missing | 5 s early or missing |

Two segments of filler delayed the new picture by about 5 s, so a pause of more than two now gets one. After an outage of 20 s, the extra freeze of seven players
fell from -1.0 to 3.5 s to -3.7 to -0.3 s. With subtitles, Shaka Player's fell from 11.3 to 0.9 s.

A channel without subtitles gets the third. One with subtitles gets the first up to six segments, and then the second.
Shaka Player places video by its dates, and keeps one offset of the cues for each discontinuity. **Wrong guess:** that an `X-TIMESTAMP-MAP` would make them follow.
It also stalled for 20 s when the new dates overlapped the old ones, which lead after a history. Estimated dates therefore continue the filler's.

The pause also aligns the audio: silence lasts until the new audio begins, which moves by under half a frame onto the old frames. A prototype dropped leading frames instead, which needs a rewrite of an encrypted segment.
Without any alignment, ffmpeg and Shaka Player were 110 ms off after ten restarts. With it, the error is at most 11 ms.

A restart is told from a backup by a silence of one segment and 100 ms, which an immediate restart only just exceeds. A primary that was 0.7 s late at a backup's first segment therefore lost the channel to it, without a loss of media.
The publisher cannot wait for 1.5 segments, because ingest holds the channel's lock during a submission. Nor do names decide, because every run has a new ID.
So the candidate says that it may be a standby's, and the origin holds it until the primary is idle. That delays a restart within 0.9 s of a crashed encoder's last segment by up to 0.9 s.

## Where silence ends

The segment after a dropout keeps the encoder's bytes, and is not known when the filler is made.

| Option | Outcome |
|---|---|
| Keep the last distance between the audio's and the video's boundaries | One frame of overlap stopped Chromium at the fourth gap. |
| End one frame earlier | Chromium and ffmpeg drifted by 20 ms at each gap. |
| **Multiplexed: cut at the keyframe's decode time, as the multiplexer does** | Exact for ffmpeg's MPEG-TS, once it allowed for the shift of audio at a restart. Other cuts get the previous option. |
| **Separate: end early, and close the hole with a short file** | No drift in six dropouts. GStreamer failed at a file of three packets until it was padded. |

**Wrong assumption:** that samples state the duration of a frame. ffmpeg's last audio file can be one shortened sample, and the silence then played twice as long as its timestamps.

## Continuity counters

They stepped where the encoder's bytes follow MPEG-TS filler. VLC logged a loss of packets there, and `ffmpeg -xerror` exited, which failed two rolling upgrade campaigns:
ffmpeg discards a keyframe while the publisher is down, so a restart across a segment's end leaves filler.

| Option | Outcome |
|---|---|
| Counters that fit both neighbours | The next segment is not known when the filler is made. |
| A `discontinuity_indicator` after the filler | Not built. A late segment would need one too, and a player may reset its decoder at it. |
| New counters in all later segments | Not built. One lost upload would change every later segment, and each late one would step at both ends. |
| Fit the first segment after the filler | Built in 39cf9a43, and removed: it changed the bytes of a first encoder, and ended no freeze. It begins at the filler's counters and ends at its own, through repeated tables and a split packet. A rendition's late segment gets its filler's counters at both ends. Separate audio's does not, because its files have other boundaries than their filler. |
| **State the length of the filler's last video PES packet** | libavformat marks only the PES packet that is still open at the step, and now none is. It emits one PES packet for each transport packet, so the last spans two. |

**Wrong guess:** that the upgrade leaves a gap, because 0.5.1 stores no keyframe for filler. The retried segment supplies one.
`TestFFmpegAcceptsTheEncodersCountersAfterFiller` fails without the length, and `TestCountersContinueAfterFiller` is expected to fail. A live `ffmpeg -xerror` also passed such a restart, from 0.5.1 and from this version.

## VLC's freeze at a gap

**Wrong guess:** that the counters cause it. In `TestPlayerMatrix/gap/ts/uniform`, VLC froze 1.4 to 1.9 s beyond the missing time in 2 of 7 runs before the fit, and in 1 of 5 with it. Only its messages about lost packets ended.
The freeze depends on the phase of its reloads, which are a target duration apart even after an unchanged playlist. Filler is saved about 3 s late, so some players miss it twice and run out of media.

The table has ten VLCs that joined 0.2 s apart in `interruption_matrix.py gap 2 mpegts`, one run each, and counts those with over 1 s of extra freeze.

| A late stream's unchanged playlist | Multiplexed audio | Separate audio |
|---|---|---|
| Sent at once | 4, for up to 1.4 s | 4, for 1.4 s |
| Held for up to a target duration | 0 | 6, for up to 2.3 s |
| The same, only for video | As above | 4, for up to 1.7 s |

It is therefore held only for a player without separate audio. The freeze with separate audio remains.
With multiplexed fMP4, four players froze for 2.5 s in all without the hold, and four for 1.1 to 1.7 s with it. The script read wrong times from a few pictures of those that froze, which is not traced.

**Control.** `vlc_freezes_beyond_gap_with_separate_audio --plain-server` has a regular stream that misses nothing, and lists one segment 3 s late. Two of six VLCs froze for 2.0 and 2.1 s there,
and two of six for 1.9 and 2.0 s beyond the gap on Spillway, in one run each. Without the gap none froze. A server learns of a lost upload only from the next one, 2 s later, so it cannot list filler on time without taking the place of media that may still come.
Holding both tracks' reloads only once the newest entry is two target durations old made it worse: four and five of ten froze for 2.0 to 2.8 s. A longer playlist would add a segment to every VLC's delay, and was not built.

## Cost

`go test ./internal/media/remux -run '^$' -bench Segment`, for 2 s of 1080p at 8 Mbit/s on a Xeon core:

| Step | When | MPEG-TS | fMP4 |
|---|---|---|---|
| SHA-256, for comparison | Always | 1.8 ms | 1.7 ms |
| First timestamp | Always | 0.001 ms | 0.14 ms |
| Template | At a hole, and every 10 s in the background | 4.9 ms | 2.7 ms |
| Shift and counters | After a restart | 1.5 ms | 0.9 ms |
| Filler | At a hole | 5.7 ms | 6.2 ms |

The MPEG-TS template took 36 ms until the packets inside other frames than keyframes were dropped before parsing.

## Shaka Player's subtitles after a long outage

It added no subtitle file to its index while the discontinuity's tag was listed, and lost 6 s of cues. By its source, it builds a track that it has loaded late anew from each playlist (`createSegments_`), and starts from the date offset of its newest segment.
Once that follows the step in the dates, it subtracts the step twice, and discards the new files as too old.

| Option | Samples without a subtitle |
|---|---|
| Before | 60 of 151 |
| The discontinuity and the step before the filler | It lost 4 s. |
| **Once an edge has listed the step to a player, its playlist of subtitles begins there** | 0 of 150, in two runs |

The CDN's shared playlist cannot know that. It begins at the step two entries later, when every player has had two reloads, and the discarded file returns before it is due.
Video and audio begin there too, or a new player would correct only their dates. With that, 0 of 151 samples lacked a subtitle instead of 60, in one run each.
