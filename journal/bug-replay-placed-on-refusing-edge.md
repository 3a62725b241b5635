# Steering sends every replay to the one edge that refuses replays

- **Found by** a model that checked a record of the running cluster.
- **Symptom.** Two edges have 40 and 400 slots. 12 of 12 ffmpeg replays get status 503 from the first, although the second has 336 free.
- **Cause.** An edge refuses replays from 90% of its slots, but steering kept it open until 95%, and did not know that a join was a replay.
- **Fix.** Both use `loadreport.ReplayFraction`. A stock player's join, placed URL or move first considers only the edges below it, in any region, and then all others.
- **Not changed.** A native join does not say that it is a replay, and a further flag would fail on a steering node of the previous release. That viewer tries its other two candidates, of which the last is drawn by free slots.
- **Tests.** `TestReplayAvoidsAnEdgeThatRefusesReplays` and the script `replay_joins_go_to_edge_that_refuses_replays.py`.
