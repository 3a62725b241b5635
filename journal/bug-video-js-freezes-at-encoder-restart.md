# video.js freezes at the restart of an MPEG-TS encoder (open)

- **Found by** an earlier test, which left no script. The model that wrote this test reproduced it.
- **Symptom.** With separate audio, 1 to 3 of 8 replays froze for 7 to 18 s if the encoder had uploaded only the lowest rendition of its last segment. None froze after complete segments.
- **Cause.** Not traced. Such a restart leaves gaps before the discontinuity. No fix has been tried.
- **Test.** `video_js_freezes_at_encoder_restart`, expected to fail.
