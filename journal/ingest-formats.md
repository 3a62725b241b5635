# DASH push, CMAF ingest and pull

**Decision.** Each format is translated to the files of an HLS push, before the sessions. Routing, alignment, gaps, takeovers and the durability of waiting segments then have one implementation, and the spool's format is unchanged.
A second path into the assembler was rejected: the session rules depend on playlist positions, which each format would have had to imitate anyway.

| Choice | Reason |
|---|---|
| An MPD is adopted 1 s after its first segment, and only if the same encoder has sent no HLS playlist. | Packagers send both for the same segments. The playlists carry more: keys, tags and names. |
| A CMAF segment ends with the fragment before an expected keyframe. | Waiting for the next `moof` would add one fragment of latency. A first fragment of over half the target duration counts as a segment, because two at once look like a backlog and delay the start by 6 s. |
| The first segment of a CMAF track declares no ladder if its header has just arrived, or if there is no video. | CMAF ingest has no list of tracks. The first entry would lack those whose headers follow. |
| An equal CMAF fragment is a repeat only for 10 s. | An encoder that reads the same file again would otherwise be dropped until it passed its earlier run. |
| `SPOOL/ingest/CHANNEL.formats` holds each CMAF header and each MPD without a timeline. | Encoders send those once. An older release ignores the directory. |
| A pull polls every tenth of a target duration, from 70% of a segment on. | That bounds the added latency at about 0.2 s with three or four requests for each segment. Blocking reloads would need low-latency playlists. |
| In a backlog, the tracks of a pull wait for each other. | A small rendition would open entries whose deadlines the large ones miss. |

A long CMAF request is never acknowledged. [Its complete fragments](bug-crash-loses-open-cmaf-segment.md) survive a crash of the publisher nevertheless.

## Losses with real encoders and origins

Each was found by counting the packets of a 24 s push on a cluster, and has a test in `packager_quirks_test.go`.

| Symptom | Cause and change |
|---|---|
| With `-http_persistent 1` and a publisher that was paused at the end, 200 of 240 frames and no end arrived. | ffmpeg pipelines, and exits without reading. The kernel keeps the queued requests after the reset, but `net/http` stops at the first failed response. Such a write now counts as sent. |
| With `-c copy`, 10 of 12 entries began with a gap. | ffmpeg counts an audio flush as a rendition's, and then writes each MPD before the last rendition's segment. An aligned rendition now continues with the longest timeline of its set, and 1 entry does. Listing every uploaded file at once was rejected: it would miss the periods and events of the next version. |
| A pull from an origin with session IDs in its URLs had a discontinuity every 5 s, and 220 of 240 frames. | Each reload made new tracks. Naming tracks only by their declarations failed when an origin restarted with other resolutions, so a track keeps its name if either stays. |

## The first and last segments of a push

The tests are in `format_boundaries_test.go`.

| Symptom | Cause and change |
|---|---|
| A CMAF encoder that restarted on the same file within 10 s had that video discarded. | Its bytes equal those of a retransmission. A header followed by the track's first fragment is now a restart if the track is over two segments long, or if another track has just restarted. Without the second condition, audio at 4.4 s restarted while video at 4 s did not. |
| The stream then did not end, if the second run was the longer one. | `mfra` gives a version that only adds `EXT-X-ENDLIST`. It advanced the first run's session and not the second's, and advancing was preferred. It now goes to the only session that is not superseded. |
| With `$Time$` names, ffmpeg's audio had 1,032 of 1,126 packets. | ffmpeg 5.1 names the first segment `-1024` and lists it at 0. An upload with a negative time now takes the path of the time 0, and all 1,126 arrive. |
| `S@r="-1"` got status 400. | It now repeats up to the next `S@t`. In the last `S`, the uploads define the segments, as with `@duration`. Counting by the wall clock was rejected: it would trust the encoder's clock and list files that do not exist. |

**Ambiguous: a restart within two segments.** An encoder that reconnects repeats its header and can repeat its last two fragments. Early in a stream those are the first ones, so both cases send equal requests.
They count as repeats. Viewers then get every sample of the file once, and wait for at most two segments beyond the outage. Counting them as a restart would split the tracks of an encoder that has reconnected only one.

**Ambiguous: the last audio without an end.** Shaka Packager's low-latency push once showed 1,060 of 1,126 audio packets 9 s after its exit, on an overloaded machine. A second run had all 1,126. The first guess, a lost first segment, was wrong: the last file has 1.408 s, which is those 66 packets.
It follows the last video, and the MPD stays dynamic. In simulated time, a file that is 100 ms late joins the last entry. One that is 700 ms late is held for the next entry, and leaves in a remainder entry after 41 s or at the operator's end.
Nothing tells that exit from a pause. An earlier remainder would put a gap into each rendition of an encoder that has only paused, so the timeout stays.
