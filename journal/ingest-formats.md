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

A long CMAF request is never acknowledged, so a crash of the publisher loses its current segment unless the encoder repeats that.
ffmpeg 5.1 with `$Time$` names its first audio segment by a negative time and lists it as 0, so that segment is unplaced.

## Losses with real encoders and origins

Each was found by counting the packets of a 24 s push on a cluster, and has a test in `packager_quirks_test.go`.

| Symptom | Cause and change |
|---|---|
| With `-http_persistent 1` and a publisher that was paused at the end, 200 of 240 frames and no end arrived. | ffmpeg pipelines, and exits without reading. The kernel keeps the queued requests after the reset, but `net/http` stops at the first failed response. Such a write now counts as sent. |
| With `-c copy`, 10 of 12 entries began with a gap. | ffmpeg counts an audio flush as a rendition's, and then writes each MPD before the last rendition's segment. An aligned rendition now continues with the longest timeline of its set, and 1 entry does. Listing every uploaded file at once was rejected: it would miss the periods and events of the next version. |
| A pull from an origin with session IDs in its URLs had a discontinuity every 5 s, and 220 of 240 frames. | Each reload made new tracks. Naming tracks only by their declarations failed when an origin restarted with other resolutions, so a track keeps its name if either stays. |
