# After a restore, a restarted locked encoder stayed off air

- **Found by** a model that tested the origin's fixes independently, on real processes.
- **Symptom.** All replicas are restored, and the only encoder restarts at timestamp 0. The channel stood still for 23 to 26 s, and that part of the new run was only missed media.
- **Cause.** [The skip of the lost timestamps](bug-restore-repeats-locked-standby.md) took any encoder within 30 s of the lost end's timestamp for a delayed standby, however long ago that end was saved.
- **Fix.** The skip needs an encoder that reaches that timestamp at most 30 s after its save. The origin's status has that time for the spool (`end_saved_at`), and a shield's had it already.
- **Limit.** An encoder that restarts under 30 s after the lost input has begun still counts as its delayed standby. Its segments up to the lost end are missed media.
  In two channels with a standby whose input was reset within 30 s of its start, around the restore, the standby played all of the new input, but up to 42 s of the primary's raised the alarm.
  A standby on another publisher that is that far behind uploads the same timestamps at the same times, and needs the opposite decision. A restart on the same publisher could be told apart,
  but a shield's report does not name the publisher of the lost entries, and a new rule needs a new version of the commands and the data directory.
- **Wrong guess.** The first fix converted that time with the clock of the command that reports the loss. A leader's first command has none, so the fix failed whenever a shield was the witness.
- **Tests.** `TestRestartedLockedEncoderGoesOnAirAfterARestore`. `TestLockedInputThatRestartsAtARestoreGoesOnAir` and `TestLockedInputThatRestartsAtARestoreRaisesNoAlarmForSavedPictures` are expected failures.
