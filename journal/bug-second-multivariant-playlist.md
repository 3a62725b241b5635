# A second multivariant playlist dropped renditions

- **Found by** a model that tested ingest independently.
- **Symptom.** After a publisher's restart, 16 of 69 segments were gaps. A playlist with a subset of the renditions, or a backup's fourth directory, also displaced the one on air.
- **Cause.** Only the upload time ranked playlists, and the state did not keep it.
- **Fix.** Playlists of an earlier encoder process yield, and of one process's the fullest applies. The state keeps that rank. Uploads of its tracks protect a playlist from eviction.
- **Cost.** None.
- **Test.** `TestSecondMultivariantPlaylistDropsNoRendition`, `TestRestartsOfABackupEvictNoPlaylistOnAir`.
