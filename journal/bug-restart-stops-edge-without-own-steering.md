# `restart` stopped the only edge of a region whose steering was down

- **Found by** a model that tested the fix independently.
- **How it showed.** It exited with 0, and 20 of 20 viewers were still frozen 12 s later.
- **Cause.** The check for room required steering only in the other region.
- **Fix.** It requires a steering node in both.
- **Cost.** It also refuses if the viewers' clients know the other region's steering.
- **Test.** The case "no local steering" of `TestRestartCountsOnlyEdgesOnWhichSteeringCanPlaceViewers`
