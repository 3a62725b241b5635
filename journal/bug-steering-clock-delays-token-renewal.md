# A steering node's clock delays a token's renewal (open)

- **Found by** the fault campaign (`token`, seed 13008): a mobile viewer joined 0.9 s after the clock of one of its steering nodes had stepped. It got its next token 16 s after the first had expired, just after a failover. It lost no segment, because a session outlasts its token.
- **Cause.** A viewer schedules the renewal from the lifetime that steering states, because a device's clock may be wrong. A clock that is behind overstates it until the next join. The record has neither the step's direction nor the node that answered, so both are inferred.
- **Why it is open.** A fix needs a second clock, such as the edge's, and so a change of the protocol. None was built.
- **Test.** `TestTokenIsRequestedBeforeItsExpiryIfSteeringClockIsBehind`, which is expected to fail.
