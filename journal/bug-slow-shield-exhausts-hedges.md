# One shield that stayed slow exhausted the hedges

- **Found by** a model that tested delivery independently.
- **Symptom.** After 20 s, edges waited up to 4 s for a segment beside two idle shields.
- **Cause.** The slow shield passed each health check, so every segment needed a hedge, and the budget has one in 4 s.
- **Fix.** A hedge from a shield that was overtaken within a minute is free if its target is of the same tier, was fast in its last fetch, and has had no slow transfer for 10 s. Keeping the shield suspect was not built, because an overloaded region would then move to its neighbor.
- **Cost.** That shield's segments still take 0.9 s and a new connection.
- **Test.** `TestShieldThatStaysSlowDoesNotExhaustTheHedges`.
