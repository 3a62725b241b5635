# One engine, one watchdog and one failover in the browser

## Problem

The player had three engines, each with its own rules. Campaigns and trials as a fan showed what that cost:

- The HLS engine had no rule of progress, and froze until a reload when the channel's audio tracks changed.
- After an outage it kept 0.1 to 0.2 s of buffer for good.
- A seek destroyed the engine, and asked steering for "N seconds behind live". The picture was black while steering hung, and the position moved with every segment
  that was saved meanwhile. The rewind test's bound had been loosened for that.
- The page repeated the viewer's jump arithmetic, and the error-correcting transport carried no tracks.

## Model

A *source* supplies files: HLS from an edge, or the WebAssembly viewer. One engine plays either through hls.js. Above both are three rules.

| Rule | Replaces |
|---|---|
| The watchdog sums the time in which the picture should move, does not, and no source says why. After 3 s it reports `slow` and joins again. | The native engine's two limits, and the viewer's three start timeouts |
| A source names a target range, and the speed brings the picture there. | The viewer engine's correction state. HLS had nothing. |
| A position is an offset from a sequence number, fixed when the fan asks. | Seconds behind live |

The old engine plays until the next source has its first segment. A start over WebTransport is the same race as a change to it: HLS starts beside it after 2 s.

| `web/src` | Lines | Without comments and blank lines | Numeric constants | Boolean fields |
|---|---|---|---|---|
| 4d16799 | 1,949 | 1,283 | 56 | 7 |
| After | 2,652 | 1,644 | 48 | 5 |

It grew. Keys, cues, tracks over WebTransport, the playlist parser and the join's files are new. The lag limit over HLS is still JavaScript, because the Go viewer is a download of 1 MB.

## Which failover

