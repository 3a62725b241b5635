# An edge does not recover after other processes have saturated its core

[Fixed shares for unadmitted work](overload-shares.md) later made these tests pass.

- **Found by** [runs with many nodes on each core](scale.md), whose collapses did not end. A model then **simulated** one such edge.
- **Symptom.** An edge that needs 60% of a core gets a quarter of it for 10 s. From 20 to 26 s after the core is free again, its 1,000 viewers get 950 of 3,000 segments.
- **Cause.** Not traced; probably that of [the slow recovery from a pause](bug-retries-keep-edge-saturated.md). The simulated steering refuses nobody and has no other edge.
  The simulation lacks the [TLS handshakes between nodes](idle-cost.md#what-turns-a-short-overload-into-a-collapse) that also sustained the real collapses, and those have no test.
- **Attempt.** [A queue for attach requests](attach-queue.md) passes the test, but lost with real processes.
- **Test**, expected to fail. `TestEdgeRecoversAfterSharingItsCore`.
