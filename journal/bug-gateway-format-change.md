# The gateway's playlists broke at a change of container or audio layout

- **Found by:** A model that tested the clients independently.
- **Symptom:** An fMP4 `EXT-X-MAP` applied to MPEG-TS, the audio playlist had status 404, or status 410 blamed encryption on a clear channel.
- **Cause:** The layout was checked only while there was separate audio, with one error for every change.
- **Fix:** Every segment is checked against the playlists. One that cannot continue them gives status 410 with the reason.
- **Cost:** The player must load the address again.
- **Test:** `TestChangeOfFormatEndsThePlaybackWithItsReason`.
