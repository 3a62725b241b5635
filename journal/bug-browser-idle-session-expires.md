# A page that received no files left its healthy edge or CDN

- **Found by:** A model that tested the fix independently, from failover notices in `TestWholeMatch`.
- **Symptom:** With renewed tokens and a session of 12 s, a page that waited for a stopped encoder, or paused across a stream's end, reported "the edge does not answer" and left that server.
- **Cause:** Only a delivered file extended the session, so the ticket expired. The probe beside a blocking reload then counted status 403 as silence. nginx's 403 had no CORS header, so the page saw a network error.
- **Fix:** A timer extends the session, the probe accepts 403, and nginx's 403 allows any origin. The earlier start of the probe was suspected first, and was not the cause.
- **Cost:** An idle page sends steering one request for each new token.
- **Test:** Two tests in web/test/tokens.test.js, `TestExcessViewersOverflowToCDN`, and `TestWholeMatch`, whose live pages must end on the path on which they began.
