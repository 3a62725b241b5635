# A dead edge kept its alarm after its removal

**Found by** a model that tested the operator's tools independently.

**Symptom.** The dashboard listed the edge as down, and its figures as incomplete, 40 s after the reload.

**Cause.** Steering remembered every unconfigured edge for 10 minutes.

**Fix.** It forgets an edge that a reload has removed as soon as its reports are missing.

**Cost.** None.

**Test.** `TestRemovedEdgeGetsNoViewersAndIsForgottenOnceSilent`.
