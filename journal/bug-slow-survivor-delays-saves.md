# Saves fall behind if one of two surviving replicas has a slow disk (open)

- **Found by** a model that tested the origin's fixes independently.
- **Symptom.** One replica is dead, and each sync of a survivor takes 450 ms. Saves were over 20 s late in 5 of 5 runs, and in some runs a channel had none for about 60 s while others had. 0.6.0 does the same. At 300 ms no viewer stalled.
  With all three replicas slow, [300 ms are enough](bug-backup-precedes-commit-index.md).
- **Cause.** Not traced. The slow survivor refuses uploads because a sync has not finished for 500 ms, or because it sees no quorum.
- **Not fixed.** No fix was tried.
- **Test.** The script `slow_survivor_delays_saves` is an expected failure.
