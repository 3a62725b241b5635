# The audit's new faults, and the upgrade

The campaign had no CPU overload, no foreign disk and no outage over 41 s. Rebalancing happened only by chance, and the upgrade from 088b3df had never run.
A model that wrote none of the product added these. Up to seven campaigns shared 6 vCPUs, so a missed time bound counted only if the record explained it.

## The upgrade

`-upgrade-from` used to upgrade a node at each restart, which cannot work across protocol versions. It now follows the changelog. The old executable writes the configuration,
the secrets and the tokens. The publishers are cut off before they stop, so that their spools hold segments. 24 plain HTTP players, hls.js and Shaka Player join the old version and never join again.
The stored data survived every attempt, and so did the plain players. Only the real ones showed the defects:

| Attempt | Stock players that played on | Cause | Fix |
|---|---|---|---|
| The changelog's order, each role at once (22 s) | 4 of 8 | All edges drain for 10 s and answer 429, which is fatal for Shaka Player. | The steps set `drain_timeout: 0s`. |
| The same, one node at a time (115 s) | 3 of 8 | An old edge has no upstream once the shields are new. | The steps restart everything at once. |
| No drain, the origin first | 8 of 8 | | Not chosen: a machine can have several roles. |
| No drain, everything at once | 8 of 8 | | Chosen. It takes 7 to 9 s, or 15 s on saturated cores. |
| A channel with two audio tracks | 0 of its 4 | 088b3df multiplexed the first into the video. The new ingest does not, and a running player has no audio playlist. | A step: send one track while such players run. |
| A rendition switch every 12 s | 3 of 6 | 088b3df had no `EXT-X-PROGRAM-DATE-TIME`. At the first newly loaded playlist that has it, Shaka Player moves its timeline to 0 and freezes. | Tickets of version 1 get no dates. |

The last defect hid behind three passing runs, because a player on a fast link never switches. One froze by chance, and we forced the switches to explain that. With all fixes, 467b1a8 keeps 6 of 6.

## The plan

| Addition | Choice |
|---|---|
| CPU overload | A busy loop on the node's only core, with the node at nice 10, 15 or 19. A cgroup quota would change state outside the sandbox's namespaces. |
| Foreign disks | Real replicas write them before the run, with 30 minutes of other bytes under the same sequence numbers. The abandoned timeline shares the deployment's log ID, so only its lineage differs. A build that ignores the lineage fails `health` in the first round. |
| Outages of 2 minutes | Three would add 7 minutes to a run. Each seed has one, and `-rounds outage` has six. |
| Rebalancing | The surge stays after the recovery, and a second fault follows. In one round, the checks would have counted the first faults as active and excused the playback. Six rounds made 61 moves, for both reasons. |
| Duration | Seven rounds of four faults pay for the longer ones. The first version no longer reached every publisher fault in 200, which the plan's test showed. |

## What the runs found

| Run | Outcome |
|---|---|
| 23d6e4a, `-soak 30m -seed 7001` | Passed: 242 faults, 4,123 sessions. |
| 23d6e4a, `-faults 200 -seed 7002` | One `live_lag` of 6.14 s. The viewer's packets from its edge waited about 1 s in the overloaded delay line, and that edge was then isolated. |
| 23d6e4a, `-soak 70m -seed 7003` | 577 faults. `resources` passed. 25 misses of `silent_stall` and `live_lag` fell in two surges while our other runs saturated the cores; the probe explains 20. |
| `-rounds cpu`, twice | **Viewers stayed on a starved edge**, and waited up to 8 s. It answered their probes, and its utilization omits the wait for a core. [They now leave](slow-edge.md), and 25 faults at 467b1a8 passed. |
| `-rounds outage` | **A gateway's replay was silent for 25 s** after the background. It resumes by date, and a synthetic backlog had one date for all entries. They now have their own. One backlog of six took 5.2 s to save, which missed `progress` by up to 1.1 s. |
| Rounds after an upgrade | **The publisher panicked** in a takeover after its restart. **A version 1 ladder outlived the encoder's newer one**, and returned at a restart. Both are fixed. The browser player froze for 26 s when its channel got a second audio track, which is open. |
| `-faults 200 -seed 7010` | **A channel ended while its restarted encoder was sending**, because only a playlist cancelled the end. That is fixed. From 284 to 320 s it missed `silent_stall` and `live_lag`, while the recorder stalled for up to 5 s. |

That run also showed two errors of the checks. Their limits are unchanged.

- `bystander` blamed a viewer that was rebalanced to an edge which died before its first segment. The viewer was that edge's.
- `durability` counted the retention from an acknowledgement that came 124 s after the save, because the publisher had been killed between the two. It now counts from the first delivery, if that is earlier.

## A replica's memory levels off

The 30-minute soak showed 50, 55 and 59 MB resident, like the earlier ones. We ran 23d6e4a for 70 minutes (seed 7003), with one added goroutine in the replica
that collected garbage and wrote a heap profile each minute.

| Minutes | 1-10 | 11-20 | 21-30 | 31-40 | 41-50 | 51-60 | 61-69 |
|---|---|---|---|---|---|---|---|
| Live heap, median MB | 4.6 | 6.2 | 6.6 | 7.3 | 6.8 | 6.7 | 7.8 |
| Raft entries in the profile, maximum MB | 1.1 | 2.3 | 2.9 | 3.0 | 2.6 | 2.8 | 2.6 |
| Resident, median MB | 48 | 53 | 58 | 57 | 58 | 62 | 61 |

The log is compacted every 13 minutes and keeps two intervals, so it fills for 26 minutes: nearly all of a soak. Averaged over one interval, the profile has 6,666 KiB in minutes 27 to 39,
and 6,419 KiB in minutes 53 to 65. The set of requested segments still grows, from 182 to 359 KiB, towards its limit of 131,072 digests. `resources` now also checks the heap target.
