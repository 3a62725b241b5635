# A session's end was reported as an invalid token

- **Found by:** A model that tested the fix independently.
- **Symptom:** When `session_exp` passed before `exp`, the error was `token_invalid`, and so the page blamed the link.
- **Cause:** `explainDenial` read only `exp`.
- **Fix:** It uses the earlier of both claims.
- **Cost:** None.
- **Test:** `web/test/tokens.test.js`.
