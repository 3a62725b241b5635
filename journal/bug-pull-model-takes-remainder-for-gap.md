# The model test of pulls failed now and then on one seed

- **Found by** a model that ran 700 seeds of `TestPullAirsEachSegmentOnceThroughRandomServerFaults`.
- **Symptom.** Seed 634 failed in 4 of 12 runs with "the timeline has a gap", although every track had every segment and cue.
- **Source of the variation.** `testing/synctest` fixes the time, but not the order of goroutines that wake at one instant, as the tracks of a pull do. That order decides on the first server and on the phase of the polls, by up to 400 ms. A seed therefore names a scenario, not one run.
- **Cause.** If a lagging backup is still live, the last segment is passed on before the end. Its entry then does not wait for late subtitles, whose last cue gets a remainder entry. The test took that for a gap.
- **Fix.** It accepts one final remainder entry if the subtitles are late. It still requires every cue.
- **Not reproduced.** Seed 330 is said to have failed once. It also has late subtitles and a lagging server, and passed 220 runs.
