# The browser gave up on tokens that the application could supply

- **Found by:** A model that tested the browser player independently.
- **Symptom:** After an outage it ended with `token_expired`. One unanswered `getToken` blocked it for good. A denied `udp` token ended WebTransport.
- **Cause:** Failed joins counted as denials, callers shared a promise without a timeout, and the viewer's failure did not name a denial.
- **Fix:** Denials have their own count, a request times out after 10 s, and a denied `udp` token is fetched again once.
- **Cost:** A slow `getToken` can be called again before it has settled.
- **Test:** `web/test/tokens.test.js`.
