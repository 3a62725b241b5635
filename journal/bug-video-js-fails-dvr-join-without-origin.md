# video.js fails a DASH join with `dvr` while the origin is unavailable (open)

**Found by** a model that tested the stock players independently.

**Symptom.** All replicas were paused for 20 s. video.js that joined after 8 s failed for good 4.0 to 6.5 s later, in 4 of 4 runs. dash.js, and hls.js on HLS, repeated their requests and played once the origin was back.

**Cause.** An edge fetches a channel's history at the first request that needs it. Without the origin, it answers status 429 after 4 to 6 s, and video.js does not repeat the request for its first MPD.
Without `dvr`, the MPD took as long, and the audio arrived only with the origin's return.

| Option | Why it was not built |
|---|---|
| List only the live window until the history arrives | The MPD would assert a start that is wrong, and later gain earlier segments, which DASH forbids. |
| Hold the request until the origin returns | An outage has no bound, and other players would no longer try an edge that has the history. |
| Keep every channel's history on every edge | Edges without such viewers would pay for it, and the player would still lack the media. |

**Test.** `video_js_fails_dvr_join_without_origin` is expected to fail.
