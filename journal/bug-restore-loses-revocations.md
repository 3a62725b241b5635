# A restore lost revocations although a shield kept running

- **Found by** a model that fixed the origin, by comparing the manual's two rules for a restore.
- **Symptom.** With four shields in the replicas' region, all replicas lose their disks, and only the fourth shield keeps running. The sequence numbers return, but a revoked subject is admitted by every node that restarts.
- **Cause.** Each replica followed one fixed shield. The manual asks the operator to leave any one running.
- **Fix.** After its start, a replica also follows every other shield until it has held that one's whole list once. A shield that is unreachable is asked each second until it answers.
- **Cost.** One request to each shield at a replica's start. An equal digest transfers no records. Any compromised shield can now add revocations at such a start, where before only three could.
- **Rejected.** Following all shields permanently: each revocation would come back from each of them. Asking steering nodes and edges: they hold only fingerprints with a secret of their own, from which no record can be rebuilt.
- **What remains.** If every shield has restarted too, no node has the subjects, and a restored disk equals one on which nothing was revoked. The operator must repeat the commands since the backup.
- **Tests.** `TestAnyShieldReturnsTheRevocationsAfterARestore`. `TestRevocationsSurviveARestoreWithoutAShield` is an expected failure.
