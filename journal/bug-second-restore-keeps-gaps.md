# Gaps of an earlier loss hid a corrective restore

- **Found by** a model that tested restores independently.
- **Symptom.** After a restore from newer backups, running shields and edges kept up to 16 restored segments as gaps.
- **Cause.** A shield reported only its first gap. If that was from an earlier loss, the restored log had it too, and saw nothing to correct.
- **Fix.** The shield reports all of its gaps, at most 80, and the leader selects the first that its log contradicts.
- **Cost.** None.
- **Test.** `TestSecondRestoreReplacesTheGapsOfTheFirst`.
