# The path of an upload

## Problem

An acknowledgement needs 4.2 MB synced on two replicas. The targets are 50 ms at p99 on one machine, and 1 s across a failure of the leader. A live viewer has
about 3 s of slack, which an upload that takes seconds uses up.

## Moving the bytes

| Option | Verdict |
|---|---|
| Segments inside Raft entries | Not built. Every byte is written twice, and heartbeats queue behind megabytes. |
| Push to a peer, then propose | Not built. The bytes and the entry can end up on different pairs, and a wipe between the two steps leaves one copy. |
| The receiver of an entry fetches its files before it appends (chosen) | One mechanism serves replication, forwarded proposals, repair and recovery. It costs one more round trip than a push. |

Any replica accepts an upload and repeats the proposal after an election, so the publisher does not have to find the leader.

## Latency

The first version gave p50 38 ms and p99 72 ms on 4 cores. The guess was fsync. Timestamps at the failpoints showed otherwise, for a run with a p50 of 47 ms:

| Step | ms |
|---|---|
| The leader receives and writes five segments | 17 |
| It syncs the last one | 3 |
| It reads and hashes each whole file before the first byte to a follower; the follower receives and writes | 22 |
| The follower syncs the last file and the log | 4 |

`BenchmarkUpload/to=leader`, 4 cores, p50 / p99 in ms. Each row adds one change. The first three runs alternate on one busy machine; the others are one idle machine each.

| Version | Busy 1 | Busy 2 | Busy 3 | Idle 1 | Idle 2 | Idle 3 |
|---|---|---|---|---|---|---|
| First version (129e668) | 64 / 135 | 66 / 115 | 56 / 117 | 57 / 78 | 54 / 76 | 64 / 94 |
| Verify while streaming (b7d989e) | 58 / 107 | 53 / 83 | 49 / 90 | 58 / 94 | 60 / 88 | 58 / 81 |
| Offer each segment to the peers once it is synced | 64 / 163 | 46 / 88 | 48 / 79 | 65 / 104 | 48 / 75 | 52 / 76 |
| Send the largest segment first (399ed5c) | 55 / 117 | 51 / 84 | 45 / 60 | 62 / 89 | 46 / 65 | 48 / 72 |

The mean p50 falls from 60 ms to 56, 54 and 51 ms. Each step is smaller than the spread between runs, and one machine shows no gain at all. Overlap was expected to
halve the time. It cannot on 4 cores that four processes share: the bytes pass through TLS six times and SHA-256 five times. With 8 cores p99 is 45 to 49 ms.

Other findings:

- tmpfs is no faster than the disk (p50 24 to 29 ms against 20 to 25 ms, 8 cores), so the syncs are not the limit.
- Touching the guest's memory beforehand lowers p50 from 32 to 35 ms to 23 to 30 ms on the same machines. Page cache that a guest uses for the first time is expensive.
- On the busy machine 14% of the CPU time was file creation: ext4 without a journal scans recently deleted inodes. A pool of pre-created files would hide that.
  It was not built, because the cost belongs to that file system configuration.

### A second profile

With p99 on 4 cores still above 50 ms, we profiled all four processes with `perf`. The largest symbol was the kernel zeroing new page cache, at 9 to 20% of the samples:
`BenchmarkUpload` never expires a file. `BenchmarkSteadyUpload` expires files as fast as it adds them. There that share is 4%, and the largest cost is SHA-256 with 13%. In three runs, p50 was
38 to 45 ms while the directory grew and 33 to 35 ms afterwards; in three later runs the two did not differ.

Each row is one change, run alternately on 4 cores of a shared machine. The cells are p50 / p99 in ms of the steady part.

| Version | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Unchanged | 33 / 49 | 39 / 59 | 39 / 54 |
| Send a file to a peer without hashing it, since the peer does | 41 / 73 | 39 / 59 | 36 / 51 |
| Start writeback after every 256 KiB with `sync_file_range` | 38 / 54 | 37 / 51 | 37 / 53 |

Neither gain exceeds the spread between runs, and the first would stop a sender from noticing its own corrupt file. We kept neither. No single cost is left whose removal would meet the target on 4 cores.

