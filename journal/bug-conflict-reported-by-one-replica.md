# Only the replica with the right log reported a conflict, and it looked empty

- **Found by** a model that tested the operator's tools independently.
- **Symptom.** In [the wait after a second lossy recovery](bug-second-recovery-archives-newer-branch.md), the stale replica said only "no quorum". The one with the newer branch asked for the wrong disk to be emptied, and showed "index 0, channels 0". The headline and `recover` named no conflict.
- **Cause.** Only a polling replica compares logs, and it has applied no entry.
- **Fix.** A polling replica states the conflict in its reports, and a running one without a leader repeats it. The field affects only status and readiness, and earlier versions ignore it. `status` prints a polling replica's last index, and `recover` prints why a replica is not ready.
- **Rejected on paper.** A comparison in the running replica: it receives only the last epoch of a lineage, so it cannot tell a conflict from a log that is ahead.
- **Test.** `TestSecondLossyRecoveryKeepsTheNewerBranch` now requires the report of both, and its end.
