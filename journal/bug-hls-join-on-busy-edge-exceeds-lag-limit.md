# An HLS player that joined a busy edge trailed beyond the lag limit

- **Found by** a model. In `matchday.yaml`, up to 2 of about 1,900 HLS viewers missed the limit. Those on mobile links had [other causes](hls-deadlines.md).
- **Cause.** `EXT-X-START` leaves 0.2 s for the player's start. Its first segment shared the edge with the other viewers' downloads, and a stock player keeps that wait as lag.
- **Fix.** A first segment in the lowest rendition goes ahead of the other HLS viewers, as a native viewer's does. The ledger's backlog bounds the sum of such segments.
- **Failed attempt.** Priority for each chunk. The others then only queue at the edge's pacer instead, so the whole segment is charged at once.
- **Test.** `TestPlayerThatJoinsABusyEdgeStaysWithinTheLagLimit`.
