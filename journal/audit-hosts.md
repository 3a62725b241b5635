# Auditing every host

## Problem

The README promises all five guarantees at the gateway's output and over WebTransport, and some over HLS. The campaign's audience had only the `client` package
and an HTTP player that joined again after any error. The other hosts had tests with one fault each, and none under overlapping faults and load.

## Promises and where they are judged

| Host | The manual promises | Judged on |
|---|---|---|
| Gateway | All five at its output; skips marked in the playlist; 503 with `Retry-After` | Its playlist and files. Play times and notices come from its callback. |
| Mobile API | The same; live and replay continue after the background; a token before each expiry; a seek for each jump | The same, split at each period in the background |
| Browser | All over WebTransport, those of HLS otherwise; a notice for each jump | The bytes that reach the page, and the video element's position |
| Content Steering | Next segment within 5 s of a silent edge, with default hls.js | A model that has a 10 s timeout, so that only the manifest can move it in time |
| Alternate audio | The selected track, as saved or multiplexed | The digests in the publisher's events |
| `AdjustSpeed` | 95%, within the lag limit | A playhead model with slow ranges |

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Which form has the new hosts? | The short form too. It shares its cores in CI, and the first two runs below show what saturated cores do. | The long form only |
| WebTransport client | A Go client would need its own host for the viewer, which no user runs. | The real package in Chromium |
| Browser's lag | `behindLiveSeconds` is the player's own claim. | `currentTime`, mapped to sequence numbers by the fragments of hls.js |
| Multiplexed audio | Comparing with the product's own multiplexer shares its errors. | Hashes of the samples, against those of the saved segments. A segment that nobody read in its saved form is no case. |

## Runs

All with `-browser`, on six cores that other campaigns shared. Faults are counted once per node.

| Seed | Commit | Faults | Sessions | Recorder delayed | Result |
|---|---|---|---|---|---|
| 102 | before 133ca7c | 73 | 1,589 | 17% | Not usable for time bounds: every host missed them, and the recorder once read no upload for 11 s. It showed defect 1. |
| 103 | 133ca7c | 43 | 1,111 | 20% | Likewise. It showed three errors of the record. |
| 104 | dae4d64 | 47 | 991 | 1.9% | Defects 2 and 3 |
| 105 | 099e70e | 79 | 1,384 | 7.3% | One late jump of a page, like defect 3, and misses of six sessions in 32 s of saturated cores |
| 106 | 099e70e | 62 | 1,065 | 5.6% | No violation |
| 107 | a1f485e | 47 | 1,015 | 2.0% | No violation. `failover` had no case. |
| 104 | 4587c61 | 47 | 977 | 1.4% | Defects 2 and 3 are gone. Three misses within 6 s, each with 1.9 to 2.8 s of scheduling delay. |
| 108 | 75f7717 | 83 | 1,307 | 0.2% | `progress` missed by 24 and 90 ms for two `client` viewers of an edge without CPU time, before viewers left such an edge |

## Defects of the product

1. **A mobile jump included the skipped segments**, which the gateway's playlist omits. The documented `seekTo` would have moved 16 s where the playlist had 2 s more.
   It was found by reading a gateway's record. The check `seek` came later, and sees only an excess of over three segments. Fixed in 4587c61.
2. **The page skipped 11 s over HLS without a notice.** After the backlog of an outage, its position was outside the playlist, and hls.js sought by itself. Fixed in 4587c61.
3. **The page played 11 s behind for 600 ms.** The edge delayed a blocking reload by the viewer's turn even for the overdue entries of a backlog. The turn now counts
   from the due time. Fixed in 4587c61.
4. **A channel ended 0.2 s after a segment of its restarted encoder**, in a run of 200 faults. Only the same track's next playlist cancelled `EXT-X-ENDLIST`, and 20% loss
   kept it away. A gateway's playback does not continue after an end. `health` now checks the delay of an end.
5. `spillway publish --events` omitted the tracks, so neither their bytes nor their durability could be checked. It has them now.

## Errors of the record and the checks

| Symptom | Cause | Change |
|---|---|---|
| `integrity` of a mobile replay | The callback of an abandoned playback named another rendition of the same segment. | Callback and output are matched by digest. |
| `picture` on a starved page | The position moved while the element reported too little data. | Movement at real time is no jump. |
| `token` under an overload | A viewer learns its token's lifetime only from a ticket. | The check begins at admission, and the manual says so. |
| `bystander` of mobile viewers | The API gives no reason for a move, so rebalancing looked like a violation. | Not judged for the mobile API. The gateway inside it is. |
| `order` and `silent_stall` after defect 4 | The record had no event for the end. | A viewer leaves at the end, which a publisher must have sent. |
| `progress` of a gateway's replay through three gaps | The playlist marks a skip only with the next segment. | The callback's skip counts, as for the `client` package. |

## Statements of the manual that were untrue

- `browser.md`: a notice for "each jump" (defect 2).
- `mobile.md`: the seek by `durationMillis` (defect 1), and a token "before each expiry", which did not hold for a refused viewer.
- `ingest.md`: a stream ends only if no encoder sends a segment (defect 4).
- `reference/hls.md`: with `reload=blocking` the player "learns of each segment at once". In the campaign it learned up to 0.8 s later, by design.

## Not checked under faults

- Subtitles, cues, the gateway's conversion for libavformat, and `spillway watch` as a process.
- Seeks, and changes of channel or track, within a session. Replay in the browser and with Content Steering.
- A real change of address. The mobile viewers only report one.
- A browser on a lossy link. The page with `"auto"` never changed to WebTransport in the last six runs above. Its audio bytes are not compared.
- The lag and the failover of stock hls.js and Shaka Player. `test/video` checks them with single faults.
- Two pages meet few deaths of their edge: at most four cases of `failover` in a run.
- `live_lag` of the mobile API is a lower bound, because the API has no play times.
