# A restarted edge shortens a pinned player's replay playlist (open)

- **Found by** the audit's checker, and traced by a model that tested the core independently.
- **Symptom.** An edge without `spillway cluster` restarts 12 s after a replay's join. One URL lists the entries 33 to 68, then 33 to 35, then 33 to 70. With a restart 4 s after the join, GStreamer's `playbin` played 16 s and returned to the replay's start, in 2 of 2 runs. It did not with a restart after 9, 15 or 34 s, or under `spillway cluster`, which keeps the session. In 0.6.0 the playlist stays short.
- **Cause.** A player that ignores `EXT-X-START` gets only the replay's first three entries until it has requested one. That state is lost with the session, and the edge recognizes a playing viewer only by its second reload, or by a join over 30 s ago.
- **Not fixed.** No fix was tried. The request is the same as that of a new player whose edge restarted just after its join. With the whole playlist, that one would begin at the live point instead of its replay.
- **Test.** `TestRestartedEdgeKeepsTheEndOfAPinnedPlayersReplay` is an expected failure.
