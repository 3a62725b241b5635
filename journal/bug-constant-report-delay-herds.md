# Load reports that were always late made a surge herd

- **Found by** a model, in steering's simulation.
- **Symptom.** With the reports of 6 of 12 edges always 5 s late, a surge exceeded the load bound.
- **Cause.** Steering takes an edge's fastest report to have had no delay. It therefore dropped 5 s of its own placements that no report counted yet.
- **Fix.** Each report carries the shorter duration of the edge's last two requests to that node. Above 300 ms, steering keeps the placements of that time as pending. They count as possibly reported, so they cause no refusal.
- **Cost.** One optional header. A delay on the way back makes steering overestimate that edge during a surge.
- **Tests.** `TestSurgeStaysWithinBoundWithAConstantReportDelay`, `TestReporterStatesOnlyALastingRoundTrip`.
