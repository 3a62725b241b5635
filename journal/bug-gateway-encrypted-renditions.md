# ffmpeg behind the gateway showed a corrupt picture of encrypted fMP4

- **Found by:** A model that tested the clients independently.
- **Symptom:** 252 of 300 frames were not the encoder's.
- **Cause:** The gateway cannot convert encrypted media, but still let the rendition change.
- **Fix:** For such a player it joins again with a limit that admits only the lowest rendition. If the encryption begins during a playback, the player gets status 410.
- **Cost:** Those players get the lowest quality, after a second join.
- **Test:** `TestPlayersWithOneInitializationSectionGetOneEncryptedRendition`.
