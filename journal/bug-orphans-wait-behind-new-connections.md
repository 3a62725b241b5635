# A takeover's orphans waited behind its new connections

A model that tested edges near their CPU limit found this.

**Symptom.** Three edges used 45% of one core each, and one died. Most of its HLS players waited 6 to 15 s, because their old connections got neither an answer nor a reset.

**Cause.** The first guess was the supervisor's single goroutine for verdicts. Counters in a build for this purpose showed otherwise: 2 s after the takeover, one successor had sent its edge 7,186 reports and received 594 verdicts, and it was still restoring connections after 11 s.
The edge read all messages of its supervisor in one goroutine, which waited until the busy server had accepted each new connection of the adopted address. Every round of probes then reported the waiting orphans again.

**Fix.** New connections wait in a backlog of their own. An orphan is neither probed nor reported while its verdict is due, and is not probed once it has been restored.
With as many viewers, each successor now had all verdicts, 1,261 and 1,080, within 0.5 s. Both figures are single runs on a loaded machine, and the second also has the edge's new handling of its CPU limit.

**What remains.** In that run no player stopped, but 574 of the 794 still waited over 5 s: the saturated successors accepted 250 to 600 connections a second.
In two later runs on that machine, 427 of 2,640 and 1,101 of 2,400 players waited that long. In the second, both successors lowered their CPU limits, and 111 players stopped.

**Tests.** `TestExitingNodeReturnsAConnectionOnlyIfItsSupervisorAllowsIt` and `TestOrphanIsProbedAgainOnlyIfItsVerdictCanBeLost`.
