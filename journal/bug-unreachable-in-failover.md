# A native viewer reported `Unreachable` in an ordinary failover

- **Found by** a model, in the simulation, after an earlier report without details. It was not repeated with real processes.
- **Symptom.** Over HTTPS, the death of one edge gave `Unreachable` in 10 of 10 failovers, with round trips from 2 to 300 ms.
- **Cause.** The report is due 1 s after the request for a ticket. On a stream, the viewer holds that ticket until its edge has been silent for 1.4 s, and asks no other edge meanwhile.
- **Fix.** If the time passes while the viewer holds its first ticket, it counts again from the loss of the edge.
- **Long paths.** With a round trip of 300 ms, passing a second dead edge took over 1 s. So did leaving a dead region at 600 ms. The report now waits for a second steering node, and for each edge of the first ticket.
- **Tests.** `TestFailoverOnAStreamReportsUnreachableOnlyWithoutAnEdge`, `TestFailoverPastASecondDeadEdgeReportsNoUnreachable`.
