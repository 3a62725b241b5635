# The page's replay button omitted the start of a stream

- **Found by:** A model that tested the clients independently.
- **Symptom:** With 2.4 s segments and a target of 2 s, the replay began at second 20 of 120.
- **Cause:** The replay window was estimated as the sequence number times the target duration.
- **Fix:** Over HLS it comes from the header `Spillway-End`. Over WebTransport it is still an estimate.
- **Cost:** None measured.
- **Test:** `web/test/position.test.js`.
