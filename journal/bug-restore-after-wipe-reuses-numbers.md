# A restore after a wipe used sequence numbers again

- **Found by** a model that tested restores independently.
- **Symptom.** The replicas ran on empty disks, and were then restored from backups. A publisher with a new spool got numbers that the running shields remembered.
- **Cause.** The shields named only the log of the empty disks, so the restored log took their ends for those of a rehearsal.
- **Fix.** A shield or steering node also names the last 16 logs that it has followed, and is a witness for each.
- **Cost.** A rehearsal on the same running shields, between a backup and its restore, leaves gaps in the channels that it has used.
- **Test.** `TestShieldThatHasFollowedALogBeforeAWipeIsItsWitness`.
