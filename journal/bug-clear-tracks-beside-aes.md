# Clear tracks were late or absent beside AES-128 video

- **Found by** a model that tested ingest independently.
- **Symptom.** With a first timestamp of 10 s, cues and audio were 5 entries late. With 300 s, none arrived.
- **Cause.** Encrypted tracks had their playlist's times, and clear ones their timestamps.
- **Fix.** All tracks of such an encoder are placed by their playlists. The first version covered only audio and text; the randomized test then failed for a clear rendition beside an encrypted one, above all after a crash, so the state records the mode.
- **Cost.** Clear audio and video of such a stream are not split. A cue is sent in every entry that its file overlaps.
- **Test.** `TestClearTracksFollowEncryptedVideo`, `TestRandomBroadcasts`.
