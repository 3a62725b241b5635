# Playlists with a base URL matched no upload

- **Found by** a model that tested ingest independently.
- **Symptom.** With `-hls_base_url`, 0 of 10 segments were carried.
- **Cause.** An absolute URI was joined to the playlist's directory.
- **Fix.** `localizePath` maps a URI outside the channel to the upload's path.
- **Cost.** None.
- **Test.** `TestBaseURLOfAPlaylistIsIgnored`.
