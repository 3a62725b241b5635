# GStreamer behind the gateway showed a corrupt picture of fMP4

- **Found by:** A model that tested the clients independently.
- **Symptom:** From the first change of rendition, 223 of 271 frames of `playbin` were not the encoder's.
- **Cause:** It keeps its first initialization section, and the gateway did not convert for its `User-Agent`.
- **Fix:** It gets the same conversion as ffmpeg and VLC.
- **Cost:** It plays only the renditions with the codecs of the lowest.
- **Test:** `TestPlayersWithOneInitializationSectionGetOneEncryptedRendition`.
