# A faulty edge claims a drain

**Found by** a model that tested the operator's tools independently. `/readyz` and `spillway status NODE` said that an edge without a shield was "starting, draining or stopping".

**Cause.** The edge passed only a boolean to `SetReady`.

**Fix.** Its readiness check names isolation and slow fetches. It has no cost.

**Test.** `TestEdgeWithSlowFetchesLeavesOnlyIfItsPeersAreAhead`.
