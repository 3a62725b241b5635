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

## A failed attempt for the limit

A trial build skipped the lost timestamps only for an encoder that reaches them within 10 s of their save, instead of 30 s. In `TestLockedInputThatRestartsAtARestoreGoesOnAir`, the input restarts after 27 s.
The channel then resumed with its segment 4 instead of 14, but the three that were spooled during the outage stayed off air, so both tests still failed. A bound of 20 s passed neither of them.
The skip is thus not the only cause, and the second was not traced. A lower bound also gives up the skip for a lone standby with a longer delay, and changes the outcome of stored commands, so it was not kept.
