# Forwarding and CDN pulls starved admitted viewers

- **Found by** two models that tested delivery and the CDN independently.
- **Symptom.** 44 viewers of small edges that forwarded segments stalled for 435 s in 40 s. Twenty replay viewers on the CDN froze all live viewers of the edge that it pulled from.
- **Cause.** Both took the pacer ahead of viewers, unknown to the ledger.
- **Fix.** `Ledger.ReserveTransfer` admits them from the rate that the floors leave, replay from 40% of it, and adds them to the backlog so that renditions give way. Evicting viewers for forwarded bytes was rejected, because a peer can ask a shield.
- **Cost.** Small full edges leave more transfers to the shields, and refuse pulls with status 503. That broke [live](bug-full-edges-refuse-live-pulls.md) and [replay](bug-idle-edge-refuses-replay-pulls.md) viewers on the CDN, which needed further fixes.
- **Test.** `TestEdgeForwardsNothingThatItsViewersFloorsNeed`, `TestReplayPullsLeaveRoomForViewersAndLivePulls`.
