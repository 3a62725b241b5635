# What a stock player can decode

## Problem

Only hls.js and Shaka Player had been run, on one uniform ladder. A full edge chose a substitute by index alone, and a gap answered 404.
`TestPlayerMatrix` now runs eight players through six faults. Each also plays the same segments from plain web servers with backup variants and
Content Steering, which tells a player's own limit from ours. The versions are hls.js 1.7.5, Shaka Player 5.3.8, video.js 8.24.2, Chromium 156,
VLC 3.0.24, mpv 0.35.1, ffmpeg 5.1.9 and GStreamer 1.22.

## A full edge

The share falls from 1.8 to 0.4 Mbit/s during playback. Cells are the longest freeze in seconds, from one run each in fMP4. In the mixed ladder the second rendition
is HEVC, and the lowest two have other audio.

| Option | Ladder | hls.js | Shaka | video.js | Chromium | VLC | mpv | ffmpeg | GStreamer |
|---|---|---|---|---|---|---|---|---|---|
| Substitute by index (4d16799) | Mixed | 0.2 | Decoding error | | Decoding error | 543 errors | 1,211 errors | 984 errors | Stops |
| Pace at the share (the plain servers) | Uniform | 0.1 | 3.4 | 0.7 | 6.3 | 6.3 | 4.1 | 4.7 | 3.3 |
| The same | Mixed | 1.9 | Stops | 2.6 | 6.6 | Stops | 7.0 | Stops | Stops |
| Refuse the segment | Uniform | | | | | Stops | Stops | Stops | Stops |
| The same | Mixed | 0.1 | 5.6 | 1.9 | | | | | |
| **Substitute what is decodable, else charge the floor, else refuse one step** | Mixed | 0.1 | 0.1 | 1.9 | 0.1 | 0 | 0.1 | 0.2 | 0 |

Pacing would have deleted the most code: no playlist per viewer, and no knowledge of players. But an estimate that starts at 100 Mbit/s needs several slow
segments to fall, and a live buffer holds two. A pathway without the high renditions was not built: all pathways must have the same variants
(Media3 rejects the playlist otherwise), and the four players that need it most have no Content Steering.

- VLC and libavformat keep the first `EXT-X-MAP` of a playlist, so fMP4 is substituted only for browsers. A discontinuity would be the specified way, but all variants,
  tracks and edges must have it at the same entries.
- `CODECS` does not show a sample rate or a channel count. Ingest therefore saves a checksum of each rendition's streams.
- **Wrong guess: one limit for raised floors.** With 75% for everybody, the test's 120 idle sessions took it all, and the four players that a refusal stops were refused.
  That is the fourth row. They now have the range from 50 to 90% to themselves.
- Shaka Player retries a refused segment after 1 s, and changes the variant after another. The edge now accepts one step for each segment.

## A gap

| Answer | Result |
|---|---|
| 404 | VLC and GStreamer end. |
| 204 | They continue, but mpv and ffmpeg freeze for 10 to 13 s or stop: libavformat waits for a body. |
| **200 with `Content-Length: 0`** | All four pause for about the gap's 2 s. |

That was one run. On two busy cores, VLC exited at a single gap in 2 of 15 runs, and at three gaps in 1 of 3. Its source asks whether a further entry is listed only before it calls the demuxer,
so we infer that an empty last entry lets one call read past the playlist. Its playlist now lists a gap only once media follows: no exit in 12 and 3 runs, which is too few to be sure.

In 3 of those 15 runs VLC also logged two decoding errors at its first change of size, after `get_buffer() failed`. That is the test's video output, which VLC replaces at that moment.
**Wrong guess: the decoder's threads** (4 of 6 runs with one thread). Without direct rendering it is 0 of 18, and every decoding error still counts.

## Chromium's failed joins

