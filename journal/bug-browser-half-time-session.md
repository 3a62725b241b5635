# A browser on WebTransport needed a new token and a free slot at half-time

- **Found by:** A model that tested the browser player independently.
- **Symptom:** With the token server down, the state stayed `ended` during the second half. By reading, a viewer with an expired link was denied if every edge had been full.
- **Cause:** The player stopped its viewer at the end of a stream and waited over HLS, which is another join with another token. Fetching an HLS ticket in advance, the earlier fix, covered only some of the cases.
- **Fix:** The source of the next stream takes over the running viewer and its session. For replays and fallbacks the player also holds an HLS token, and fetches a ticket when a refresh fails.
- **Cost:** Waiting viewers stay connected over QUIC. The token server gets requests for both protocols.
- **Test:** web/test/webtransport.test.js.
