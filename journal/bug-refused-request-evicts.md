# A refused viewer could still evict others

- **Found by** a model that read the admission code.
- **Symptom.** A request whose floor exceeded all that a large subject must yield ended those sessions, and was then refused.
- **Cause.** `Ledger.Open` evicted one session at a time, before it knew whether that would suffice.
- **Fix.** It chooses all the sessions first, and evicts them only if the request then fits.
- **Cost.** None.
- **Test.** `TestRefusedRequestEvictsNoSession`.
