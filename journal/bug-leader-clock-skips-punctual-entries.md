# After a change to a leader whose clock is ahead, punctual entries become gaps

- **Found by** a model that tested the core independently, on real processes.
- **Symptom.** During a pause of 9 s, the leadership goes to a replica whose clock is 1 hour ahead. Built-in players get one or two more entries of the backlog as gaps, which were saved only 0.9 to 2.5 s late. Release 0.6.0 did so in one of two runs.
- **Cause.** `measureLateness` subtracts the `SavedAt` of the entries before and after the pause, and each is the wall clock of its proposer.
- **Open.** An edge cannot tell the case from a real pause of 1 hour, whose first entries have the same times. `SavedAt` could follow the origin's time, but that never goes back, so one replica's wrong clock would then misdate all later entries, also for viewers.
  A second time in each entry changes the feed and the data directory.
- **Attempt.** In a trial build, each replica dated its commands by the median of the three clocks, unless that was within 1 s of its own. In one run of the original case, 0 of 4 channels had a gap for an entry that was under 2 s late, against 3 of 4.
  It was not kept, for these reasons from the code, none of which was measured:
  - The estimates of the peers' clocks include the messages' delay. A replica whose link queues for over 1 s would misdate entries although all clocks agree.
  - `estimateSavedTime`, `GetLease` and `SelectSavedAt` take `SavedAt` for the proposer's own clock.
  - Two wrong clocks, as in that case, also misdate the entries of the right one.
- **Test.** `TestBacklogDoesNotDependOnTheClockOfANewLeader` is an expected failure.
