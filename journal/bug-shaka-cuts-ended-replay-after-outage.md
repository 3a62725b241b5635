# Shaka Player cuts an ended replay that has an encoder's outage (open for fMP4)

**Found by** the model that fixed [its end after filler](bug-shaka-never-ends-replay-after-filler.md), with that script and a pause of 14 s. The last release has it too.

**Symptom.** A stream had 8 s of media, an outage of 14 s, and 8 s more. The player froze for good after the filler, without an error.

**Cause.** Without subtitles, a long pause gets one segment of [filler](filler.md), and the dates then step without a discontinuity. The player puts each segment at its date, which left a hole from 10 to 22 s.
It takes the sum of the durations, 18 s, as the end. So by its source, it loses as much of any such playlist's end as the dates step, and counts `EXT-X-START` from that wrong end. It closes a step only at a discontinuity.

| Option | Why it was not built |
|---|---|
| A discontinuity at the publisher | It froze VLC for 5 s, and stops ffmpeg on DASH. |
| One in every playlist of a script player | No entry counts the earlier steps, so a running playlist would be renumbered when one expires. |
| A longer `EXTINF` for the filler | The timestamps have no hole, so the start would be wrong in the other players. |
| No dates | Date ranges and applications need them. |

## A discontinuity where the first playlist has ended

A script player gets one at each step in a clip, and in a replay whose stream ended before the join. An edge knows that from the live end in the URL. On the CDN, the name has an epoch and a join time of 1,
which an edge of the previous release redirects to the plain playlist. A new suffix would get status 404 there, and a clip's name needs the stream's start, which steering lacks.

The table has the stream above with separate audio, from ffmpeg with B-frames. The stream's last picture is at 18 s.

| Player | fMP4 before | fMP4 with the discontinuity, on an edge and on the CDN | MPEG-TS with it |
|---|---|---|---|
| Shaka Player from the start | Froze at 10 s | Ended | Ended |
| Shaka Player with `replay=5s` | No picture | Started 4.8 s before the end, and ended | The same |
| video.js | Ended | Ended | Ended |
| hls.js | Ended | Showed everything, but never ended, in 4 of 4 players | Ended |

At a discontinuity in fMP4, hls.js 1.7 puts the next decode time at the previous presentation end, which left a hole of the composition offset, 80 ms. By its source (`_streamEnded`), it reports no end while its buffer has a hole of under 100 ms.
No request tells the two players apart, and no entry has the offset. **So only MPEG-TS gets the discontinuity.** The condition is `excludesDateStepMarks`.

**Cost.** By its source, Shaka Player then reports a date range late by the earlier steps, as on a channel with subtitles. While steering is newer than an edge, video.js starts such a replay on the CDN at its beginning.
If a step expires during a replay, playlists that are loaded afterwards have lower discontinuity numbers.

**Tests.** `TestShakaPlayerReachesTheEndOfAReplayWithAnOutage`, `TestClipOfAScriptPlayerHasADiscontinuityAtEachOutage` and `TestStepAtADiscontinuityHidesNoOverlap`.
`TestShakaPlayerReachesTheEndOfAnFMP4ReplayWithAnOutage` is expected to fail.
