# Shaka Player cuts an ended replay that has an encoder's outage (open)

**Found by** the model that fixed [its end after filler](bug-shaka-never-ends-replay-after-filler.md), with that script and a pause of 14 s. The last release has it too.

**Symptom.** A stream had 8 s of media, an outage of 14 s, and 8 s more. The player froze for good after the filler, without an error.

**Cause.** Without subtitles, a long pause gets one segment of [filler](filler.md), and the dates then step without a discontinuity. The player puts each segment at its date, which left a hole from 10 to 22 s.
It takes the sum of the durations, 18 s, as the end. So by its source, it loses as much of any such playlist's end as the dates step, and counts `EXT-X-START` from that wrong end. It closes a step only at a discontinuity.

| Option | Why it was not built |
|---|---|
| A discontinuity at the publisher | It froze VLC for 5 s, and stops ffmpeg on DASH. |
| One only in a script player's playlist | No entry counts the earlier steps, so a running playlist would be renumbered. It could suit a playlist that has ended at the join, but that needs a name of its own on the CDN, and a check of the page. This is the option to try next. |
| A longer `EXTINF` for the filler | The timestamps have no hole, so the start would be wrong in the other players. |
| No dates | Date ranges and applications need them. |

**Test.** `TestShakaPlayerReachesTheEndOfAReplayWithAnOutage` is expected to fail.
