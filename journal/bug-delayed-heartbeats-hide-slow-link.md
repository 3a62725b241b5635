# Delayed heartbeats hide a slow link

**Found by** `TestStalledFetchFromTheLastShieldIsDetected`, which failed once in CI, and in 2 and 3 of up to 800 runs after and before 1a464140.

**Cause.** `recordSlowTransfer` ignores a transfer while the timeline is stale, which it takes for an outage of the origin. A trace of one failure had a stale timeline at each of 20 slow transfers.
The slow link had probably delayed the heartbeats by just that long.

**Open; no fix was tried.** The edge would have to tell a late heartbeat from a shield that has lost the origin. A mistake there sends a healthy edge's viewers away. The test is unchanged.
