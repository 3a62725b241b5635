# Replay viewers stay on an edge whose feed is narrow

- **Found by** a model that checked a record of the running cluster.
- **Symptom.** The path from the shields to one of three edges narrows to 1 Mbit/s. Its 20 to 26 replay viewers starve for all 45 s, and none moves.
- **Cause.** Only live transfers counted as slow, because a shield may queue a replay.
- **Fix.** Two signs now count, and neither includes a shield's queue. Steering compares them with the other edges, like [a slow live transfer](shield-transfer-times.md).
  - A replay's bytes arrive for 900 ms at less than the channel's lowest bitrate.
  - Several replays of the lowest rendition wait for 900 ms for the edge's own slots, while those receive bytes [through a full link](bug-rewind-makes-edge-slow.md). Once [the limit](bug-background-transfers-delay-live.md) has fallen, no single transfer is slow.
- **Failed attempts.** With only the second sign, all viewers moved, but the longest wait of five runs was 3.8, 3.9, 5.0, 10.2 and 18.3 s. With both, that of five runs was 3.8 to 4.7 s.
  A shield also sent an uncached replay with chunked encoding, and Go's reader returns a chunk only when it is complete, so the edge saw no progress. It now states the length.
  Counting one waiter took an edge for slow whose lowest rendition had merely waited behind a higher one.
- **Cost.** Such an edge also loses its live viewers. It returns after 10 s, and leaves again if it gets as many replays.
- **Tests.** `TestQueueOfTheLowestRenditionIsSlowOnlyOnAFullLink`, `TestEdgeWhoseReplayTransfersAreBelowTheLowestBitrateHasSlowFetches` and the script `replay_viewers_stay_on_edge_with_slow_feed.py`.
