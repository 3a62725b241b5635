# Late audio stops Chromium's own player behind the gateway (open)

- **Found by** a model that tested the clients independently.
- **Symptom.** With separate audio uploaded 1.5 s late, 5 of 6 joins ended with `DEMUXER_ERROR_COULD_NOT_PARSE`, and none of 4 with audio on time.
- **Probable cause.** The gateway marks a change of rendition at the same entry in audio and video, although that entry's audio is 2 s older. One join that `max_bitrate` held at one rendition played.
- **Fix.** None was attempted.
- **Test.** `chromium_fails_behind_gateway_with_late_audio` in `test/cases`, which is expected to fail.

With the same encoder and fMP4, Shaka Player skips 5 to 6 s at a splice, against 2 s in one run of 99be64c. The audio-only remainder segment of 419150f is suspected.
It stays, because without it `watch` and ffmpeg recorded 1,689 audio packets instead of 1,877.
