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

The price is that a list has no identity: a disk from a rehearsal contributes its revocations until they expire, and so could a compromised shield that a replica follows.

Two mistakes were found while designing:

- A node that copies the log from its beginning would enforce an undone revocation until it reached the undo, and evict an honest viewer. Pages therefore omit replaced records.
- Sending the newest page first does not keep a single revocation ahead of a backlog, because a shield appends the rest of the backlog after it. Small merges are therefore also in the answer to every long poll.

## The table

| Option | A million subjects of 36 bytes |
|---|---|
| A Go map from strings | Estimated at over 110 MB, and twice that before a garbage collection |
| A Go map from 128-bit hashes | Estimated at 69 MB and twice that. It needs SHA-256 in each join, because users choose their names, and neither `--list` nor a restore could use it. |
| The encoded records in an anonymous mapping, and an index of 32-bit slots | 49 MB and 8 MB. Chosen. |

A lookup takes no lock, and a miss usually reads one cache line of the index.
