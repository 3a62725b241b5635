# Tracks: multiplex one, separate several

## Problem

Ingest multiplexed the first audio track into every rendition and dropped the others, the subtitles and every playlist tag. [That design](ingest-alignment.md#separate-audio) keeps one object in
every transfer, budget and playlist, and we wanted to keep that for the sender and the viewer.

## Where the audio lives

| Option | Verdict |
|---|---|
| The default audio stays in the renditions, and the others are tracks | A viewer in another language receives two. MSE players also cannot take the video alone out of a multiplexed fMP4 segment. We did not build it. |
| Both a multiplexed and a video-only copy of each rendition | It doubles the origin's disk and the shields' traffic for such a channel. |
| The edge multiplexes for each selection | Viewers would no longer get the bytes that the origin saved. |
| **One audio track is multiplexed; with a choice, renditions are the encoder's video and each audio is a track** | Chosen. A channel with one language costs what it did. |

For the viewer protocol, the edge concatenates the tags, the selected tracks and the video into a bundle. The sender encrypts and repairs it like any segment, and caches it by the set of
tracks that a selection matches, so viewers cannot multiply the encodings by spelling. The `client` package multiplexes the audio back in, because programs written for the last release expect
sound in `Segment.Data`. That needs the whole segment, so on such a channel playback starts from a quarter of the bytes only with `Options.SeparateAudio`. It runs in `ReadEvent`, outside the lock
that datagrams need.

Content Steering gives each pathway its own `EXT-X-MEDIA` groups. hls.js played the subtitles at once, and Shaka Player requested none and reported nothing: it maps only audio and video
groups to pathways, and found no URI. It reads `PATHWAY-ID` on the tag itself, which other players ignore.

A single language is multiplexed, and we declared it as an `EXT-X-MEDIA` tag without a URI. Both players accept that with MPEG-TS. With fMP4, Shaka Player failed with error 3014 and played
nothing, so such a channel's playlist is now that of a channel without audio tracks. The `client` package still gets the language.

## Statistics that were taken for identity

Shaka Packager revises `BANDWIDTH` with every playlist, and uploads its initialization sections again with a new duration. Both were compared byte for byte, and gave a discontinuity.
A ladder is now the same if its tracks are, and an encoding if its decoder configuration is. The packager also declares variants before it has measured them, so a declared bitrate under
a third of the first segment's is replaced.

With fMP4, its first multivariant playlist lists only the tracks whose threads have begun. In 2 of 4 runs of the five packager cases, a first entry therefore
lacked a track. A stream's first entry from that packager now waits for the rendition deadline. We did not apply this to ffmpeg, whose playlist is complete.
The test packages a file at the speed of the CPU, and on two busy cores its tracks were still over 700 ms apart in 5 of 14 runs. It now runs one packager at a time, which takes under 2 s, with a deadline of 6 s;
`TestTimeline` covers the default.

## Segment duration

| Option for a keyframe every 10 s | Verdict |
|---|---|
| Cut 2 s entries, and drop those without a keyframe | The old behaviour: 180 of 750 frames. |
| Cut 2 s entries, and keep them all | Every frame is saved, but five entries arrive at once every 10 s, and a viewer has 6 s. `-hls_time 6` already stalled for that reason. |
| Use the playlist's `TARGETDURATION` | Shaka Packager declares 3 for segments of 2 s, which would add 3 s of delay. |
| **Take the target duration from the first segment, and raise it when a longer one recurs** | Chosen: 750 of 750 frames, and no stall. |

One long segment must not raise it, because ffmpeg sends one after each outage. That segment lacks its keyframes, and is recognized by the missing frames in an otherwise constant frame rate.

A still picture has one frame per segment, and MPEG-TS has no frame durations. Only the playlist knows how long the last frame is shown, so its `EXTINF` is now used for that, and for nothing else.

## The last audio

Audio that misses its entry travels in the next, and the last entry has no next. On two loaded cores, one run of a still picture lost its final 2 s of audio. We assumed a late upload, and made the entry before
`EXT-X-ENDLIST` wait up to 2 s longer, and for all of its audio. One of six runs still lost it. The cause was ffmpeg's final fragment of one frame, which overtook the segment before it
and made the entry look complete. An entry now counts the audio that it has, not only where that ends.

## Memory

The budget of 512 MiB counted the bytes of bodies, but a buffer that doubles has allocated up to four times its content, and 16 oversize uploads exceeded a limit of 1.5 GiB.
Bodies are now read into pooled chunks that are charged before they are taken. The same 16 uploads grow the heap by about 200 MiB (`TestOversizeUploadsStayWithinTheMemoryBound`).
A channel may hold no more than is still free, so one that floods gets at most half, and 63 of them still leave room for a segment of the last.
