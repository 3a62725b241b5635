# A viewer of the CDN lost its audio after a renaming

**Found by** a model that tested the fix independently.

**Symptom.** A restarted encoder renamed its audio track. One retention later, the audio playlist of a running viewer had status 404.

**Cause.** [A pull needed a track of the replay window](bug-cdn-pull-track-names.md), but a player keeps the name from its join.

**Fix.** A playlist lists a stand-in's files under the stand-in's own name. Only segments therefore need a known name, and a playlist may have any.

**Rejected or wrong.** The first fix remembered the names that the edge had accepted. A restarted edge had forgotten them.

**Cost.** An edge serves 24 playlists of unknown names per second, so a flood of invented names can take the audio of a viewer whose track has expired.

**Tests.** `TestPullOfARenamedTrackOutlastsTheReplayWindow`, `TestNewEdgeServesTheCDNATrackWhoseNameHasExpired`.
