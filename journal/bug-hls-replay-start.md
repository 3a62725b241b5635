# An HLS replay started at the wrong time

**Found by** a model that tested stock HLS players and the CDN independently.

**Symptom.** On the CDN, video.js started at the live point, as Chromium's own player did everywhere. A URL placed with `from=` and opened 20 s later started 20 s late.

**Cause.** video.js reads `EXT-X-START` only in a media playlist, and Chromium nowhere. A placed URL held only a distance from the live point.

**Fix.** nginx inserts the tag from the viewer's query. Chromium's playlist begins at the position, and stays short until it requests a segment. A URL holds the live point from which its distance counts.

**Rejected or wrong.** A playlist for each start position would let one viewer make the CDN pull thousands of them.

**Cost.** Another CDN needs the same rule. Chromium cannot seek before its start.

**Tests.** `TestReplayPlaylistOfCDNHasTheViewersStart`, `TestReplayOfChromiumBeginsWithAShortPlaylist`, `TestPlacedReplayKeepsItsPosition`.