Chromium's own player ended 2 of 44 joins in MPEG-TS before the first frame, with `DEMUXER_ERROR_COULD_NOT_PARSE`, and none of 44 on the plain servers.
**Wrong guesses: `EXT-X-START`, the container, and our playlists at all.** DevTools' Media domain gave the inner error, "Segment queue never had any data".
The player takes the time before playback for a pause. If that outlasts the segments that it has not requested yet, it discards its queue, reloads the playlist once,
and fails unless there is a new entry. So the failure is a race between autoplay and the third download, and a script that calls `play()` later loses it.

| Server | Start | Failed joins |
|---|---|---|
| Edge | Autoplay | 2 of 199 |
| Plain servers | Autoplay | 0 of 53 |
| Plain servers | `play()` after 0.4 or 1.5 s | 7 of 10 |
| Edge | After 0.3 to 2.3 s, in MPEG-TS and in fMP4 with tracks | 4 of 6 |
| **Edge that blocks a reload until the playlist has changed** | The same | 0 of 6 |

Such a start waits for the next entry: up to 1.4 s in twelve joins. The first form blocked only once the newest segment had been requested, but the player
compares with the newest that it has seen listed. The player makes one request at a time, alternating between video and audio, so by its source audio with
several files per entry would fall behind. Such entries are not blocked, and can still meet the failure, as can a start during an encoder's outage.

**The browser's cache defeated that hold.** With five renditions, a player that had just changed its rendition reloaded that playlist within its `max-age=1`.
DevTools showed status 206 from the cache, and the old entries. The record layer was suspected, but sent no wrong byte.
An edge now gives this player `no-store`. Of 30 joins in fMP4, half with autoplay, 10 failed before and none after.

## Other findings

- The freezes of 1.9 s in the mixed fMP4 ladder came from its media. A step from audio at 48 kHz to 24 kHz lost one group of pictures, also behind the plain servers: hls.js froze there in 5 of 5 runs,
  and in 0 of 4 with one sample rate. The control did not always meet it, so that cell failed at random. The fMP4 ladder now differs in its channel count only.
- After any change of pathway, video.js may choose a variant that it had excluded for its codec. With HEVC in MPEG-TS its picture then stops, so such a ladder has no start pathway.
- With the manual's timeout of 2.5 s, Shaka Player aborted every manifest request that was held for 3 s. The hold is now about 2 s.
- One run of a player is one phase of the segment interval, so the same player's freeze differs by up to 2 s between the two kinds of server. The test allows the control that much.

## Media3 and Apple's rules

Neither was run. From the source of Media3 1.11.2:

- It has Content Steering and clones since 1.11. Each rendition group must belong to one pathway, `PATHWAY-PRIORITY` may repeat no ID, and neither it nor
  `PATHWAY-CLONES` may be empty. The playlists and manifests meet that.
- Status 503 excludes the variant for 60 s. Without Content Steering it first excludes the server, for 5 minutes.
- A change of pathway cancels no open request, which waits for its timeout of 8 s. Nothing that a server sends ends it.
- It obeys `PRECISE=YES`, and makes a new extractor for each `EXT-X-MAP`. A playlist that is unchanged for 3.5 target durations is an error.

From a public copy of Apple's authoring specification:

| Rule | State |
|---|---|
| 7.2, 8.13, 8.14: continuity counters, encoding and frame rate change only at a discontinuity | A substitute breaks them, so Apple's players get none. |
| 8.10: `LANGUAGE` on every track. 10.4: the manifest's media type | Were not met, and are now. |
| 8.2, 8.4, 8.11, 8.15, 8.17, 8.20, 9.14, 9.18, 10.1, 10.2, 12.4 | Met. A stream has fewer than six entries in its first seconds. |
| 9.1, 9.2, 9.15: `CODECS`, `RESOLUTION`, `FRAME-RATE` | Met where ingest knows them. |
| Section 6: I-frame playlists. 7.5: segments of 6 s. 8.12: a live window of 15 minutes | Not met. |

A developer's notes report that AVPlayer rejects an `EXT-X-START` within three target durations of the end, with error -16831. Apple's players do not get the tag.
