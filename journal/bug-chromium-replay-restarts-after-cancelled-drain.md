# A replay in Chromium's own player returned to its start after a cancelled drain

- **Found by** a model that tested the edge's and players' fixes independently.
- **Symptom.** A drain redirected a replay of a running fMP4 stream, and was cancelled 10 s later. After 6 s more, 4 of 10 players stepped back 24 s to their first frame, without an error.
- **Cause.** That player sends each reload to its first edge, which stopped redirecting at the cancel. It continued from what it had listed before the drain, so its playlists ended before those of the other edge.
  Rewind playlists and live ones with separate audio depend on the previous playlist too, and a redirect also ended when a cut-off edge recovered or a full one had room again.
- **Fix.** While an edge has a redirect for that player, it redirects the reloads of its replay, whatever has caused the first one. Advancing the first edge's `replayClock` instead would have left the last listed and requested entries stale.
- **Result.** None of 15 players stepped back.
- **Cost.** Such a viewer depends on both edges until it leaves, as during the drain, and counts as pinned to the first.
- **Undone for live playlists.** The first version kept redirecting those too. A model that tested it independently applied a second fault 14 s after the cancel. At a drain of the other edge, 4 of 4 live players
  with separate audio froze for 11 to 14 s, and at its crash 7 of 7 players froze or failed. Before the fix, none did. Live players therefore return at the cancel, and can stall for 2 s then.
  A replay keeps that cost: it froze for 10 to 14 s at the other edge's drain or the first one's restart, and can fail at the other's crash. We judged a step back of 24 s after a plain cancel to be worse.
- **Stale playlists after the cancel.** That change also let rewind playlists return at the cancel. A model that tested the operator's tools cancelled a drain after 32 s: players with `dvr` froze for 20 s, and repeated 46 s of the stream.
  A rewind playlist continues from the last one that its edge has listed, however old, so we first redirected it like a replay. A model that tested that paused for 15 s after the cancel, which outlasts the redirect, and 4 of 4 players then failed.
  A live player with separate audio froze for 20 to 24 s in the same test and stepped back 46 s, not for the 2 s that a short drain had shown, because its open connection keeps the session from lapsing.
  Both now return at the cancel, and the first edge lists the live point to a player that was there at the redirect. After drains of 9 and 32 s it did not freeze (`TestChromiumWithSeparateAudioStaysAtTheLivePointAfterACancelledDrain`).
  At first it did so for every `dvr` viewer. Two more models found that one who was behind then skipped 12 s, or failed with multiplexed MPEG-TS, 3 of 3 times. That viewer again continues from the first edge's playlist (`TestRewoundChromiumKeepsItsPositionAfterACancelledDrain`),
  which is stale after a long drain, and made 6 of 6 players fail that had paused during the drain. Counting the redirected reloads could estimate the other edge's position, and was not tried.
- **Open.** The first edge still lists from its old state if it has to take the player back, because no other edge has room (`TestChromiumThatNoOtherEdgeTakesContinuesAfterItsLastPlaylist`, expected to fail).
  With two edges, and a drain of the second 4 s after the cancel, none of 5 replays stepped back (before: 3). Of 5 live players with separate audio, 2 stalled for 5.6 s (before: 4 for 2 s, at the cancel).
  The first edge's restart, or a pause that outlasts the redirect, also ends the redirect. Neither was tried.
- **Test.** `TestChromiumKeepsReloadingAReplayFromTheOtherEdgeAfterACancelledDrain`.
