# Recovery of an origin replica

## Problem

A replica may return with an empty disk or with an old copy, and cannot tell either from a current one. Raft assumes that this never happens.
Reading `go.etcd.io/raft/v3` v3.7.0 showed four points at which that matters:

- The leader sends `min(match index, commit index)` in heartbeats, and a follower whose log is shorter panics in `commitTo`.
- A follower's match index never decreases, and no call resets it.
- A follower grants a vote whenever its stored vote for the term is empty.
- The reply to a read index request carries only the caller's context, so a reply meant for an earlier process looks current.

## Options

| Option | Verdict |
|---|---|
| Remove the replica and add it again with a new ID, as etcd's operators do | Not built. It needs a quorum, so three simultaneous restarts deadlock, and somebody has to know that the disk is old. |
| Stay silent as a follower until the leader has sent everything | Not built. It needs a leader too, and that leader may be deposed. |
| Recover from the first peer that answers | Built as a mutation, below: it denies a saved segment in 5 of 200 seeds. |
| Poll both peers, copy the most recent log outside Raft, then start Raft (chosen) | Needs no leader. The price is that a restart waits while another replica is down. |

Smaller choices inside the last option:

- **Telling incarnations apart.** A counter on disk rolls back with the disk. Random IDs have no order, so a delayed message of an old incarnation looks
  like a restart. A list of retired IDs was the first idea; one delayed message from an ID that the peer never saw would retire the live one permanently.
  The peer now draws a new nonce on every change of ID and accepts only its echo. A wrong guess costs one round trip, and the same nonce serves the poll.
- **Resetting the match index.** Making the leader step down costs an election on every restart of a follower. Removing and adding the voter with
  `ApplyConfChange`, on the leader only, resets its progress. In between the quorum is 2 of 2, which commits nothing that 2 of 3 would not.
- **Which answer to catch up with.** A peer's latest answer moves under load, and a replica that copies from the other peer could chase it forever.
  Any answer after the handshake is sufficient, so the oldest counts.
- **Voting before the files are copied** would shorten a rebuild's time outside the quorum from minutes to a second, and is safe by itself. It was rejected
  because "in the quorum" is what an operator waits for before replacing the next disk. A repairing replica does acknowledge new entries.
- **Election timeouts.** The library draws them from `crypto/rand`, so no seed repeats a run. Only a leader ticks the library; followers call `ForgetLeader`
  and `Campaign` from their own timer. That also allowed a fixed stagger by ID in place of a random one, so that the first election after a failure does not split.
- **Storage.** bbolt was the plan. It has no page checksums, and needs two syncs per transaction. A file of checksummed records needs one, and because every start is
  a recovery, a corrupt record is simply the end of an old log. The file takes 140 lines, and no code handles corruption specially.

## Does each rule matter?

Each row removes one rule and runs `go test ./internal/origin/replica -run RandomFaults -seeds 200` (commit 9da22aa).

| Rule removed | Failing seeds of 200 | Violation |
|---|---|---|
| Files before entries | 200 | Acknowledged with one copy |
| Sync before acknowledgement | 178 | Acknowledged with one copy |
| Both peers must answer | 6 | A saved segment denied (5), election safety (1) |
| One uncommitted clock step | 5 | Early expiry |
| Echo of the nonce | 4 | A saved segment denied |
| Reset of the match index | 2 | No progress |
| Compare the term before the index | 1 | A saved segment denied |
| Files before voting | 1 | Copies not restored |
| No vote in the recovered term | 0 | |
| Adopt the peers' term | 0 | |

Random faults are weak on the lower half of the table: those failures need a crash within one message delay of a vote or an acknowledgement. The last five
rules therefore have a scripted test each in `recovery_test.go`.

## What the tests found

- **Early expiry, 5 of the first 300 seeds.** Retention counts clock steps in the log, because a wall clock can jump and media time runs fast when a spool drains.
  The first version assumed that a step commits promptly. A leader with slow followers kept appending steps behind an uncommitted entry, which aged before it was
  saved. Counting time only while nothing is uncommitted would have slowed the clock by the commit latency, 14% at a 70 ms round trip. Now at most one step
  is uncommitted, and an entry gets two steps of slack.
- **A panic, 1 of 600 seeds.** A replica with a lost file decoded the entries of every outgoing message. A read index request carries its context in an entry.
- **A leader with a failing disk kept the leadership.** The handover was triggered by `statfs` alone. With `ENOSPC` injected at the write, as a quota gives it,
  every upload hung. A failed write now counts as a full disk for 3 s.
- **Snapshots stopped all three replicas.** They compact at the same index, and encoding 2 hours of 200 channels (234 MB) took 6.0 s on a loaded machine
  (`BenchmarkSnapshot`). The encoding now runs on a clone, outside the replica's lock. Writing that snapshot still delays the log, once per window.

## Real faults

- **Power loss**, on one virtual machine per replica that drops unsynced writes: 12 losses of all three at once, one wipe and one 3-hour jump of a replica's
  clock, under 20 uploads per second. Every acknowledged segment was then read from each replica. As a control, a build without the syncs lost about 20
  sequence numbers per channel in one power loss, so the test can fail.
- **Full disks**, three 160 MiB tmpfs mounts with 8 s of retention and more input than fits: uploads alternate between refused and accepted as segments expire,
  and the spool takes the rest. With the leader's disk then filled to the last byte, the other two elected a leader and continued.
  The two thresholds exist because equal disks fill together, and expiry needs room in the log.

[Foreign disks](origin-lineage.md) and [restarts beside a dead replica](origin-suspension.md) are separate decisions.
