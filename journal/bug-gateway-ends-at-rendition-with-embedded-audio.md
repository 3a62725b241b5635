# The gateway failed at a rendition with embedded audio

- **Found by:** A model that tested the fix independently.
- **Symptom:** With separate audio for the low MPEG-TS rendition and embedded audio in the high one, both playlists answered 410 from the first rendition change on.
- **Cause:** The first segment gave the audio its own playlist, for which the other rendition had no file.
- **Fix:** The gateway extracts the embedded audio into that playlist.
- **Cost:** One demultiplexing for each such segment. Encrypted audio, and a playlist of packed or fMP4 audio, still give 410.
- **Test:** `TestAudioPlaylistContinuesWithEmbeddedAudio`.
