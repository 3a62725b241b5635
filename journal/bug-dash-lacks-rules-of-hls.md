# DASH lacked rules that HLS has

**Found by** a model that tested the stock players independently, and one that tried the faults which users of other servers have reported.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With `max_bitrate`, an MPD had only H.265, and Shaka Player failed in Chromium. | The limit was a count of renditions. | The edge keeps the lowest of each codec, by the function that HLS uses. | `TestMPDKeepsTheLowestRenditionOfEachCodec` |
| ffmpeg's replay on the CDN ended with status 0 at the live point of its join. | Steering made it a clip, because ffmpeg starts a minute before the end of a dynamic MPD, and the CDN has no session. | Steering redirects each of its segments anyway, and now puts the decode time into the cookie with the MPD's name. The edge lists the entries around that. | `TestSegmentRequestMovesTheCookieOfAReplayOnTheCDN`, `TestPulledReplayFollowsTheDecodeTimeInItsName` |
| A client that keeps the last `Location`, as Media3 does before 1.11, moved to the CDN at its first reload. | The CDN was last. | Outside a browser, the edge repeats its own `Location` at the end, unless it is leaving. | `TestMPDKeepsABuiltInPlayerOnItsEdgeAndClock` |
| GStreamer could not read the clock. | `UTCTiming` was relative. | One absolute URL for each pathway. The CDN's shared MPD got one [later](bug-utc-timing-on-cdn.md). | The same |
| 300 viewers caused 300 pulls of one filler segment, one at a time. | `no-store`, because late media has the same URL. | `max-age=1` for the CDN. | `TestCDNMayBrieflyCacheDASHFiller` |
| With times since 1970 at 10 MHz, both browser players got 404 for video. | JavaScript rounded `$Time$`. | A period that begins at 2^52 ticks or later is listed in microseconds. | `TestMPDHasOnlyTimesThatJavaScriptHoldsExactly` |
| With WebVTT files of 6 s, a dash.js replay showed 8 of 24 cues. | A late cue is stored in a later entry, and dash.js loads text only one segment ahead. | For a browser, the edge appends the later fragments that have cues of the segment's time. They are the same bytes as later, so the players drop the repetition. The CDN's shared segments stay as they are, because Media3 was not tested with repeated cues. | `TestSubtitleSegmentHasTheLateCuesOfItsTime` |
| dash.js raised none of 8 SCTE-35 `emsg` boxes with the value `500`. | It matches the scheme and the value, and the MPD declared no value. | In part: an edge declares the values of the segments that it has served. The first cue after its start is still lost, because no timeline entry has the value: dash.js raised 5 of the 8. | `TestMPDDeclaresTheValuesOfServedEvents`; `TestMPDDeclaresTheValueOfTheFirstEvent` is expected to fail |
| An HLS client that sends `HEAD` before each `GET` fell 6 segments behind in 100 s. | `HEAD` was charged as a download. | It is charged like a playlist, and for the upstream fetch in a replay. | `TestHEADDoesNotCountAsADownload` |

Options that were not built:

- A window for ffmpeg that follows the clock, as in HLS. A recorder reads faster than real time, and by its source ffmpeg repeats the segment after the last listed one.
- Resolving a rounded `$Time$` to the nearest segment. Each segment would have thousands of URLs on the CDN.
- Removing the value from each `emsg` box. No request tells dash.js from Shaka Player, whose applications get the value today.
- Reading the newest segment for each MPD. Every edge with a DASH viewer would fetch one more rendition, and a replay would still miss its first cue.

## The first cue with a value

An edge now reads the lowest rendition of each new entry before it renders a live or rewind MPD, so the MPD that lists a cue declares it (`TestMPDDeclaresTheValueOfTheFirstEvent`).
A replay would need every segment of its window read, or the value in the timeline entry, which is a change of the stored format. It stays open.
