# After a change to a leader whose clock is ahead, punctual entries become gaps

- **Found by** a model that tested the core independently, on real processes.
- **Symptom.** During a pause of 9 s, the leadership goes to a replica whose clock is 1 hour ahead. Built-in players get one or two more entries of the backlog as gaps, which were saved only 0.9 to 2.5 s late. Release 0.6.0 did so in one of two runs.
- **Cause.** `measureLateness` subtracts the `SavedAt` of the entries before and after the pause, and each is the wall clock of its proposer.
- **Open.** No fix was built. `SavedAt` could follow the origin's time, but that never goes back, so one replica's wrong clock would then misdate all later entries, also for viewers.
  A second time in each entry changes the feed and the data directory.
- **Test.** `TestBacklogDoesNotDependOnTheClockOfANewLeader` is an expected failure.
