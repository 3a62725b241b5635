# A key server that took over 5 s never delivered a key

- **Found by:** A model that tested the fix independently.
- **Symptom:** With 5.5 s per answer, an AES-128 channel stayed `unreachable`.
- **Cause:** [The timeout for a hung key server](bug-browser-page.md) aborted each request after 5 s.
- **Fix:** An unanswered request stays open while another starts beside it.
- **Cost:** Up to five concurrent requests for one key.
- **Test:** `web/test/position.test.js`.
