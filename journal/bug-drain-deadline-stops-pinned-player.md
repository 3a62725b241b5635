# A drain's deadline stops ffmpeg although another edge has free slots

- **Found by** a model that checked a record of the running cluster.
- **Symptom.** The only other edge has 90 of 100 slots in use. ffmpeg gets no redirect, then status 503 at the deadline, and exits.
- **Causes.** An edge counts as full for moves from 90%, which is right only for a replay. And the deadline spared only Chromium's own player, although no pinned player survives a refusal.
- **Fix.** A leaving edge redirects a live pinned player to any free slot. One that it cannot redirect is exempt from the deadline, and is admitted again if the deadline came before its next request.
- **Cost.** Several draining edges can name the same last slots. The target then redirects that player again, or refuses it if no edge has room.
- **Tests.** `TestDrainedEdgeGivesTheLastSlotsOfItsPeerOnlyToLivePlayers`, `TestPinnedPlayerWithoutAnotherEdgePlaysBeyondTheDeadlineOfADrain` and the script `drain_deadline_stops_ffmpeg_despite_free_slots.py`.
