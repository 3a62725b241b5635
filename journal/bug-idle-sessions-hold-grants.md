# Idle sessions kept their share of an edge

- **Found by** a model that tested delivery independently.
- **Symptom.** With viewers of a stopped channel or paused replays attached, an edge that sent almost nothing held other viewers at the lowest rendition and refused new ones.
- **Cause.** A grant changed only with the next transfer, or was renewed by each playlist reload.
- **Fix.** A session without media for four segment durations counts only at its floor, on both transports.
- **Cost.** After a long outage some viewers start again at a lower rendition.
- **Test.** `TestIdleViewersHoldOnlyTheirFloors`, `TestPlayerThatOnlyReloadsItsPlaylistHoldsOnlyItsFloor`.
