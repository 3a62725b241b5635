# A restore turned the backups' last segment into a gap

- **Found by** a model that tested the operator's tools independently.
- **Symptom.** All three replicas were backed up just after the acknowledgement of segment 4. Each backup had its files, but after the restore it was a gap, in 2 of 2 runs. With backups 1.3 s later it stayed.
- **Cause.** A new commit index reached the disk only with the next record, usually a clock step up to 500 ms later. After a loss, the entries beyond the commit index must become gaps, because [a lost branch may have given their numbers to another publisher](origin-loss.md#a-lost-takeover).
- **Fix.** A replica writes its commit index as soon as it has applied a command that saves an entry. The rule for gaps and the log's format are unchanged. The same run now keeps frames 0 to 199.
- **Rejected on paper.** Keeping an entry that all backups hold: that proves no commit once one backup is missing, and needs a new exchange in the recovery. Acknowledging only after that write: it adds a sync to every upload, and covers only one of the three disks.
- **Cost.** One more record for each batch of saves. No acknowledgement and no feed waits for it, but the next append can. `BenchmarkBacklog/small` took 2.39, 2.12 and 2.10 s against 2.18, 2.08 and 2.08 s, alternately on 3 cores of a shared machine. The table has the cost on slow disks.
- **What remained.** A backup could still precede that write, [until the acknowledgement waited for it](bug-backup-precedes-commit-index.md).
- **Test.** `TestRestoreKeepsTheSegmentThatPrecedesTheBackups`.

A model that tested the operator's fixes independently delayed each sync of all replicas with `strace`. Each cell is one run without the fix, and one with it.

| Delay of a sync | Median save | p90 | Backlog of 42 to 44 segments |
|---|---|---|---|
| 150 ms | 0.77 and 0.77 s | 0.78 and 0.88 s | 3.3 and 3.4 s |
| 300 ms | 1.51 and 1.81 s | 1.52 and 1.93 s | 6.4 and 6.9 s |
| 300 ms, repeated | 1.51 and 1.51 s | 1.63 and 1.73 s | 6.5 and 6.8 s |
