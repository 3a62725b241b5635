# Behind the gateway, hls.js drops the segment before a splice

- **Found by** an earlier test, which left no script. The model that wrote this test reproduced it.
- **Symptom.** If separate fMP4 audio becomes 1 or 1.5 s late after the join, hls.js freezes for 2 s and skips that segment. Without a splice it skipped nothing.
- **Cause.** Not traced. It depends on the segment at which the player joins. No fix has been tried.
- **Test.** `hls_js_skips_behind_gateway_when_audio_becomes_late`, expected to fail.

**Superseded** by [a later change](gateway-audio-alignment.md), which fixes what is called open above.
