# Revocation

**Problem.** One token played from 300 addresses. Rotating the token key stopped none of them, and rotating the ticket key stopped every viewer.
A revocation must be durable on two replicas, reach every node within 5 s, and cost joins and live segments almost nothing, also with a million subjects.

## Where the list lives

Only the last option was built. The others were rejected by arithmetic.

| Option | Why not |
|---|---|
| Commands in the origin's Raft log | A million subjects are 49 MB. They would queue in front of live entries, enter every snapshot, and need a new log version that a mixed cluster cannot use. A restore from backups would lose them, and nothing could be revoked while Raft waits for an absent replica. |
| Frames in the timeline stream | The same bytes would queue in front of heartbeats, and a node without one for 750 ms is stale. |
| A file that `reload` reads | Copying to 2,400 machines takes minutes, and a node that was cut off never learns. |
| A last-writer-wins map, with its own file and requests | Chosen. |

The command reads the highest version from two replicas, and writes the next to two, as in the register of Attiya, Bar-Noy and Dolev. The version is at least the wall clock's second, which orders it after records that all replicas have lost.
Merging is commutative and idempotent. So one follower serves replicas, shields, edges and steering nodes, it can follow several upstreams at once, and a replica can follow a shield to undo a restore.
An undo is a record too. It inherits the retention of what it replaces, or a stale disk would revive the revocation.

The price is that a list has no identity: a disk from a rehearsal contributes its revocations until they expire, and so could a compromised shield.

Two mistakes were found while designing:

- A node that copies the log from its beginning would enforce an undone revocation until it reached the undo, and evict an honest viewer. Pages therefore omit replaced records.
- Sending the newest page first does not keep a single revocation ahead of a backlog, because a shield appends the rest of the backlog after it. Small merges are therefore also in the answer to every long poll.

A command without `--for` first asks two replicas for its subjects' records, and keeps a later expiry. Before, it cut a revocation of 30 days to one day.
Fetching the whole list would delay it by seconds. Letting each replica extend its own record would revive an undone revocation from one that is behind.

## The table

| Option | A million subjects of 36 bytes |
|---|---|
| A Go map from strings | Estimated at over 110 MB, and twice that before a garbage collection |
| A Go map from 128-bit hashes | Estimated at 69 MB and twice that. It needs SHA-256 in each join, because users choose their names, and neither `--list` nor a restore could use it. |
| The encoded records in an anonymous mapping, and an index of 32-bit slots | 49 MB and 8 MB. Chosen. |

A lookup takes no lock, and a miss usually reads one cache line of the index.

## Measurements

`spillway bench peer steering --prefixes --rights` on six cores of a busy AMD EPYC virtual machine. The rate of one contender varies by 15% between rounds, so the shares are from `perf`.

| Step | The lookup's share of steering's CPU time | Memory above steering without rights, with 54,000 session records |
|---|---|---|
| The table above, with its index on the Go heap | 3.8% | 96 MiB |
| 96-bit fingerprints on edges and steering nodes, a Bloom filter of 1 MB, and session records without pointers | 2.4% | 70 MiB |
| The index outside the heap | Not profiled | 63 MiB |

The guess was that one cache miss costs 1% of a join. It took about 400 ns, and even the filter often misses on that machine. Loading the slot before the token's signature is checked was written and dropped unmeasured:
Go has no prefetch instruction, and an ordinary load stalls long before the hashes end. The index now has huge pages; their gain was not measured by itself.

The target of 5% fewer joins is not shown. The profile attributes about 5% to the lookup and the counting, but the medians of three series fell by 16%, 12% and 15%. The difference is not traced.
A fourth series is void, because its replicas kept the revocations for the contenders without rights.

On an idle 32-core machine, the medians of six runs fell by 8% with rights and prefixes, and single runs by 2 to 28%. Eight rounds on a busy one gave 13%.
A profile there agrees with the 8%: 2.6% for the lookup, 2.2% for the prefixes, and about 4.5% for the session counts with their requests and garbage. Nearly all of the first two is one cache miss each.

| Option | Estimated gain | Why it is not built |
|---|---|---|
| Verify 16 joins, and then load their filter words together | Under 2% | It needs 16 responders, and would verify copies that need no reply. |
| Report a session with 2 s segments every 4 s | 2% | One lost report would then break the bound of 15 s. |

The session counts were then optimized. The shares are from `perf` while steering had about half a core, and the memory is above steering without rights and prefixes.

| Step | Share of routing and counting | Memory, MiB | Joins per core, on six cores of a busy machine |
|---|---|---|---|
| Before | 4.2% | 82 in one run; 89 on the idle machine | |
| Requests decoded in parts of 16 KiB, and a flat table whose slots a batch loads together | Not profiled | 95, and at most 98 | 0.95 in 8 rounds |
| Also queues that keep their storage, and are sent at 4,096 records | 2.2% | 80, and at most 83 | 0.89 in 11 rounds |

**Wrong guess:** that the bodies of concurrent requests filled the heap. A heap profile showed the forwarding queues instead: they were freed between two bursts of reports and grew again, which was 31% of all allocated bytes.
The two ratios differ by less than the noise: one contender's rounds are up to 33% apart. The last profile has 2.4% for the revocation lookup and 2.2% for the prefixes.
A prefix lookup misses the cache again on the loads that its batch has prefetched, so passing the batch's results on could save 0.7%. That is not built.

In `kickoff.yaml` with `--scale viewers=0.1,nodes=0.5` and seeds 5701 to 5703, no run had a stall or a violation:

| Run | Start p99, ms |
|---|---|
| Without rights, two series | 135, 150, 154 and 133, 152, 155 |
| `--session-limit`, and a million subjects revoked before the surge | 135, 153, 153 |
| The same, revoked during the surge | 136, 160, 155 |

During the surge, the command took 2.7 to 3.7 s, and all edges had the list after 8 to 8.5 s. Copying it cost an edge about 2 s of CPU time.
The peak resident memory rose by about 40 MiB on edges and steering nodes, 58 MiB on replicas, and 70 to 83 MiB on shields.

A test in Chromium found that an edge aborted the blocking reload of an evicted player. The page took that for a dead edge and joined again, so an excess session lasted 30 s.
A waiting request now gets the denial, and a body that has begun is completed.

On an idle machine, nine rounds with rights and prefixes gave 0.89 to 0.97 of the plain rate in the same round, and 0.93 by the medians.
