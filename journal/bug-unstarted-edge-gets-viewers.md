# Steering chose an added edge that was not running

- **Found by** a model that tested the operator's procedures.
- **Symptom.** For about 1 s after a reload, viewers were sent to an edge that had never started.
- **Cause.** An edge of the configuration counted as running until a probe had failed.
- **Fix.** Until its first report or successful probe, it is chosen only when no confirmed edge has spare slots. A steering node that has confirmed no edge still uses all.
- **Cost.** A steering node that starts without a sibling uses fewer edges until its first probes are answered.
- **Test.** `TestConfiguredEdgeThatHasNeverRunGetsNoViewers`.
