# hls.js repeated the last segment before every end

- **Found by:** A model that tested the clients independently.
- **Symptom:** With separate audio and the default `--end-delay`, stock hls.js on an edge played the last 2 s three times.
- **Cause:** The audio ends some milliseconds after the video, and carries the playhead past the playlist's end. At each load of a live playlist,
  `synchronizeToLiveEdge` then seeks back by one target duration.
- **Fix:** An edge holds such a reload until there is a new entry, for up to 18 s. Blank lines keep Shaka Player's short timeouts from expiring.
- **Cost:** A held playlist is not compressed, and occupies its request.
- **Remaining:** By its source, hls.js allows 20 s for a playlist, so in a longer outage it still repeats the segment after each hold. The CDN cannot hold a shared playlist.
- **Test:** `TestScriptPlayerGetsNoUnchangedPlaylistOfALateStream`.
