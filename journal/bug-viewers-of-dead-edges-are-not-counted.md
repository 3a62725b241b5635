# The dashboard hid the viewers of dead edges

- **Found by** a model that compared the dashboard with benchmark reports.
- **How it showed.** With 50 of 150 viewers frozen after a region lost its edges, it said "11 of 111". With 50 of 120 HLS viewers lost for good, it said "Resolved after 8s".
- **Cause.** A viewer without an edge counts only while some node refuses it. One that waits for a dead edge, or has given up, reaches no node.
- **Fix.** An app returns to steering, which adds the time for which it will wait on a ticket of dead edges. That was first thought to need a change of the protocol. From 20 s after the loss, 60 frozen apps now read as 58 to 63, against 17 to 19. No server sees an HLS player that has given up, so that part stays open. Subtracting failovers from the dead edge's audience would not give it: an edge does not learn where an arrival comes from, an HLS player that joins again is a new viewer, and `status` has no history. So the tools say what they know: the frozen count has "At least" or `≥`, the headline gives the missing edges' last audience, and a viewers' alarm that ends meanwhile is "No longer observed", in amber.
- **Cost.** Those sentences also appear after a complete failover, until the edge returns or is removed. The column `FROZEN` of `status` can begin with `≥`.
- **Test.** `TestViewersOfADeadEdgeMakeTheFrozenCountALowerBound`, `TestViewerWithATicketForUnreachableEdgesCountsAsDetached`; expected to fail: `TestViewersOfADeadEdgeCountAsFrozenUntilTheyResume`