## Leaving a failed replica

A fixed request timeout cannot tell a 32 MB backlog from a paused replica, so the publisher asks the replica separately.

| Version | Result |
|---|---|
| Probe the current replica, starting 150 ms into an upload (514ce79) | Across a pause of the leader: 659 ms on one machine, and 1,030 ms with regions 10 to 70 ms apart, where viewers stalled. The next replica needed a cold TLS connection. |
| Probe all three every 100 ms (f510d5e) | 423 to 487 ms and 740 ms, with no stall. A pause between two uploads costs only the election. |
| Also cancel an attempt when its replica's probe fails (ab41926) | After a power loss of 2 s, the slowest upload fell from 15.0 s to 3.1 s. |

The last row is a bug that no test on one machine could show. A killed process closes its sockets; a machine that loses power does not. The attempt hung on a dead
connection, the replica came back healthy, and the publisher saw no reason for another attempt. An attempt on a replica that is only late still continues, so that
a slow link is not made slower by restarts.

## Two publishers

Refusing other bytes for a saved sequence number is enough for safety, but two live encoders would then interleave, each winning some numbers. So the timeline
records which publisher extends a channel, and another one stands by until the first has been silent for 3 segment durations. The first standby discarded an entry
whenever the channel had advanced since its previous refusal, which dropped the first entry after the primary's death. Each record now needs an advance after its own first refusal.

## The origin before version 0.5.0

Measured on AMD EPYC guests with version 0.4.0, which is what "now" and "current" mean here, unless a commit is named.

Most rows are from commit 088b3df or earlier. A method is the name of a benchmark in `./internal/origin`, or a scenario.

| Figure | Result | Method |
|---|---|---|
| Upload to acknowledgement, 8 cores | p50 32 to 35 ms, p99 45 to 49 ms | `Upload/to=leader`: 300 uploads, 10 per second; 4 fresh machines |
| The same, 4 cores | p50 38 to 64 ms, p99 53 to 105 ms | 3 machines |
| The same, while files expire as fast as they arrive | p50 33 to 39 ms, p99 49 to 65 ms | `SteadyUpload`; 4 cores of a shared machine, 6 runs |
| Slowest upload across 8 kills of the leader | 249 to 398 ms | `LeaderFailure`; 4 cores, 3 machines |
| Slowest upload across 8 pauses of the leader | 423 to 487 ms | The same |
| Slowest upload across 8 stalls of the leader's disk | 1.3 and 1.7 s | `LeaderFailure`; 4 cores of a shared machine, 2 runs |
| Replica memory at 200 entries per second, with a fault every 8 s | Level at 17 MB of heap and 63 MB resident | `Churn -rounds 80 -timeout 1h`; 5 s of retention, 259,000 entries, one run |
| Upload with replicas 10 to 70 ms apart | p50 115 to 164 ms; at most 410 ms across a restart, wipe or rollback, with no viewer stall | `origin-faults.yaml`; 8 cores, 3 seeds |
| Restart to quorum, with a 2-hour window of 15.2 GB | 0.29 s | `Window -window 2h`, under 4 live channels; 8 cores of a shared machine, one run |
| Rebuild of that window on an empty disk | 823 MB/s; the slowest live upload took 90 ms | The same. Every byte is then compared with the published one. |
| Loading that window | 116 MB/s | The same. Four copies, with the spool's, go to one disk. |
| Replay from the whole window through edges, during a rebuild | No stall or violation; join p99 121 ms | `replay-window.yaml --scale media=0.05`; 4 cores, one run |
| Loading 6 s of 200 channels, 2.5 GB | 10 to 13 s | `HistoryOfManyChannels`; 8 cores, 8 machines |
| 12 simultaneous power losses of all replicas | None of 6,678 acknowledged segments lost or changed on any replica | One virtual machine per replica, whose unsynced writes are dropped; 11 channels, 5 live viewers |
| Pause of publishing after a survivor's start, with one replica dead for a minute | 0.79 s with its own disk, 1.3 s with one that is a minute old, 2.1 s with an empty one and 80 s of stream | `BesideDead`; 4 cores of a shared machine, the slower of two restarts |
