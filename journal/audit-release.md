# The audit of 0.6.0

A model that had written none of the product listed the promises of the brief and the manual, added checks to [the campaign](../docs/guarantees.md#the-campaign), and traced each violation from its record and logs.
It then wrote two of the fixes below. Every run had `-browser`, on one machine with 32 vCPUs of AMD EPYC, and every run is listed.

## Counts for each promise

These are the sums of the runs of [the final round](#the-final-round). A case is one evaluation, such as one delivered segment.

| Promise | Check | Cases | Violations |
|---|---|---|---|
| A segment is synced on two replicas before its acknowledgement. | `quorum` | 668 | 0 |
| A saved segment can be read back from every replica and from an edge. | `durability` | 398,446 | 3 |
| Nobody is told that a saved segment is missing, or of a false end. | `absence` | 1,971 | 0 |
| Delivered segments, subtitles and audio have the uploaded bytes or samples. | `integrity`; `audio` | 576,741; 74,281 | 1; 1 |
| Segments arrive in order, and every skip is marked. | `order`; `picture` | 469,794; 376,456 | 0; 0 |
| Ingest loses nothing without a fault, and keeps the encoder's timing. | `ingest` | 22,095 | 0 |
| No edge exceeds its cap in viewers, or in bytes. | `capacity`; `egress` | 7,847; 9,837 | 0; 0 |
| No viewer waits for over 5 s without a notice. | `silent_stall` | 799,886 | 1 |
| A dead edge's viewers resume within 5 s, at the next segment. | `failover` | 1,954 | 2 |
| Nobody else moves, except by the rules of rebalancing. | `bystander`; `rebalancing` | 322,495; 755 | 4; 0 |
| A viewer is at most 3 segments behind, or is jumped and told. | `live_lag` | 776,389 | 8 |
| One faulty replica, shield or steering node costs no segment. | `continuity` | 73,998 | 4 |
| With one faulty node of each role, a segment comes every 5 s. | `progress` | 528,281 | 5 |
| The deployment recovers by itself, no node exits, and no client gets a wrong status. | `health` | 43,012 | 1 |
| Seeks, track selection, playback speed and token renewal work as documented. | `seek`; `tracks`; `speed`; `token` | 2,945; 207,865; 20,628; 1,450 | 0; 0; 0; 0 |
| A service address has one holder, and moves within 2 s. | `one_holder`; `takeover` | 276; 84 | 0; 0 |
| Filler continues the timestamps, and is reported as a skip. **New** | `filler` | 2,151 | 4 |
| DASH lists the saved bytes in order, at their timestamps. **New** | `dash` | 9,721 | 0 |
| A playlist with `dvr` has the whole window, and keeps a backlog. **New** | `dvr` | 10,623 | 0 |
| A revocation ends playback within 5 s, denies nobody else, and is never lost. **New** | `revocation`; `revocation_list` | 2,117; 63,278 | 0; 0 |
| A session limit ends the newer session within 15 s, and no other. **New** | `session_limit` | 770 | 0 |
| Session records are consecutive, add up, and cover the delivered bytes. **New** | `session_lines`; `billing` | 49,819; 19,169 | 0; 0 |
| A rolling upgrade from 9d3e4b67 keeps data, spools and viewers. | `upgrade` | 143 | 0 |

### Not checked

No record of real clients under faults judges these promises. [The manual](../docs/guarantees.md#other-promises) names the tests of many.

| Area | Promises |
|---|---|
| Origin | The window of 2 hours at full bitrates, since the retention here is 3 minutes; sequence numbers after a restore of all replicas; limits of size and count |
| Ingest | Standby publishers and backup encoders; CMAF ingest, DASH push and pull; SAMPLE-AES, `cenc` and `cbcs`; that filler decodes, and its audio's timestamps; one clock through a crash of the encoder |
| Distribution and steering | One fetch for concurrent misses; no herding; avoidance of a bad path; no repair spiral; any load above 250 viewers |
| Service addresses | That a response in progress continues on its connection. Players that keep their URLs are judged on `failover` and `integrity`, but they retry after a reset. Routed networks, IPv6 and changes of the voters |
| Players | Real stock players, except hls.js and Shaka Player during the upgrade, and ffmpeg between rounds. The DASH and `dvr` players are models that load only video, and join again after an error. They are not judged on `failover`. The CDN; clips; Apple's players |
| Rights | `client_prefixes`; countries; the end of a session with its token; revocation and limits in the browser player, the gateway and the mobile API; that a subject with many sessions yields some |
| Records | That no record has too many bytes; the figures of playback; pages; sessions during which an edge crashed |
| Operation | `resources`, because no soak ran; reloads, key rotation, `spillway restart`, the dashboard, alerts and packages; credentials |

## The final round

Nine runs shared 22 cores, on 5d443cf3. "Addresses" means `-service-addresses`. The upgrade had `-rolling -faults 150`, and the others `-faults 200`. No run was repeated, and nothing was fixed afterwards.

| Seed | Faults | Sessions | Slowest failover | Violations |
|---|---|---|---|---|
| 13001 | 237 | 4,780 | 3.2 s | `live_lag` 1 |
| 13002, addresses | 237 | 4,490 | 5.0 s | `failover` 1, `progress` 2 |
| 13003 | 242 | 4,740 | 3.8 s | `bystander` 1, `continuity` 2, `filler` 4, `live_lag` 1 |
| 13004, addresses | 237 | 4,572 | 8.1 s | `failover` 1, `live_lag` 1, `progress` 1 |
| 14001 | 236 | 4,685 | 3.7 s | None |
| 14002, addresses | 242 | 4,465 | 3.6 s | `audio` 1, `bystander` 2, `health` 1, `integrity` 1 |
| 14003 | 237 | 4,637 | 3.8 s | `continuity` 2, `progress` 1 |
| 14004, addresses | 236 | 4,576 | 3.3 s | `bystander` 1 |
| 14005, upgrade from 9d3e4b67 | 205 | 3,958 | 3.6 s | `durability` 3, `live_lag` 5, `progress` 1, `silent_stall` 1 |

| Run, time | Check | What the record shows |
|---|---|---|
| 14002, 752 s | `audio`, `integrity`, `health`, `bystander` twice | After three entries of filler, one segment of a gateway had the right video samples, but not those of its entry's audio. The gateway moves audio files between segments and adds silence, which is the probable cause. The record cannot show whether every sample was right. The other four follow from it, because the recorder found no callback with those bytes, and so no rendition or edge. |
| 13003, 737 s | `filler`, four times | A publisher restarted from an old disk, and saved two entries of filler with the timestamps of the two saved before them. Whether a discontinuity marked that step of 4 s is not in the record. |
| 13002, 916 s | `failover`, `progress` twice | An edge's packets were dropped for 1 s, and a successor took its address. A native viewer kept getting statuses but no symbols, and moved after 5.04 s. The first round had this too. A guess: its feedback went to the successor, so the edge's window stayed full. |
| 14003, 410 s | `continuity` twice, `progress` | A publisher with a corrupt disk waited for the encoder's headers, and then had six entries. The origin saved the first, and the second 5.6 s later, probably holding it as early. The rest waited behind it. |
| 13001, 40 s; 13003, 752 s | `live_lag` | A lossy page resumed after gaps of AES-128, and was 6.1 and 6.2 s behind, as in the first round. |
| 14004, 896 s | `bystander` | A lossy page lost contact with its edge during an outage of the origin for 2 minutes, and resumed on another. It is not traced. |
| 13003, 1120 s | `continuity` twice | After a publisher's disk had been full for 40 s, two steered HLS players were listed the first 15 segments of its backlog. They downloaded all of those, and then had fallen out of the playlist. |
| Upgrade, 1442 s | `durability`, three times | **A saved file was unavailable.** One entry had media in one rendition and filler in the other, which a late segment replaced at once. All replicas had all three files at 1317 s. After one lost its disk, while one lost power and one was paused, each answered 503 for 60 s for the media or the replaced filler. The record does not say which. The late segment was intact. It is not traced. |
| Upgrade, 1327 s | `silent_stall`, `progress`, `live_lag` five times | A lossy page joined again at a gap in AES-128 audio. It then showed no picture and no notice for the 13 s until its session ended. It is not traced. |
| 13004, 1370 s | `failover`, `progress` | A steered HLS player needed 8.1 s to leave a region that was cut off. It is not traced. |
| 13003, 1491 s; 13004, 1654 s | `bystander`; `live_lag` | A steered HLS player left a healthy edge, and a page jumped 46 ms late. Neither is traced. |

## The first round

Each run had 3 cores, or shared 12. A commit with "+" had the campaign's changes before they were committed.

| Seed | Commit | Faults | Sessions | Violations |
|---|---|---|---|---|
| 13001 | 293b9ee2 | 237 | 4,348 | `live_lag` 1, `bystander` 1 |
| 13003 | 293b9ee2 | 242 | 4,354 | `progress` 3, `bystander` 1 |
| 13002, addresses | 293b9ee2 | Stopped after 37 recorded | 966 | `live_lag` 68, `silent_stall` 17, `progress` 1 |
| 13004, addresses | 293b9ee2 | Stopped after 37 recorded | 959 | `live_lag` 39, `silent_stall` 5, `progress` 1 |
| 13002, addresses | 293b9ee2+ | 237 | 4,551 | `egress` 10, `session_limit` 3, `progress` 2, `bystander` 1 |
| 13004, addresses | 293b9ee2+ | 237 | 4,628 | `egress` 22, `continuity` 3, `progress` 2, `session_limit` 1, `bystander` 1 |
| 13005, upgrade | 293b9ee2+ | 139 | 2,531 | `bystander` 2 |
| 13006, addresses | 35a9eb9c+ | 242 | 4,546 | `egress` 8, `billing` 1 |
| 13004, `-rounds external` | 293b9ee2+ | 14 | 557 | None |
| 13004, only two outages of the publishers | 93fbaab9 with the fix of 3c0a0854 | 4 | 452 | `health` 1 |
| 13004, addresses | 1e747c60 | Stopped after 100 recorded, for lack of cores | 2,016 | `failover` 1, `progress` 1 |
| 13007, addresses | 1e747c60 | Likewise, after 108 | 1,994 | None |

### Bugs that were fixed

| Run, time | Symptom | Cause and fix |
|---|---|---|
| Every finished run with addresses | A full edge sent up to 1.022 times its 20 Mbit/s. | Its supervisor's votes took about 0.4 Mbit/s outside the pacer. 25f91b5a charges them. |
| 13002, 612, 1321 and 1423 s; 13004, 1285 s | The older of two sessions was denied. | A rebalancing, failover or takeover made it the newer one. 46842903 keeps its age. |
| 13004, 928 s | After an outage of the publisher for 2 minutes, two channels with separate audio resumed 11 and 15 s later. The others needed 2 s. | Ingest held the last 32 gaps, and released one with each new segment. The origin took that for the cadence, and delayed the rest as early. With 3c0a0854 the gaps go together, and two such outages took 2.6 and 3.1 s. |
| Outages, 247 s | A playlist with `dvr` listed an expired segment, which got status 404. | An idle edge answered from its last lookup, however old. With 1e747c60 it waits up to 500 ms for a new one. |

### Errors of the campaign

No check's limit or exemption changed.

| Symptom | Cause and correction |
|---|---|
| The two stopped runs missed time bounds in a surge, with the recorder delayed for 6% of the run. | To find the edge of each HLS connection, it read `/proc/net/tcp` for up to six edges. That scans the whole machine's table, in 25 ms. It now asks the kernel for one socket. The delay fell to under 1%. |
| `progress` in a page's replay at the end of a stream, four times in the finished runs | The player had preloaded the next stream's first segment, but the record dated it 4 s later, when hls.js took it from memory. It now has the time of arrival. A second model checked this, and excluded failovers from it. |
| `bystander`, four times | All viewers shared two tokens. Once the new checks added other subjects, a full edge evicted sessions of the large one, as documented. Each viewer now has its own subject, so `billing` covers all of them, and no run exercises that eviction. A second model checked this. |

### Open bugs of the first round

| Run, time | Check | What the record shows |
|---|---|---|
| 13001, 1071 s | `bystander` | [A page's seek never ends](#a-seek-that-never-ends) after its jumps through a backlog of filler. It joins again after 3 s. |
| 13003, 1363 s | `progress`, `bystander` | A page's replay with separate audio stalled before filler that it had loaded, just after a discontinuity, and joined again after 3 s. It is not traced. |
| 13004 on 1e747c60, 661 s | `failover`, `progress` | An edge's packets were dropped for 0.78 s from the start of a transfer, and it gave up its service address. One native viewer then got statuses but no symbols, and changed to HTTPS after 6.0 s. In the simulation of `internal/edge/delivery`, which has no fencing, 232 drops of 0.4 to 0.84 s left at most 3.6 s between two segments. It is not traced. |
| 13006, 251 s | `billing` | An edge drained during a response, which its successor finished without a session. The viewer's records lack at least 11 kB. |
| 13001, 40 s | `live_lag` | A lossy page waited before two gaps of AES-128, and resumed 0.56 s after the next save, 6.08 s behind. |
| 13002, 936 s | `progress` | A lossy page on WebTransport left its edge 5.06 s after its last segment, with a faulty shield, replica and edge. It is not traced. |

### A seek that never ends

To make it frequent, six pages played the channel with separate audio over HLS, while both publishers were killed again and again for 14 to 23 s.
In each traced freeze the player had jumped two to four times within about a second. The element then stayed `seeking` in `readyState` 1, although hls.js had buffered both tracks at its position. A further seek did not help.

| Variant | Outages | Freezes |
|---|---|---|
| The player as it is, with empty disks and seeks too | Several | 2 |
| The player as it is | 11 | 8 |
| A jump goes 80 ms into its segment, since we guessed at a rounding error at a buffered range's start. | 11 | 2 |
| No jump within 1 s of one that is still seeking, since we guessed at a race of two seeks. | 14 | 4 |

Neither variant removes it, and the counts are too small to show a gain, so neither was kept. The cause may be in Chromium. These five runs had a changed workload, and only their freezes were counted.
