# The HTTPS fallback was late if large datagrams began to drop within a transfer

- **Found by:** A model that tested the clients independently.
- **Symptom:** Replays had no segment for 5 to 35 s.
- **Cause:** The first symbol of a transfer canceled the timeout, and only a new announcement set it again.
- **Fix:** Each status during an unfinished transfer sets the timeout, unless the edge is overloaded. It starts anew after a silence, in which small datagrams were lost too.
- **Cost:** None.
- **Test:** `TestDroppedSymbolsAreReportedWithinATransfer`.
- **Afterwards:** Waits of 7 to 10 s remained. They had [a cause in the edge](bug-lost-symbols-count-for-new-path.md).
