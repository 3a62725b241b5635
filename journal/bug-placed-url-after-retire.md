# A placed URL still joined after its token key was retired

- **Found by** a model that tested the access checks independently.
- **Symptom.** A URL from backend placement, first used after the retire, started ten sessions.
- **Cause.** The URL carries a ticket instead of the token, and the ticket did not name the key.
- **Fix.** A placement's ticket has a 4-byte ID of the key. Steering checks it when the edge asks it to place the viewer again, and the edge then answers 403.
- **Cost.** A placed ticket is up to 10 bytes longer; older nodes ignore the field. While no steering node answers, the first placement still stands.
- **Test.** `TestRetiredTokenKeyRevokesAPlacementButNoMove`, `TestPlacedURLIsPlacedAgainWhenLateOrAFallback`.
