# A clock difference between edges moved steered HLS players

**Found by** the fault campaign (`bystander`, seed 13002): a player left a healthy edge 0.3 s after a clock step of another edge. A model then found this cause in the code. The record does not name the edge that served that player's manifest.

**Cause.** An edge lists the viewers that have joined in the last 12 s, and the edge that serves the manifest moves a recent viewer that is not listed. Each computed the ticket's age by its own wall clock.
If the second clock was behind, a viewer that had left the list still counted as recent.

**Fix.** The status states from which ticket time on the list is complete.

**Cost.** One more field between edges. A status of version 0.5.0 lacks it, and is read as before.

**Test.** `TestViewerStaysIfItsEdgesClocksDiffer` in `internal/edge/hls`.
