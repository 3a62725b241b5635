# A replay in Chromium's own player returned to its start after a cancelled drain

- **Found by** a model that tested the edge's and players' fixes independently.
- **Symptom.** A drain redirected a replay of a running fMP4 stream, and was cancelled 10 s later. After 6 s more, 4 of 10 players stepped back 24 s to their first frame, without an error.
- **Cause.** That player sends each reload to its first edge, which stopped redirecting at the cancel. It continued from what it had listed before the drain, so its playlists ended before those of the other edge.
  Rewind playlists and live ones with separate audio depend on the previous playlist too, and a redirect also ended when a cut-off edge recovered or a full one had room again.
- **Fix.** While an edge has a redirect for that player, it redirects its reloads, whatever has caused the first one. Advancing the first edge's `replayClock` instead would have left the last listed and requested entries stale.
- **Result.** None of 15 players stepped back.
- **Cost.** Such a viewer depends on both edges until it leaves, as during the drain, and counts as pinned to the first.
- **Open.** The first edge still lists from its old state if it has to take the player back, because no other edge has room (`TestChromiumThatNoOtherEdgeTakesContinuesAfterItsLastPlaylist`, expected to fail).
  With two edges, and a drain of the second 4 s after the cancel, none of 5 replays stepped back (before: 3). Of 5 live players with separate audio, 2 stalled for 5.6 s (before: 4 for 2 s, at the cancel).
  The first edge's restart, or a pause that outlasts the redirect, also ends the redirect. Neither was tried.
- **Test.** `TestChromiumKeepsReloadingFromTheOtherEdgeAfterACancelledDrain`.
