# CI could not fail on a missed time bound

- **Found by** a model that reviewed the checks independently.
- **How it showed.** The short campaign passed every missed bound once the recorder was delayed for 5% of the run, and the benchmark tests ignored all time bounds and the cap.
- **Cause.** They share their cores with other tests.
- **Fix.** Such a campaign is now skipped instead of passed. CI runs both again alone, with `-idle-machine`, where saturation excuses nothing.
- **Cost.** About 90 s of CI.
- **Test.** `.ci/run`
