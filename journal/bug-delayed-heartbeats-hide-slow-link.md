# Delayed heartbeats hid a slow link

**Found by** `TestStalledFetchFromTheLastShieldIsDetected`, which failed once in CI, and in 1 of 2,000 to 3 of 800 runs.

**Cause.** `recordSlowTransfer` ignored a transfer while the timeline was stale, which it took for an outage of the origin. In a traced failure, the shield's confirmation was 500 ms old,
which is healthy. The slow link added 200 ms, and each transfer became slow 100 to 150 ms later, just above `feed.StaleAge`.

**Fix.** While heartbeats still arrive, such a transfer stays pending. It counts once an update that was *sent* before it shows that the timeline was not stale at that time.
So the edge decides as it would have without the queue. An update from after an outage proves nothing, and an edge that was paused has no recent heartbeat.

**Failed attempt.** Subtracting the last heartbeat's queueing delay from the age, up to `loadreport.IsolationAge`. That guesses what the queued heartbeats say, and took an outage for a slow link in 2 of 50 runs of the second test below.

**Cost.** Such a transfer counts one queueing delay late. If the edge replaces its timeline stream meanwhile, it is [measured again](bug-replaced-feed-hides-slow-link.md).

**Tests.** `TestSlowLinkIsDetectedAlthoughItMakesTheTimelineStale` failed in all of 1,000 runs before, and in none of 4,000 after. The first test is unchanged, and passed 8,000 times.
`TestLossOfOriginWithDelayedHeartbeatsIsNotDetectedAsSlowFetches` covers an outage.
