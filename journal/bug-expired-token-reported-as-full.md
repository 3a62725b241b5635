# The gateway reported an expired token as full edges

- **Found by:** Two models that tested the clients and the guards independently.
- **Symptom:** Status 503 "no edge has room", a redirect to the CDN, or a frozen playlist, with empty edges.
- **Cause:** The gateway and the printed events dropped `RetryAfter.Cause`.
- **Fix:** A playlist request waits for the new token for up to 7 s, and then gets status 403. Only a refusal without a cause redirects.
- **Cost:** None.
- **Test:** `TestExpiredTokenIsNotReportedAsFullEdges`.
