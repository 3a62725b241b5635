# A second `recover --accept-loss` archived the newer branch

- **Found by** `TestRandomFaults` at seed 886, after a change of the selection had shifted its random draws.
- **Symptom.** Replica 1 was cut off and given up, and kept running. Replicas 2 and 3 saved 48 log entries on their new branch. Then 3 died, 2 restarted, 1 returned, and the operator gave up 3. Replica 2 archived its intact disk, which had the only reachable copy of that branch.
- **Cause.** A starting replica took its log for foreign if it conflicted with any running one that no two others outvoted. With two logs, nobody can be outvoted. The rule for a suspended third replica already compared the terms, but that for an abandoned one did not.
- **Fix.** Both use `Report.yieldsTo`. With only two logs, one with the higher committed term is not foreign. The replicas report `has_log_conflict`, and wait.
- **Rejected on paper.** Letting the higher term win: a disk from before a restore of all replicas can have higher terms too.
- **Cost.** Such a disk, beside a replica that is given up, now needs an operator to empty it.
- **Test.** `TestSecondLossyRecoveryKeepsTheNewerBranch`.
