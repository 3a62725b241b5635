# A viewer with a renewed token lost its slot

- **Found by:** A model that tested the guards independently.
- **Symptom:** At the old `session_exp`, viewers with valid tokens were evicted, and on full edges had no segment for 7 to 47 s.
- **Cause:** No message told the edge of the new token.
- **Fix:** The viewer gets a ticket without candidates for its session's ID, and repeats it to its edge, which extends the session. The same ticket extends the old ticket for a failover without steering. The exchange runs beside the viewer's phases, so it cannot delay a failover.
- **Cost:** One request to steering for each renewal, and then one more Feedback every 4 s. Feedback and Attach have an optional last field, which older edges ignore.
- **Test:** `TestRenewedTokenKeepsTheSessionAndItsFailoverCandidates`, `TestTokenOfAnotherSubjectNeedsANewSession`.
