# Connections without a credential locked out encoders and players

- **Found by** two models that tested ingest and the access checks independently.
- **Symptom.** 2,048 idle connections at a publisher, or 64 at a gateway, made it close every further one. A request whose body never came held its connection for good, also on node ports.
- **Cause.** These listeners refused the newest connection at their limit. net/http drains an unread body before it answers, and they set no deadline for that.
- **Fix.** Every listener is fair, and marks a connection once it has authenticated. `httplimit.LimitBodySilence` sets the deadline before routing, and renews it with each read unless the handler has set its own. The fair listener had a flaw too: among addresses with equally many connections it closed the one that had just arrived. It now closes the oldest.
- **Cost.** None measured.
- **Test.** `TestRequestsWithoutTheTokenDoNotLockOutEncoders`, `TestRequestsWithoutTheSecretDoNotLockOutThePlayer`, `TestRequestEndsOnlyWithoutProgress`, `TestNewConnectionOutlastsOlderOnesOfOtherAddresses`.
