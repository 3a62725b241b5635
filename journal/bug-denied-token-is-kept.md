# The gateway and the mobile player kept a denied token

- **Found by:** A model that tested the clients independently.
- **Symptom:** After one denial, or a key rotation while the gateway was idle, every request got status 403 although a valid token was available.
- **Cause:** Nothing cleared the stored token. Steering also calls an expired token invalid once its key is retired, which the viewer took for final.
- **Fix:** A denial discards the stored token, and a join with a stored token is repeated at once with a new one. The viewer treats any denial of a token that it knows to be expired as an expiry.
- **Cost:** None.
- **Test:** `TestDeniedTokenIsReplaced`, `TestExpiredTokenWithARetiredKeyIsReplaced`.
