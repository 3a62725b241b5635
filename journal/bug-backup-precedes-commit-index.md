# A restore dropped a segment that was acknowledged just before the backups

- **Found by** the model that [made replicas write their commit index](bug-restore-drops-last-backed-up-segment.md), in a simulation.
- **Symptom.** On real processes, 20 channels are live, and `strace` delays each sync of the logs by 300 ms. The three logs are copied within 2 ms of an acknowledgement.
  After the restore, one or two acknowledged segments were gaps in 3 of 4 runs. One run with a delay of 100 ms lost none.
- **Cause.** The acknowledgement preceded the record with its commit index, which waits for a sync in progress. And only the new leader's commit index counted, although another backup could have a higher one.
- **Fix.** A replica reports an upload's result once a synced record has the commit index of its latest save. A starting replica takes the highest commit index of its peers' answers, if its log has that entry in the same epoch.
  Raft allows that, because a committed entry and its predecessors are final. No format changes, and the feed does not wait.

| Change | Simulation: receivers of the upload that lose the segment | Real processes: runs with a loss |
|---|---|---|
| None | | 3 of 4 |
| Only the wait | 2 of 3 | |
| Only the peers' commit index | 3 of 3 | 1 of 3 |
| Both | 0 of 3 | 0 of 4 |

- **Rejected on paper.** Keeping an entry that two backups hold in its term needs no wait. But a starting replica copies the most recent log, so a peer's answer does not show that its backup had the entry.
- **Cost.** One more sync before each acknowledgement. If all three disks take 300 ms for a sync, a save exceeds a segment of 2 s: a channel's uploads began up to 1.8 s late within 24 s, where they had been punctual.
  Each cell below is one run without the fix and one with it, with four channels on 3 cores of a shared machine.

| Delay of each sync | Median save | p90 | Backlog of 41 to 44 segments |
|---|---|---|---|
| 1 ms | 18 and 19 ms | 22 and 22 ms | 0.3 and 0.3 s |
| 150 ms | 0.77 and 0.93 s | 0.90 and 1.02 s | 3.3 and 3.8 s |
| 300 ms | 1.69 and 2.12 s | 1.81 and 2.40 s | 6.7 and 7.4 s |
| 300 ms, on one replica | 11 and 13 ms | 15 and 17 ms | 5.0 and 6.0 s |

  A model that tested the fix independently found that this lateness keeps growing. With all three disks slow, viewers now stall at a sync delay that is about a sixth lower:

| Delay of each sync | Saves late by up to, in 70 s, before and after | Stall per viewer in 55 s, before and after |
|---|---|---|
| 250 ms | Not run; 2.0 s | Not run; 0 |
| 300 ms | 1.8 and 8.1 s | 0.4 and 1.7 s |
| 350 ms | 3.7 and 17.6 s | 0.8 and 9 s |
| 420 ms | 17.3 s; not run | 10.7 s; not run |

- **Limit.** Only one backup is certain to have the index, so the restore needs all three. A held candidate has no number yet, and becomes missed media as before.
- **Test.** `TestRestoreKeepsASegmentThatIsBackedUpAtItsAcknowledgement`, with each replica as the receiver.
