# A restarted edge offered a removed edge to HLS players

**Found by** the model that fixed [the case without a restart](bug-manifest-keeps-removed-edge.md).

**Symptom.** The steering manifests of an edge that had started after another's removal ranked that one as working.

**Cause.** Only the memory of earlier configurations told a removed edge from an added one.

**Fix.** An edge asks all steering nodes about an edge that it has never listed. That counts as removed if a node answers, and none has it in its configuration or gets its reports as an added edge.

**Cost.** One request per steering node every 5 s, while a viewer names such an edge. It still counts as working while a steering node runs 0.5.0, or if none has ever answered.

**Tests.** `TestSteeringDecidesWhetherAnUnknownEdgeIsRemoved`, `TestMembershipCoversOnlyKnownEdges`.
