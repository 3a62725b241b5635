# A removed edge got viewers again after steering restarted

- **Found by** a model that tested [the fix for removed edges](bug-removed-edge-keeps-viewers.md) independently.
- **Symptom.** An edge that kept running outside `spillway cluster` after its removal was used by a restarted steering node.
- **Cause.** Only steering's memory knew of the removal. An edge registers by reporting, so a new process took it for an added one.
- **Fix.** Steering's reply says whether its configuration lists the edge. Once every reachable node has said so, the edge's reports carry `was_configured`. A node that does not list such an edge treats it as removed, also if it missed the reload.
- **Cost.** Two optional JSON fields, which older nodes ignore. An edge that is itself started again with an outdated file counts as added.
- **Tests.** `TestRestartedNodeTellsARemovedEdgeFromAnAddedOne`, `TestReporterKeepsItsIntervalBesideAStalledNode`.
