# Probes kept a backlog from clearing

- **Found by** a model, in a run on many machines with renditions of a few kbit/s.
- **Symptom.** 500 simulated viewers behind one link, which could carry their lowest rendition, kept stalling 20 to 60 s after it filled, with 7 of 8 seeds.
- **Cause.** Viewers that wait for the edge's capacity probe it, and the answers go ahead of media. With small segments they took what would have cleared the backlog.
- **Fix.** Viewers in a long, overdue queue get `Overloaded`, as when the CPU is short. 15 of 16 seeds then had a stall ratio under 0.01.
- **Second cause.** With the sixteenth, repeated cuts went down to a tenth of the link's rate, and recovery took 28 s. A viewer reports a lost burst only when the next arrives, so each cut delayed the reports of earlier losses, which then caused the next cut.
- **Second fix.** Feedback on over 1.4 times what the edge now sends neither deepens nor confirms a cut, unless most viewers show congestion. Of 40 seeds, 9 had a stall ratio above 0.01 before, and none after.
- **Failed attempt.** Omitting losses that are reported over 500 ms late made more than half of the seeds fail.
- **Cost.** Those viewers probe a third as often, and so notice the death of that edge later.
- **The first rule was too wide.** One large segment makes such a queue on any busy edge. With 2,400 viewers on three edges near their capacity, at a twentieth of the bytes, the failover p99 rose to 4,348 ms, and 163 viewers stalled.
  The flag now also requires that the answers would take over 5% of the capacity. They take up to 100% behind the link above, and under 1% there. The same run then had 2,843 ms and no stall.
- **Tests.** `TestProbesDoNotSustainABacklog`, `TestBacklogOfALargeSegmentDoesNotDelayFailover`, `TestLossFromBeforeACutDoesNotDeepenIt`, `TestViewersRecoverOnASharedLinkThatCarriesTheirLowestRendition`.
