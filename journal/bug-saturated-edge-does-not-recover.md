# A saturated edge recovers slowly from a pause or a flood of joins

[Fixed shares for unadmitted work](overload-shares.md) later made these tests pass.

- **Found by** a model, with `spillway bench peer overload` and the edge's simulation.
- **Symptom.** A simulated edge at 80% CPU kept 545 of 1,000 viewers 35 s after a pause of 3 s, and 135 after 10,000 further joins.
- **Cause.** The requests of refused viewers share one socket with the feedback of admitted ones. Reading takes most of the CPU, the socket drops feedback, and each round of shedding adds requests. The simulated steering refuses nobody, which makes it worse than in a deployment.
- **Failed attempts.** Allowing 1 s instead of 300 ms for unread feedback kept 614 and 118 viewers. Five times as many bursts per step then kept 127 and 104, because feedback starved. [Separating the two kinds of datagram in the kernel](attach-queue.md) ends the simulated collapse, but lost with real processes.
- **Tests**, expected to fail. `TestSaturatedEdgeRecoversFromAPause`, `TestEdgeRecoversFromTenTimesItsAudience`.
