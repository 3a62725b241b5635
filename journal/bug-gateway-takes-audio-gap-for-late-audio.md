# A join at the beginning of an audio dropout never played behind the gateway

- **Found by** a model that tested the fix for [late audio](bug-gateway-late-audio-stops-chromium.md) independently. That fix caused it, and no release has it.
- **Symptom.** With punctual, separate fMP4 audio, hls.js, Shaka Player and video.js showed no picture, even after the audio had returned.
- **Cause.** `isTrailingAudio` took the gap that covers the previous entry for late audio. The gateway then joined again for an audio playlist, which began with gaps.
- **Fix.** A gap is not trailing audio.
- **Test.** `TestAudioGapThatPrecedesTheSegmentIsNotTrailingAudio`.

**Superseded** by [a later change](gateway-audio-alignment.md), which fixes what is called open above.
