# The client panicked in FIPS 140-only mode

- **Found by:** A model that reviewed the dependencies.
- **Symptom:** Under `GODEBUG=fips140=only` the first join panicked.
- **Cause:** Go refuses the protocol's explicit AES-GCM nonces and its key derivation salt in that mode.
- **Fix:** `NewViewer` returns an error that names the setting. Playback in that mode would need another wire format.
- **Cost:** None.
- **Test:** `TestFIPSOnlyModeIsAnError`.