We kept the loader that changes edges within a request, and the player strips Content Steering from the playlist. We did not build the player on Content Steering again:
[its earlier form](browser-player.md#failover-under-hlsjs) lost the buffer at each new join, a ticket in hls.js's URLs cannot be renewed, and a silent region silences the manifest too, so the
player would need its own timeout anyway. The loader lost its separate probing of backups: backups and a new join are now one hedged race, with the helper that joins use.
The next segment arrived 0.2 to 1.9 s after a kill and 2.1 to 3.9 s after a pause in `TestPageResumesAfterItsEdgeFails`.

## The margin

| Option | Time to regain 3.2 s | |
|---|---|---|
| 95% speed, as the viewer has | 64 s, computed | Too slow |
| Hold the picture until the buffer is back | 0 | Adds 3 s to a freeze. Not built. |
| 4 to 10% slower, by distance | 29 to 31 s over HLS and 33 to 36 s over WebTransport, measured | Chosen |

Over WebTransport the edge paces by the viewer's later playhead, so the picture can stall once more, briefly, just after an outage.

## The start

First frame of a repeat visit at 60 ms and 5% loss, from the navigation: `go run ./test/players -play 0`, alternating, on 4 cores. Each figure is the median of one seed, in ms.

| Over HLS, 7 joins each | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| 4d16799 | 1,579 | 1,392 | 1,408 |
| Preconnect, and all first files requested at once from the edge. The servers had changed too. | 1,046 | 978 | 1,140 |
| Steering sends those files with the join (`start=files`) | 601 | 779 | Not run |

That is one request on one connection. Appending a segment while it arrives could save about two more round trips, but not for encrypted media, so it was not built.

| Over WebTransport, 9 joins each | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| 4d16799 | 561 | 681 | 465 |
| The first form of the new engine | 723 | 733 | 774 |
| With the two fixes below | 512 | 596 | 556 |

The first form created hls.js after the first segment, which we blamed for the whole loss. It was about half. The rest was the page's `toLocaleTimeString` for its log of notices,
which loads locale data: 55 ms on a busy core, and the first notice had moved onto the critical path.

At 120 ms and 8% loss, one of three encrypted runs stalled for 0.9 s just after its first frame. We infer that the licence had taken the picture past the lag limit, so that it jumped
to a segment that had not arrived. We first let steering send a browser a segment that is 0.6 s newer. That is a trade, because the edge raises the rendition
more slowly with less buffer. In 18 joins each, side by side, of 18 s:

| Least age of the first segment | Mbit/s | Joins with a stall | Stalled in all |
|---|---|---|---|
| 0.85 target durations, as for native viewers | 5.9 | 7 | 6.0 s |
| 0.55 | 4.6 | 5 | 2.3 s |

Twelve runs of a minute then averaged 4.5 to 7.6 Mbit/s, with a median of 6.7. Two had a stall, of 1.1 s at the start and of 4.4 s near the end. The latter and the run of 4.5 Mbit/s are unexplained.

Traces of segments, licence requests and element events then showed four causes. The changes were run together, and each figure is its own part of the traces.

| Cause | Before, 3 joins | Change | After, 7 joins |
|---|---|---|---|
| The headless shell seems to ignore `rel=preconnect`, so the licence's handshakes shared the link with the edge's first burst. | The first licence took 1.0 to 1.9 s. | A `HEAD` request opens the connection. | 0.12 to 0.29 s |
| In a live stream, hls.js requests the audio's licence only after the video's. | 0.14 to 0.76 s more | The engine starts it at once, through hls.js's private key loader. | No more in six joins, and 0.77 s in one |
| The first frame was at a position that the viewer's playhead had left. | Two jumped by 2.3 s just after it. | The start position follows the playhead. | None |
| With the newer segment, the edge's deadline excludes the highest rendition until slow playback has gained buffer. | One played 14 s at 4.8 Mbit/s. | The least age is 1.15 target durations. | The third to fifth segment has 7.7 Mbit/s. |

**Wrong guess: request the licence from the first datagrams.** The whole segment is decoded 0.3 to 1.0 s after the session opens, so that could not have hidden the handshakes.

Nine runs of a minute (`-seed` 11 to 19) then had 7.02, 7.31, 7.33, 7.06, 6.66, 6.71, 6.56, 7.21 and 7.33 Mbit/s, and none of 13 joins stalled at its start. **Open:**

- The sixth stalled for 0.44 s at 56 s. A segment came late and in the lowest rendition, and the licence of its new key took 1.1 s over TCP. Why the edge lowered it is not known.
- The fifth got five segments of at most 1 Mbit/s at its start. The seventh got three in a row after one late transfer, the last with 3.6 s of buffer, which points to `lateHoldCount`.
- A first visit starts over HLS on this link, and can still jump once before it changes the transport.

Later runs had two vCPUs each on a busy machine, and only 3.5 to 6.1 Mbit/s (eight runs). **Wrong guess:** that the browser's batched arrival times look like active queue management. A log of each
report never showed that. Pauses of 80 to 300 ms lowered the edge's limit to a third, and it then grew cautiously for 12 to 18 s. With that corrected, eight such runs had 5.1 to 7.4 Mbit/s, and four stalled.
Five with four vCPUs had 7.02, 7.42, 6.96, 7.42 and 6.65. The third stalled for a rotated key, whose licence is requested only when its whole segment has arrived.

With two vCPUs each, 100 starts at 60 ms and 5% loss took 964 / 1,744 ms at p50 / p99 multiplexed, 1,073 / 1,983 in the default language and 1,150 / 2,494 in the second.
With four they took 534 / 835, 614 / 1,046 and 618 / 809.

## Seeks and gaps

A seek within a replay first took 0.6 to 1.5 s on loopback. hls.js had buffered 30 s, which used up the burst of the edge's download limit, so it now buffers three segments.

Such a seek then moved the element, in 20 to 100 ms, and gaps were left to hls.js (last in 0427d1a). Long campaigns found a freeze of 13 s, steps without a notice and missed seeks.
Gaps are rare there, so we marked random runs of them in the playlists of a finished stream, and sought and changed languages at random, with the log of hls.js:

| Cause | Change |
|---|---|
| hls.js waits its retry delay of 1 s at each gap. | 50 ms. The engine jumps to the gap's end in the playlists. |
| It passes a gap without an event, and our skip notice came only on the first visit. | Every seek that the viewer has not made is reported. That replaced the detection of hls.js's return to the live point. |
| After a seek backwards across a gap it stopped loading. We did not find out why. | Every seek of the API opens a new source and engine. This costs a playlist, a licence and one segment of the lowest rendition. |
| It avoids a rendition for 10 s after a gap, and so lost a segment that only this rendition had. | A gap clears the penalties. |
| It requests a gap's initialization section, and the abort of that request ends the next one too. | A gap has none. |
| It hangs if its first segment is a gap, in video or audio. | The source starts where there is sound, in a rendition that has the picture. |

With only the first form of the jump, which waited for hls.js's error at each gap, four pages needed ten restarts in two minutes. With all changes, three pages needed none in three minutes.
Their four freezes of 1.5 to 2.7 s came late in the run; the two that we read were the download limit. The element cannot play where its audio has a hole, so a gap in the selected language is skipped too.

## A change of the tracks

The player relied on hls.js to fail. Its test failed once in CI: ffmpeg's first segment overtook its multivariant playlist, so the first new entry had no audio. The pages failed on that entry,
joined again, and played without sound for good, because added tracks cause no error. Delaying that playlist by 1 s reproduced the failure. Playlist responses now name the newest entry's tracks.

| Option | Verdict |
|---|---|
| Name them in each segment's response | Not built. A join describes the newest entry, so a start at an older segment would never agree with it. |
| Join again on any difference | A restarted publisher omits the subtitles for a few entries, which would cost two joins. |
| Join again if a track is new, or none is left | Chosen |

## The lag limit over HLS

A busy edge held each playlist until the viewer's turn, so after a backlog the picture passed the limit for up to 1.5 s without knowing. A second request that reports saves would double
the requests, and exceptions for early saves had been tried. The player now gets the playlist at once and delays the segment, unless its buffer is short.
One segment of 4 s also raised `EXT-X-TARGETDURATION`, and with it the limit, to 12 s. The limit now follows the newest entry's target duration, as the viewer's does.

## What failed

| Observation | Cause | Change |
|---|---|---|
| Six restarts in 3 s after a change of the audio tracks | Each began before the change, with the playlist from after it. | A retry starts after the discontinuity. |
| The watchdog ended a viewer 2 s after it took over | Its timeout had begun with the join. | A new engine renews it. |
| An encrypted channel never recovered | Chromium refuses to replace the `MediaKeys` of an element with a source. | All engines share one. |
| A change of language jumped by 1.1 s | The viewer starts anew, with another playhead. | The picture may trail it up to the lag limit, which the viewer states. |
| The campaign's lossy page froze for 6 s | Its audio changed while the viewer was joining. | The viewer gets the selection again when it takes over. |
| No TCP connection opened on the campaign's lossy link | Linux does not forward a packet that early demultiplexing has matched to a socket. | The router turns that off. |
| hls.js requested no Clear Key licence | It has no initialization data for that system, and takes the key format `identity` for a plain key. | The player supplies both. |
| The picture moved 0.7 s without a notice | The viewer's jump was reported at once, but made when its segment had arrived. | The engine reports the seeks that it makes. |
| The picture played 10 s behind after a backlog | The local timeline omits skipped segments, so the playhead seemed near. | A skip between the two always causes a seek. |
| A restart stood silently for 11 s | Autoplay waits for more data than playback needs, which looked like a pause. | The watchdog uses autoplay's threshold. |
| A lossy page needed 5.7 s when its region lost power | Its fallback to HLS gave two dead steering nodes 800 ms each. | A retry hedges after 200 ms. |
| A change of language stalled over WebTransport | hls.js discarded the old audio, and the new began a segment later. | The old plays until then. 1 of 20 quick changes still stalled, for 0.35 s. |
| A page that joined in a stream's last seconds never followed the next stream | It had no picture, so the element never ended, and the viewer's last condition held off the watchdog. | The source states the end. A blocking reload then waits for the next stream: at most 2.9 s to its picture in 53 cases. |
| A page froze just after a new stream began | A change of tracks made the viewer repeat the old stream's end. | An end counts by its sequence number, as a segment does. |
| A fallback to HLS skipped 1.7 s without a notice | The failed engine had no position yet. | An engine is at its start until it has a picture. |
