# Chromium's own player behind the gateway missed the first segment

- **Found by:** A model that tested the clients independently.
- **Symptom:** A replay began 2 to 4 s late in 10 of 13 starts. It also repeated 4 s.
- **Cause:** The first playlist had one segment. The first guess was the opposite, that it had too many; listing fewer, and removing the discontinuity, changed nothing.
- **Fix:** That player's first playlist waits for three segments, for up to 7 s.
- **Cost:** Its start takes longer.
- **Test:** `TestFirstPlaylistOfChromiumHasThreeSegments`.
