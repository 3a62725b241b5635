# A slow download postponed the browser's discovery of a dead region

- **Found by:** A long fault campaign.
- **Symptom:** On a lossy link the page needed 5.15 s for its next segment, of which 3.4 s were its timeout.
- **Cause:** Each byte of a segment restarted the 2.4 s wait for the blocking playlist reload, although that response was due sooner.
- **Fix:** The edge is probed once the playlist is overdue and nothing has arrived for 700 ms. The campaign was not repeated. A segment that arrives at once still leaves 3.4 s.
- **Cost:** None measured.
- **Test:** web/test/source.test.js, which took 5.29 s before.
