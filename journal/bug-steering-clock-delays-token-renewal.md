# A steering node's clock delays a token's renewal

- **Found by** the fault campaign (`token`, seed 13008): a mobile viewer joined 0.9 s after the clock of one of its steering nodes had stepped. It got its next token 16 s after the first had expired, just after a failover. It lost no segment, because a session outlasts its token.
- **Cause.** A viewer schedules the renewal from the lifetime that steering states, because a device's clock may be wrong. A clock that is behind overstates it until the next join. The record has neither the step's direction nor the node that answered, so both are inferred.
- **Fix.** A clock that is behind also makes its tickets seem old. The edge then sends its own time in a TicketUpdate, and the viewer follows the later clock. A field in every Status was not built, because it would cost bytes for every viewer and segment.
- **Test.** `TestTokenIsRequestedBeforeItsExpiryIfSteeringClockIsBehind`.
