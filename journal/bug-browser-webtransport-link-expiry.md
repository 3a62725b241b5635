# An expired link ended a session over WebTransport at half-time

- **Found by:** A model that tested the fix independently, after the fix's author had suspected it.
- **Symptom:** A browser that had only played over WebTransport, and whose token had expired, got `token_expired` at the stream's end, with hours of its session left.
- **Cause:** The player waits for the next stream over HLS, and [had no ticket to return to](bug-browser-session-and-token.md).
- **Fix:** When `getToken` returns the same token again, such a player gets an HLS ticket and keeps it.
- **Cost:** One placement that may never be used. If steering refuses every attempt before the token expires, the session still ends with the stream.
- **Test:** `web/test/tokens.test.js`.
