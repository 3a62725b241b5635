# A removed edge kept running and getting viewers

**Found by** a model that tested the operator's tools independently.

**Symptom.** After the documented removal of a machine's only edge, steering gave it 13 to 19 of 40 new viewers.

**Cause.** `cluster` took an empty list of nodes for an error, also at a reload. Steering uses every edge that reports.

**Fix.** A reload may leave no node, and a selector may then match none. Steering treats an edge that a reload has removed as draining. Refusing every unconfigured edge was rejected, because an added edge reports before steering has reloaded.

**Cost.** None. [A restart of steering](bug-removed-edge-returns.md) needed a further fix.

**Test.** `TestClusterStopsItsLastNodeAfterItsRemoval`, `TestRemovedEdgeGetsNoViewersAndIsForgottenOnceSilent`.
