# A replaced timeline stream hid a slow link

**Found by** `TestSlowLinkToTheOnlyShieldIsDetected`, which failed once in CI, in 28 of 800 runs with `-race` and in 5 of 800 without.

**Cause.** A transfer was judged once, 900 ms after its start. A slow link can make the timeline stale at that moment, and the transfer then [waits for the queued heartbeat](bug-delayed-heartbeats-hide-slow-link.md).
But staleness also makes the edge replace its timeline stream, which drops that heartbeat. The first update of the new stream is later than the transfer and discarded it.
In both traced failures the transfer ran for 2 s more, mostly with a current timeline, and was not judged again.

**Fix.** If the timeline is stale at 900 ms, the measurement restarts once it is current again. The transfer then counts as a new one would, so no time of an outage counts against the link.

**Failed attempt.** Restarting at the transfer's next progress. A response in chunks reports progress only at the end of a chunk, and a first version of the test below failed in 39 of 250 runs.

**Not tried.** Counting every pending transfer whose stream is replaced, or restarting the timer at once. Both would count part of an outage or of a shield's pause.

**Cost.** A transfer that ends within 900 ms of the timeline's recovery is still missed if the stream was replaced, and the next segment shows the slow link. A transfer that counts twice keeps the edge slow for about 1 s longer.

**Tests.** `TestSlowLinkIsDetectedAlthoughTheFeedIsReplaced` failed in all of 300 runs before, and in none of 1,100 after. The first test is unchanged, and passed 800 times with `-race` and 800 times without.
