# hls.js went back to an edge that had lost its shields

- **Found by:** A model that tested the hold of late reloads independently. The bug is older than that hold.
- **Symptom:** An edge was cut off from its shield and the origin after it had listed a segment, and before it had fetched it. With two edges and one rendition,
  hls.js froze until the end of the measurement, 16 to 19 s later. With two renditions it froze for 3.8 s.
- **Cause:** The manifest moved the player within 2 s, but hls.js kept waiting for its segment from the old edge. That refused it with 429 after 6 s.
  hls.js blames an error on its current pathway, so it left the working edge for the isolated one.
- **Fix:** A leaving edge answers a script player that has waited 1 s with 503, which hls.js retries on its current pathway. The browser player
  leaves an edge whose 503 has `Spillway-Move`. Neither ladder froze afterwards.
- **Cost:** A leaving edge with slow fetches adds a retry for a player that has nowhere to go. The fetch itself continues.
- **Tests:** `TestLeavingEdgeEndsAScriptPlayersWaitForASegment`, and "the next segment arrives within 5 s of an edge without shields" in web/test/source.test.js.
