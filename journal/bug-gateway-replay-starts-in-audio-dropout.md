# Script players fail in a gateway replay that starts in an audio dropout (open)

- **Found by** an earlier test, which left no script. The model that wrote this test reproduced it.
- **Symptom.** With 8 s of separate fMP4 audio missing from the start, hls.js shows no picture in 25 s, video.js starts after 4 to 6 s, and Shaka Player skips or repeats 5 s. With 4 s missing, all three played in one run.
- **Cause.** Not traced. video.js starts when the first segment with audio arrives. No fix has been tried.
- **Test.** `hls_js_never_starts_gateway_replay_in_audio_dropout`, `shaka_skips_gateway_replay_in_audio_dropout` and `video_js_freezes_in_gateway_replay_in_audio_dropout`, expected to fail.
