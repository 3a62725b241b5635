# A second restore did not bring segments back

- **Found by** a model that tested the operator's procedures independently.
- **Symptom.** After a restore from old backups and then from newer ones, replays skipped segments that all replicas held.
- **Cause.** Shields and edges laid the first restore's gaps over every answer, because those have the highest revision.
- **Fix.** A shield reports its first such gap. An origin that holds that entry revises it and the newest ones, and a revision from a later position replaces the gap.
- **Cost.** None.
- **Test.** `TestSecondRestoreReplacesTheGapsOfTheFirst`.
