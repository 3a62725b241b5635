# The audit of the fixes after 0.6.0

All runs are listed. They shared one machine with 32 vCPUs of AMD EPYC with other tests, on cores of their own. The long campaigns ran on 60835ff5, and were not repeated after the later fixes. [The last section](#after-the-last-fix) has the runs on the final product code.

## The campaigns

Each had `-browser` and three or four cores, on 60835ff5. "Addresses" means `-service-addresses`. No run was repeated.

| Seed | Faults | Sessions | Slowest failover of an edge's death | Violations |
|---|---|---|---|---|
| 42001 | 242 | 4,917 | 3.5 s | `progress` 2 |
| 42002, addresses | 237 | 4,641 | 3.8 s | `progress` 6 |
| 42003 | 237 | 4,592 | 5.2 s | `bystander` 1, `failover` 1, `progress` 1 |
| 42004, addresses | 242 | 4,846 | 3.5 s | `failover` 1, `progress` 5 |
| 42005, upgrade from 293b9ee2 | 24 | 189 | 2.5 s | None |

| Run, time | What the record shows. None is traced further. |
|---|---|
| 42002, 1657 s; 42004, 1715 s | An edge's CPU was overloaded. Eight pinned HLS players waited 6.2 to 8.8 s for a segment, and two steered ones 5.4 and 6.1 s. |
| 42004, 744 s | A steered HLS player needed 8.2 s to leave an edge that was cut off from its viewers, while a steering node restarted. |
| 42001, 506 s and 1536 s | A steered HLS player waited 5.2 and 5.3 s, after a region's power loss and during four faults. |
| 42003, 1312 s | A lossy page needed 5.16 s after its edge's power loss. |
| 42003, 125 s | A native viewer changed its edge after a change of its public address. |

| Check | Cases | Violations |
|---|---|---|
| `quorum`; `durability`; `absence` | 294; 188,504; 1,161 | 0 |
| `integrity`; `audio`; `order`; `picture` | 274,834; 35,826; 225,098; 180,140 | 0 |
| `ingest`; `filler`; `dash`; `dvr` | 10,394; 1,323; 4,764; 5,105 | 0 |
| `capacity`; `egress`; `silent_stall` | 2,740; 4,406; 374,225 | 0 |
| `failover` | 1,013 | 2 |
| `bystander` | 153,083 | 1 |
| `progress` | 251,754 | 14 |
| `live_lag`; `continuity`; `rebalancing`; `health` | 364,593; 32,868; 388; 20,167 | 0 |
| `seek`; `tracks`; `speed`; `token` | 1,374; 80,802; 9,340; 711 | 0 |
| `one_holder`; `takeover`; `vacancy` | 178; 38; 141 | 0 |
| `revocation`; `revocation_list`; `session_limit` | 999; 31,296; 329 | 0 |
| `session_lines`; `billing`; `upgrade` | 23,665; 8,599; 141 | 0 |

[The audit of 0.6.0](audit-release.md#not-checked) lists what the campaign does not check.

Two earlier runs led to corrections:

| Run | Result |
|---|---|
| 40001, upgrade, on a8242942 | Five violations of `ingest`, from [the campaign's own restart of the encoders](bug-upgrade-campaign-omits-encoder-restart.md). It passed with that corrected. |
| 40002, addresses, on a8242942 | 24 violations. Ten came from [a wrong check of a gateway's audio](bug-campaign-expects-audio-of-skipped-segment.md), six very probably from [a wrong readback](bug-readback-asks-for-unlisted-filler.md), and one from [a seek into filler](bug-seek-into-filler-skips-media.md). Six of `continuity` and `live_lag` came with scheduling delays of up to 1.7 s, and one `progress` was 0.3 s late. |

## An independent record

A model that had written none of the product recorded viewers, encoders and nodes under faults with a checker of its own, and showed that each check fails on a falsified record or an older build.
It also applies the five promises without the manual's exceptions for stock players and lost quorums. It omits power loss, the window of 2 hours, rights, service addresses, DASH and upgrades. This is its run with seed 601 on 60835ff5.

| Promise | Cases | Violations | What the examples show |
|---|---|---|---|
| 1: saved media survives | 9,525 | 0 | |
| 2: exact bytes, order and marked skips | 213,505 | 0 | |
| 3: the cap, and no silent stall | 58,463 | 62 | HLS players, without an origin's quorum or on a narrowed uplink |
| 4: failover | 4,394 | 19 | Eight pinned players, and 11 others in a round without an origin's quorum |
| 5: the lag limit | 25,896 | 41 | HLS players after a backlog |
| A segment every 5 s with one faulty node of each role | 39,495 | 4 | HLS players on a narrowed uplink waited up to 6.1 s |
| A backlog is skipped only after a pause | 515 | 49 | An edge whose clock is 20 s ahead |
| Live playlists are whole, and never go back on one node | 34,218 | 1 | An edge that restarted without an origin's quorum ended one five entries earlier than before |
| A standby's media is on air once | 192 | 10 | Four channels of locked encoders, whose segments were only missed media, and six with a repeated audio file. Not all are traced. |
| The others: bounded load, fetches, repair, seeks, filler, numbering and saves | Over 80,000 | 0 | |

Its two runs on a8242942 found [clocks at a restore](bug-restore-compares-replica-clocks.md), [a standby's lost audio](bug-filler-beside-file-discards-standby-audio.md), [late audio at a takeover](bug-takeover-misaligns-late-audio.md) and [a leader's clock](bug-leader-clock-skips-punctual-entries.md).

## After the last fix

These ran on 7c7ff96b, while the project's checks used the same cores. The upgrade from 293b9ee2 with seed 52005 had 24 faults, 201 sessions and no violation.
Another model had extended the checker, and run it with seeds 701 and 705 on ee73d1a3, which had no violation of promises 1 and 2. This is its run with seed 801.

| Promise | Cases | Violations | What the examples show |
|---|---|---|---|
| 1: saved media survives | 9,500 | 1 | A locked standby's audio file, whose predecessor had never been uploaded, is neither on air nor in the missed media. The checker does not look among the unplaced files. ee73d1a3 does the same. Not traced. |
| 2: exact bytes, order and marked skips | 205,849 | 4 | A restarted edge marked listed entries as gaps, [a known issue](bug-listed-media-becomes-gap-on-other-edge.md). |
| 3: the cap, and no silent stall | 62,644 | 177 | All are waits of HLS players, without the manual's exceptions. |
| 4: failover | 6,309 | 48 | Three pinned players, and 45 others that the manual's exceptions cover. The examples have no origin's quorum. |
| 5: the lag limit | 25,451 | 165 | All are HLS players, without the manual's exceptions. |
| A backlog is skipped only after a pause | 597 | 96 | Some fit [an edge's clock in its first 30 s](bug-edge-clock-skips-punctual-entries.md). Not all are traced. |
| A standby's media is on air once | 192 | 6 | Three locked channels with a segment that is only missed media, and three with a repeated audio file |
| Bounded load after a surge | 2 | 1 | Not traced |
| The others | Over 80,000 | 0 | |
