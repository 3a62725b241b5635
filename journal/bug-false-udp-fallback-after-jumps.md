# Viewers left UDP after several jumps

- **Found by:** A model that tested the operator's tools independently.
- **Symptom:** While 3 minutes of history were saved, 8 or 9 of 12 viewers on loopback reported dropped datagrams and changed to HTTPS.
- **Cause:** The jumps used up the session's allowance, so the edge paused a transfer for over 1.5 s while it answered probes. The viewer could not tell that from loss.
- **Fix:** A Status has `Throttled` while symbols wait for a rate limit and some of the last burst have arrived. It cancels the timeout.
- **Cost:** One more flag, which older viewers ignore.
- **Test:** `TestThrottlingAfterJumpsIsNotReportedAsDroppedSymbols`.
