# An HLS player that joins a busy edge trails beyond the lag limit (open)

- **Found by** a model. In `matchday.yaml`, up to 2 of about 1,900 HLS viewers miss the limit. They were not traced; the test shows this cause.
- **Cause.** `EXT-X-START` leaves 0.2 s for the player's start. Its first segment shares the edge with the other viewers' downloads, and a stock player keeps that wait as lag.
- **Why it is open.** The edge cannot make a stock player jump. A later start leaves less buffer, and [raised the stall ratio from 0.0003 to 0.0007](hls-start-position.md). Sending a whole first segment ahead of the others
  would delay playing viewers throughout a kickoff. This is from reasoning and those measurements; no fix was built.
- **Test.** `TestPlayerThatJoinsABusyEdgeStaysWithinTheLagLimit`, which is expected to fail.
