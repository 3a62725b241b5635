# Chromium's own player fails after a gateway's skip with late audio

- **Found by** an earlier test, which left no script. The model that wrote this test reproduced it.
- **Symptom.** With separate fMP4 audio 1.5 s late, it reports `DEMUXER_ERROR_COULD_NOT_PARSE` after a pause of the gateway for 12 s.
- **Cause.** Not traced. No fix has been tried.
- **Test.** `chromium_fails_behind_gateway_after_skip_with_late_audio`, expected to fail.

**Superseded** by [a later change](gateway-audio-alignment.md), which fixes what is called open above.
