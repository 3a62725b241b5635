# A slow download postponed the browser's discovery of a dead region

- **Found by:** A long fault campaign.
- **Symptom:** On a lossy link the page needed 5.15 s for its next segment, of which 3.4 s were its timeout.
- **Cause:** Each byte of a segment restarted the 2.4 s wait for the blocking playlist reload, although that response was due sooner.
- **Fix:** The edge is probed once the playlist is overdue and nothing has arrived for 700 ms. The campaign was not repeated.
- **Second cause:** After a segment that arrived at once, the timeout still took 3.4 s, and only then were the backups of the same region tried, one after another. They are now probed during the last 40% of the edge's probe. If none has answered, the join starts at once.
- **Cost:** An edge that answers a probe after over 0.6 s causes a connection to each backup.
- **Test:** web/test/source.test.js, where the two cases took 5.29 and 5.2 s before.
