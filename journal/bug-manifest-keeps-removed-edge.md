# Steering manifests preferred a removed edge

**Found by** a model that tested operations independently.

**Symptom.** After an edge's removal, its HLS players were never told to move. Players that had it as their backup were sent there at a later failure, and froze for 24 s and more. A drain redirected no such ffmpeg.

**Cause.** An edge assumed that any edge outside its configuration was new, and worked.

**Fix.** It remembers the edges of its earlier configurations, and counts a removed one as leaving.

**Cost.** None. [An edge that has started since the removal](bug-restarted-edge-offers-removed-edge.md) needed a further fix.

**Tests.** `TestRemovedEdgeIsLeavingAndAnUnknownOneWorks`.
