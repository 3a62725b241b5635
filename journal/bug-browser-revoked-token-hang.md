# A browser with a revoked token hung at the next stream

- **Found by:** A model that tested the fix independently.
- **Symptom:** After `secrets rotate token retire` and a new stream with other tracks, the player stayed `slow` and restarted without end, even if `getToken` had a valid token.
- **Cause:** [The continuation of sessions](bug-browser-session-and-token.md) treated steering's denial as an outage, and kept the outdated multivariant playlist.
- **Fix:** A denial calls `getToken`, and a second one ends playback with its reason. A token that has also expired keeps its session until the tracks change, since a key is normally retired at that point.
- **Cost:** None.
- **Test:** `web/test/tokens.test.js`.
