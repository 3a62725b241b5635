# A starting node confirmed a reload and never applied it

**Found by** a model that tested the start of nodes independently.

**Symptom.** A steering node played a revoked token and denied the new one.

**Cause.** Steering, edges and relays read the configuration and then register for reloads. The node serves reloads between the two.

**Fix.** `OnReload` runs a callback at once if the node has already reloaded.

**Cost.** None.

**Test.** `TestReloadDuringTheStartReachesLaterCallbacks`.
