# `TestConnectionsSurviveTheEdgesProcess` failed on a busy machine

- **Found by** CI, once, with `-race`.
- **Symptom.** A request on a continued connection got status 301. With 4 copies of the test and 12 busy loops on 3 cores, it happened in 1 of 4 runs.
- **Cause.** The test was wrong. 1.8 s after its start, the new process was slower than the two other edges. It left with the cause `slow` and redirected the pinned player, as designed.
- **Fix.** The test's deployment has one edge, so no peer is faster. Its faults and checks are the same. It then passed 12 of 12 runs with 4 copies and 16 loops.
- **Not traced.** `TestOperatorSeesViewersThatLostTheirEdgeAndFindNoRoom` failed in the same run, whose log is lost. It passed 6 of 6 runs with 3 copies and 9 or 15 busy loops on 3 cores.
  With 5 copies and 20 loops, all failed; the four pages that were read showed that the origin had no quorum or could not save, before the test's fault. That is no proof of the first failure's cause.
