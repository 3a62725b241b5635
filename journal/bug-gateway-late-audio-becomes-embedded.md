# The gateway answered 410 when late audio became embedded

- **Found by** a model that tested the fix for [late audio](bug-gateway-late-audio-stops-chromium.md) independently. That fix caused it, and no release has it.
- **Symptom.** hls.js, Shaka Player and video.js stopped when an encoder with late, separate fMP4 audio was replaced by one with embedded audio.
- **Cause.** Late audio has a playlist of its own, which the gateway could continue from embedded audio only in MPEG-TS.
- **Fix.** In such a playback, the gateway splits each fMP4 segment into video and audio.
- **Cost.** Those segments are no longer the saved bytes.
- **Test.** `TestPlaylistOfTrailingAudioContinuesWithEmbeddedAudio`.

**Superseded** by [a later change](gateway-audio-alignment.md), which fixes what is called open above.
