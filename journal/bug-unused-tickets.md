# Steering refused viewers for tickets that nobody used

- **Found by** two models that tested delivery and the access checks independently.
- **Symptom.** One token that repeated its join, viewers that waited for a channel to start, or replay viewers that the edges refused made steering answer "all edges are full" beside free slots.
- **Cause.** Every ticket since an edge's report counted as a viewer, in refusals, in the load estimate, and in the check whether a slow edge's viewers have anywhere to go.
- **Fix.** Joins for an unstarted channel are not counted. Retries and repeated joins cannot take a reported slot from a first attempt. The tickets per free slot and `pending_scale` follow what the edges admit, which covers unused tickets of many tokens after a few reports. Slow edges are judged by reported slots. Ignoring tickets altogether was rejected: on a full fleet the whole backlog would go to each edge that reports one free slot.
- **Cost.** In an overload an edge may get twice as many tickets as it has free slots from each node, and refuses the rest itself. A sudden burst of unused first attempts from many subjects looks like a herd until the next report.
- **Test.** `TestUnusedTicketsLeaveTheReportedSlotsToFirstAttempts`, `TestUnusedTicketsOfManyClientsNeitherRefuseNorSpillViewers`.
