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
| 109 | after e4e395a | 79 | 1,306 | 1.3% | Defect 6 |
| 109, 7992 | 1b46d52 | 79, 47 | 1,306, 987 | 0.4%, 0.8% | Defect 6 is gone. Defect 9 in both, and the replay under Open. |
| 109 | 4e1e180 | 79 | 1,300 | 0.1% | No violation |
| 7992 | 4e1e180 | 47 | 980 | 0.2% | One error of a check, the last in the table below |

Sixteen runs of about 99 faults on idle machines also showed defect 6, and found 7, 8 and two of the open cases.

## Defects of the product

1. **A mobile jump included the skipped segments**, which the gateway's playlist omits. The documented `seekTo` would have moved 16 s where the playlist had 2 s more.
   It was found by reading a gateway's record. The check `seek` came later, and sees only an excess of over three segments. Fixed in 4587c61.
2. **The page skipped 11 s over HLS without a notice.** After the backlog of an outage, its position was outside the playlist, and hls.js sought by itself. Fixed in 4587c61.
3. **The page played 11 s behind for 600 ms.** The edge delayed a blocking reload by the viewer's turn even for the overdue entries of a backlog. The turn now counts
   from the due time. Fixed in 4587c61.
4. **A channel ended 0.2 s after a segment of its restarted encoder**, in a run of 200 faults. Only the same track's next playlist cancelled `EXT-X-ENDLIST`, and 20% loss
   kept it away. A gateway's playback does not continue after an end. `health` now checks the delay of an end.
5. `spillway publish --events` omitted the tracks, so neither their bytes nor their durability could be checked. It has them now.
6. **The page needed 6.1 to 7.6 s over HLS when its region lost power.** The dead backup got the whole silence limit of a blocking reload again. Backups are now probed early.
7. **Over WebTransport, the picture followed some of the viewer's jumps late.** Fixed before 4e1e180.
8. **The gateway did not mark the segments of a background if a gap followed them.** Fixed before 4e1e180.
9. **A change to the page's jump left it 8 s behind for good.** It reported a jump of 10 s and moved one segment. c012d6f waits until the element's duration covers the target.

## Open

- A steered HLS viewer waited 5.5 s without a fault, once in those sixteen runs. It left an expired start pathway for an edge at 95% of its capacity, where
  a segment of 83 kB took 2.5 s. The model aborts a download at each change of pathway, which probably added to the wait.
- A replay waited 5.07 s after a rebalancing move, because its new edge had sent the previous segment 3 s early. It got a late notice and did not stall.
- A page that joined over HLS inside a gap stood still for 9 s, twice. The player has since got a jump for a blocked start, which no run is known to have exercised.

## Errors of the record and the checks

| Symptom | Cause | Change |
|---|---|---|
| `integrity` of a mobile replay | The callback of an abandoned playback named another rendition of the same segment. | Callback and output are matched by digest. |
| `picture` on a starved page | The position moved while the element reported too little data. | Movement at real time is no jump. |
| `token` under an overload | A viewer learns its token's lifetime only from a ticket. | The check begins at admission, and the manual says so. |
| `bystander` of mobile viewers | The API gives no reason for a move, so rebalancing looked like a violation. | Not judged for the mobile API. The gateway inside it is. |
| `order` and `silent_stall` after defect 4 | The record had no event for the end. | A viewer leaves at the end, which a publisher must have sent. |
| `progress` of a gateway's replay through three gaps | The playlist marks a skip only with the next segment. | The callback's skip counts, as for the `client` package. |
| `health` of a mobile viewer | The deliberate failure of a renewal hit a first token. | It needs a delivered segment. |
| `continuity` after a background | A skip during an outage reached the playlist only after the return. | It is judged when the callback reports it. |

## Statements of the manual that were untrue

- `browser.md`: a notice for "each jump" (defect 2).
- `mobile.md`: the seek by `durationMillis` (defect 1), and a token "before each expiry", which did not hold for a refused viewer.
- `ingest.md`: a stream ends only if no encoder sends a segment (defect 4).
- `reference/hls.md`: with `reload=blocking` the player "learns of each segment at once". In the campaign it learned up to 0.8 s later, by design.

## Not checked under faults

- Subtitles, cues, the gateway's conversion for libavformat, and `spillway watch` as a process.
- Seeks, and changes of channel or track, within a session. Replay in the browser and with Content Steering.
- A real change of address. The mobile viewers only report one.
- A browser on a lossy link. The page with `"auto"` never changed to WebTransport in the six runs of seeds 104 to 108. Its audio bytes are not compared.
- The lag and the failover of stock hls.js and Shaka Player. `test/video` checks them with single faults.
- Two pages meet few deaths of their edge: at most four cases of `failover` in each of those runs.
- `live_lag` of the mobile API is a lower bound, because the API has no play times.

## Long runs on idle machines

Each row is a batch of campaigns with `-browser`, two on each machine of 8 cores. Fixes followed each of the first three.

| Batch | Faults each | Runs without a violation |
|---|---|---|
| 1 | 99 | 2 of 8 |
| 2 | 99 | 4 of 10 |
| 3 | 79 | 7 of 10 |
| Commit 3758cc8 | 79 | 4 of 4 |
| Commit 3758cc8, seeds 8101 to 8106 | 236 to 242 | 2 of 6 |
| Commit e264103, [seeds 8201 to 8204](../docs/guarantees.md#results) | 237 to 242 | 2 of 4 |

Seeds 8101 to 8106 and their soak (seed 8107) left these, of which only the page's long freeze was examined:

| Seed | Host | Violation |
|---|---|---|
| 8105 | Page on HLS, two audio tracks | After gaps and an outage, hls.js loaded no segment for 64 s, the last 50 without a notice. Restarting an engine that neither plays nor loads is untried. |
| 8101 | Page on WebTransport | 5.004 s without a picture or a notice |
| 8103 | Steered HLS | A failover of 5.15 s |
| 8104 | Mobile | Two viewers skipped a segment as late, just as a replica lost power. |
| 8105 | Mobile | A token expired before the binding asked for another. |
| 8107 | Mobile | A replay skipped a saved segment as missed. |
