# The HTTPS fallback was late if large datagrams began to drop within a transfer

- **Found by:** A model that tested the clients independently.
- **Symptom:** Replays had no segment for 5 to 35 s.
- **Cause:** The first symbol of a transfer canceled the timeout, and only a new announcement set it again.
- **Fix:** Each status during an unfinished transfer sets the timeout, unless the edge is overloaded. It starts anew after a silence, in which small datagrams were lost too.
- **Cost:** None.
- **Test:** `TestDroppedSymbolsAreReportedWithinATransfer`.
- **Still open:** On a busy machine, 7 of 10 runs had a wait of 7 to 10 s, always early in a segment of 2 MB. One viewer of another run got nothing for 45 s after its move to HTTPS.
  A throttled status cancels the timeout, which may explain the former. The script is `replay_hangs_when_large_datagrams_drop_mid_transfer`.

In a trace of `replay_hangs_when_large_datagrams_drop_mid_transfer`, the edge sent nothing for 4.85 s and was not throttled. `linkmeter` may credit a resent symbol to its lost copy, which inflates the round-trip time.
With a patch for that, the script passed 3 of 3 runs, but a simulation of the case still failed, so the patch is not included.
