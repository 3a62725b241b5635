# A drain or restart stopped five stock players

**Found by** the player matrix.

**Symptom.** Chromium's own player, VLC, mpv, ffmpeg and GStreamer stopped at the deadline of a drain. `spillway restart` cut them off, and reported success.

**Cause.** They have no Content Steering, and the edge had no other way to move them.

**Fix.** A leaving edge redirects their requests to one other edge, for as long as it runs. That also covers an edge that has lost the stream.
`spillway drain` counts the players that still come back, and `spillway restart` stops their edge only with `--force`.

**What no server can do.** With status 301, and the edge killed 5 s later, only GStreamer played on (one run each). VLC, mpv, ffmpeg and Chromium requested the first URL again for
each reload, and stopped at the first failed one. Chromium had a test certificate, with which it caches no redirect. So these players need the address of their first edge.
Playlists on a steering node would only move that dependence there. An address that several edges share, or the gateway, removes it.

**Rejected or wrong.** Redirecting only playlists stopped VLC, which resolves segments against the first URL.

**Cost.** One more round trip for each request of such a player. A rolling restart now fails at an edge that has one, unless it is forced.

**Tests.** `TestLeavingEdgeRedirectsAPinnedPlayerToOneEdge`, `TestRestartCutsOffPinnedViewersOnlyIfForced`, `TestPlayerMatrix/drain_without_stop`. The death of an edge remains `stock-player-stops-without-its-edge`.
